# When to suspect a peer

## Problem

With fixed timeouts of 200 and 400 ms, a rack cut stalled writes for 240 ms and a forgotten leader for 500 to 600 ms. Shorter
constants cut that to 77 and 339 ms, but each wrong suspicion puts acknowledged writes on one disk.

## Options for the evidence

| Option | Verdict |
|---|---|
| Heartbeats every 10 ms | Five times the idle frames, and a peer of 0.1.0 would look dead. Not built. |
| Time the acknowledgements | They wait for a flush, and a disk that stalls all peers at once looks like a cut. Not built. |
| A ping after 10 ms without any frame, only while a client waits | Chosen. An idle or healthy link carries none. The answer needs no disk. |
| A probe of the witness before calling it a cut | Chosen. Without it, a pause of the node's own interface looks like a cut. |
| The follower reads the register while it waits | It saves one round trip of 1 ms with a fast store, and doubles the calls to a slow one. Not built. |

Jitter is a decaying maximum, not a mean and a variance: the delays that matter are rare.

## Each step, in the simulator

The longest append in ms of virtual time, with 8 nodes, 64 groups and the client library (`tests/simulation/failover.rs`).

| Fault | Result over 14 seeds |
|---|---|
| Rack cut at 100 requests/s | 61 to 68, once 93 |
| Forgotten leader | 104 to 150 |
| Paused rack | 92 to 122 |
| Paused node | 145 to 178, once 208 |

- Pinging the other peers by their own silence, instead of 10 ms after the first ping became overdue, took the lightly loaded
  cut from 73 to 63 ms.
- A paused rack first took 885 ms and a forgotten leader 1,154 ms. The client had an old fault: its one probe per group
  went to the silent node, that node then became the target, and no second probe was allowed for 2 s.
- A follower that has no traffic with a paused leader starts its ping only when the client asks, which is 75 ms late:
  215 ms at 1,000 requests/s. That is left.
- The guard against campaigns on a slow store used the time since the scheduler was last idle. A storm of fast calls keeps
  it busy too, so the early campaign uses the age of the oldest batch.
- A call that requires two copies can fill a client's window of one after a refusal, and held others for 315 ms. The window
  now opens after 75 ms.

## On real processes

Shortened workloads on a 32-core machine of its own. Its virtual CPUs waited about 250 s for the host in each minute of the
first six rows, and the healthy p99 was 10 to 16 ms. The jitter then still halved every 10 s.

| Workload | Stall (ms) | Notes |
|---|---|---|
| `rack-cut` | 89, 94, 89 | No election |
| `forgotten-leader`, timeout 500 ms | 248 | No failed call |
| Paused rack, timeout 500 ms | 170 | No failed call |
| Paused node, timeout 500 ms | 214 | No failed call |
| `rack-cut-slow-witness`, timeout 1.5 s | 637 | No failed call |
| One burst of `long-bursts` | | No suspicion |
| `many-nodes` | 517 in the cut, 646 at the heal | 1,552 elections |

`many-nodes` looks like the longest timeout plus the storm. The guess is that the start of 600 processes left the jitter at
its limit, so the half-life went from 10 s to 3 s. A run on a busy machine then showed a second cause in the logs: the
failover of the first nodes delayed the loops of the others, which waited 400 ms. So only jitter from before the silence
now prolongs it beyond 200 ms. Neither change has been measured on a quiet machine. At a load average of up to 300, one
pair of runs stalled for 3,622 ms against 2,228 ms for 0.1.0, and was already slower before the cut. Whether pings add to
such a saturation is not known.

Beside builds and tests at a load average of 45 to 56, this version and 0.1.0 ran side by side at 8,000 writes/s for 75 s,
and at up to 83 for 100 s. Neither suspected a peer.

## 600 processes on one machine

`many-nodes` had a catch-up p99 of 690 to 800 ms and stalls of up to 870 ms. We suspected the detector's jitter. Samples of
`/proc/PID/wchan` every 80 ms showed something else: at each change of the faults, up to 90% of the shard threads waited in
`path_openat` and `do_renameat2`. The fault injector confirmed each change by replacing a file, on the shard's thread, and 600
processes queued for the lock of one directory. It now writes in place, on another thread.

| On an idle 32-core machine, 20 s, in ms | Before, two runs | After, eight runs |
|---|---|---|
| Stall | 292, 639 | 138, 141, 143, 161, 206, 208, 357, 380 |
| Solo p99 | 5.0, 4.9 | 3.6, 3.7, 6.0, 12, 21, 25, 28, 29 |
| Catch-up p99 | 729, 755 | 60, 66, 78, 82, 90, 98, 104, 112 |

- Every second after the storm has a p99 of 3 to 4 ms. The solo phase begins when the slowest write is answered, so after a short
  stall it includes the fences of the idle groups, 600 ms into the cut.
- The machine is 30 to 45% busy before a fault. For 400 ms after the heal it has no idle time: 4,800 connections are dialed, and 4,000
  groups synchronize, flush and write their registers. That is the remaining catch-up tail.
- The jitter at a suspicion is now at most 3 ms for nine in ten peers. Four of the eight runs limited what jitter adds to the timeout of a
  rack cut, without any effect, so that was dropped. The cause of the two stalls above 300 ms is not measured.
- On etcd 3.4 with three relays, the storm took 2.2 and 5.2 s. After it, seconds had a p99 of 8 to 15 ms and the solo p50 was 4.5 and
  4.8 ms, but the storm's end takes the phase's p99 to 482 and 367 ms.

Spreading the idle fences and the rejoins over a second would probably lower both tails, and prolong the time on one copy. Not built.

## Wrong suspicions

Pausing every process together for 1 s made 0.2.0 acknowledge 990 writes on one copy in 24 pauses. Each logged suspicion was a flush
that had been in progress: the peer reported 1 s for it, and the node excused only its own slow flushes, not its own pause.

Load alone, with 16 nodes and `client_threads = 0`, gave no single-copy acknowledgement at 600,000 or 900,000 payments/s (one run each),
even before that fix. So its cause in 0.2.0 was not found.

A ping leaves some time after a delay has begun, so a pause of 90 ms was recorded as about 60. A later pause of 300 ms then caused a
fence in 26 of 40 simulated seeds. A ping that takes 40 ms now counts as the largest jitter, which leaves 2 of 16, and 3 with a fence
in an earlier pause.

## `OVERLOADED` in a failover

`forgotten-leader` with a timeout of 1.5 s failed 18,513 calls on a busy machine, while the shards refused none. The client
sheds a call that is older than a fifth of its timeout once the node has answered `OVERLOADED`, and the age included the
stall. It now counts only the time in which the node decided calls with a backlog behind them. The overload model
keeps its goodput and its backlog limit.

## Flapping

The rejoin delay began at 250 ms and doubled, so a period of 2 s was followed five times. It is now at least twice the
healthy interval that the link last managed. A leader whose fence was still in flight also paired at every return, which
with a store 300 ms away meant two writes per flap for ever. It now waits for the fence while the store answers.
In the simulator every period from 100 ms to 2 s costs at most five calls per group, besides the loss checks.

The first version let jitter prolong the timeout to 400 ms on a flapping link too. At a period of 350 ms it made only
7,773 register calls in 8 s, and every second had a p99 of 360 ms: it sat out each cut. So the limit is 200 ms once a peer flaps.
With that, 15 s of `flapping-link` on a busy machine took 15,802 register operations at 350 ms and 20,795 at 2 s.

## Catch-up

A profile of the shard's thread during catch-up showed reconciliation: every write and every tick reconciled each group on
one copy, and the check for a lost trim alone took 3% of the samples. A leader that can only wait for its stream, and a fenced
follower, are now settled until something changes.

The status calls of the benchmark take about another 3%, in pieces of 1 to 2 ms. They are still answered in one piece.

On the contended host above, the groups were paired 3.5 s after a cut of 10 s at 30 MB/s, 3.6 s at 55 MB/s, and 4.1 s at
55 MB/s without bulk transfers. So the limit there was one round of 32 KiB per flush of the peer, and the default rate stays.
