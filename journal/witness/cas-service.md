# The CAS service: transport, failover and empty disks

## Problem

The service must take 4,000 compare-and-swap calls from 600 nodes in a small part of a 400 ms stall, answer 100,000 probes/s,
and lose no write when one of its three processes is killed, cut off, wiped or restored from an old copy.

## Choices

**openraft 0.10.2, not 0.9.** In 0.9.26 the timeout of an append and of a read confirmation is the heartbeat interval
(`replication/mod.rs`, `core/raft_core.rs`), so a flush that takes longer than 50 ms never succeeds unless elections are
made slow too. It also has no pre-vote.

**State in memory, and redb only for the log, the vote and a snapshot.** A write then costs one flush on each process, in
parallel, and a read none. A start replays at most about 2,000 entries. redb's writer thread commits whatever is queued.

**Length-prefixed protobuf, not gRPC.** A probe is one small packet each way and is answered inside the connection's task.
gRPC was not built for comparison. etcd's probe, which is gRPC in Go, is the nearest figure.

**Any process accepts any request, and forwards it to the leader.** With redirects, a node that is cut from the leader alone
could not fence, although it reaches a majority.

**Failover by health check, not by timeout.** A saturated store and a dead one both stay silent. After 40 ms of silence the
client sends a health check, and after 40 ms more it races new connections against that check. The etcd backend uses the same code.

`measure_store` on an otherwise idle 32-core machine, three storms each, all processes on one disk:

| Store | 4,000 CAS, 8 clients | 4,000 CAS, 600 clients | Probes/s, 600 clients: p99 |
|---|---|---|---|
| CAS service | 10 to 17 ms | 18 to 20 ms | 50,000: 1.5 ms; 100,000: 2.6 ms; 200,000: 2.6 ms |
| etcd 3.4.16, three members | 48 to 52 ms | 153 to 196 ms | 5,000: 8.1 ms; 10,000: 9.5 ms; 20,000: 14.3 ms |
| MinIO 2025-01, 8 clients | 1.3 to 1.7 s for 2,000 | | 2,000: 1.5 ms; 4,000: 1.7 ms; 8,000: 5.4 ms |

The default probe budgets come from this table. For etcd it is the last rate with p99 under 10 ms. For the CAS service and
MinIO it is half of the highest rate measured.

With solo groups under load, killing each process in turn stalled writes for 90 to 215 ms, and pausing each for 115 to
146 ms, on a machine with a load average above 100.

## Empty and old disks

Raft assumes that a member keeps its votes and its log. A wiped member could elect the process that missed a write.

| Option | Verdict |
|---|---|
| Replace the member through a membership change | Needs an operator command or a second protocol, and a new ID for each disk. |
| Refuse to start on an empty directory | The first start needs a separate initialization step, and a lost disk needs an operator. |
| Ask both others for their vote and log end, adopt the vote, and support no lower log | Chosen. It also covers the first start: three empty answers mean a new store. |

A process that has data asks too, but waits only 0.5 s, or two processes could not restart without the third. The price is
a short window after a start: if the process with the longest log then dies before the others have copied it, they elect
nobody until it returns or the restarted process restarts again.

## Never going back in time

That rule counted an empty answer as a good one, and gave up on a silent process after 0.5 s. So two empty processes copied a
third that had missed a fence, and an old copy joined a lagging process. On real processes the first gave a double debit.

A process on its intact directory and one on an old copy look the same to themselves and to a lagging peer.

| Option | Verdict |
|---|---|
| Every start waits for both others | Safe, but one crash while another process is down for repair would stop all failovers. |
| A running peer vouches for the starter | It may be the one that lagged. |
| Two processes record that the third is out, as R3 does | Moves the outage to the case in which one of the two dies and the third returns. |
| A restart marker, as in R10, and both others without one | Chosen. Only a reboot during another process's outage waits, and an empty replacement ends that wait. |

Details that were wrong on paper or in a test first:

- A marker named after the directory stays valid while the process runs on another directory, and then vouches for the old one.
  It is named after the process, and a refused start leaves it alone.
- A counter alone confuses two forks of one directory. Each write has a nonce, and the counter only tells "old" from "unknown".
- A report of the log in memory could make a process require an entry that a crash then removed everywhere. Reports wait for the flush.
- Comparing address lists does not find a cloned machine, whose list is the same. Each process polls its peers at its own
  addresses, and accepts Raft messages only from the boot ID that answers there.
- Reporting the last boot ID ever seen blocked a start for as long as two other processes were cut from each other
  (`former_leader_on_an_old_disk_does_not_undo_a_write` timed out). Only a process that answers now is reported.
- With `initialize` on process 0 only, a wipe of that process during the first start leaves nobody with entry 0. Each process writes it.

Release 0.1.0 ignores bytes after a postcard value and unknown fields of the database, so all of this needed no new protocol version.

Replacing a killed leader, three runs each, by the round trip between the processes: 50 ms, 0.9 to 1.0 s; 100 ms, 1.3 to 1.7 s;
140 ms, 1.9 to 2.4 s; 180 ms, 2.4 to 3.4 s; 220 ms, 5.4 s once and twice not within 8 s. The documented limit is 100 ms.

## What failed

- Failing a replaced connection's calls at once failed 2% of the probes to an etcd that was only slow. They now get eight
  silence intervals to finish.
- Reconnecting every 100 ms after a failed health check is up to 18,000 connections/s from 600 nodes, at the moment when the
  service tries to elect a leader. A run on a starved machine logged 3,816 replacements. The retries now back off to 400 ms and reuse the connection.
- Tokio's timers round up to whole milliseconds, which would distort an injected delay of 1 ms. Injected delays use a thread.
