# The deterministic simulation

## How to check a run

| Option | Why not, or why |
|---|---|
| Record the clients' history, and search for a linearization | Not built. The search is slow with thousands of unknown outcomes, reports a violation long after its cause, and cannot see promises 1, 4 and 5. The real-process tests do this. |
| Compare the logs at the end | Not built. Trims and retention have removed most of the evidence by then. |
| Watch every node's log after each step, and keep one reference history | Chosen. The commit order is then known, so a reply is checked by a lookup, at the step that emits it. |

The checker needs only read access. An entry cannot commit before its flush, so it stays in the unapplied part of a log
for at least one step, where the checker copies it. A read is checked against what had committed anywhere when the call
arrived. That is stricter than linearizability, which only counts what a client has seen, and the protocol meets it.

Each seed uses a random subset of the kinds of faults. With all kinds at once, a cluster is mostly down, and a race
between two particular kinds is rare.

## Cost of a seed

The first version took 120 ms of CPU per seed. A profile showed over half of it in the allocator and in map clones: the
simulated file system cloned its directory at each change. An undo list and mimalloc, applied together, brought a seed to
about 27 ms. Later schedules are longer.

## What it found

No run has lost or duplicated a write, or forked a log, outside the documented limits. One bug gave a wrong answer. The
other failures were of liveness, or mistakes in the checker's rule for which groups may need an operator.

| Found | Where it is recorded |
|---|---|
| A get mixed two generations. Calls that waited for the disk had no timeout. Bulk transfers repeated for ever. | [bugs/failover/twinlog-shard.md](../bugs/failover/twinlog-shard.md) |
| A survivor never saw its own late fence after a reboot. | [bugs/failover/twinlog-consensus.md](../bugs/failover/twinlog-consensus.md) |
| The repair of a survivor and the catch-up of its peer waited for each other. A long queue of key reads never drained. | [bugs/overload/twinlog-storage.md](../bugs/overload/twinlog-storage.md) |
| Three dead ends in forced recovery and moves. | [bugs/membership/twinlog-cluster.md](../bugs/membership/twinlog-cluster.md) |

## Wrong guesses

- Three seeds missed the bound of 30 s while their followers were still catching up. The guess was that their drawn
  transfer rate could not copy the backlog in time, so the bound got a term for that. They still failed. The counters
  showed that the limit on repeated transfers was never applied, because the follower's resynchronization ended the stream
  before storage reported the completion. With that fixed, all three pass within the original bound, and the term is gone.
- The mutation that skips the flush of the directory survived at first. The simulated disk kept a prefix of the directory
  changes, as a journaling file system does, and under that model the flush hardly matters. It now keeps any subset, as
  POSIX allows. Storage passed unchanged, and the mutation is caught.
- The first 150,000 seeds gave reads the same short latency as flushes, and found nothing on the read path. A fault that
  delays only reads and background jobs found two bugs there within 35,000 seeds.

## Changes to the schedules

These were made after failures, because the schedule had left what the protocol promises.

| Failure | Why it is no bug | Change |
|---|---|---|
| A restored store let a replaced replica win, and the log forked. | That replica had never seen a newer register, which is a documented limit. | A restore is skipped while such a replica exists. |
| Generation 2 was used twice. | The store and every replica that knew it were lost. The runbook states this. | The one fault that would destroy the last record of a generation is skipped. |
| An attested node served reads after the recovery. | The schedule took a timeout of the request for a refusal, and started the node on its old disk. The recovery completed later. That breaks the attestation, which is a documented limit. | The node is wiped, as after an accepted request. The runbook warns of this. |
| A recovery to generation 2 ended in generation 3. | The store was rebuilt after its first write, so it wrote again, one generation higher. Generation 2 committed nothing, and a plan names only the lowest generation. | The checker allows the successor of a register that a recovery replaces under a new store identity. |

The first two exclusions were wider at first: no restore in a cluster with any move, and no voluntary recovery in a
schedule that loses the store. They now test the state at the moment of the fault (`limits.rs`). The last two rows came
from the combinations that this admits, which found no bug in the product: 40,000 seeds that all lose the store and move
replicas, half of them with voluntary recoveries, pass with 20,000 restores.

Another change was wrong and is undone. Catch-up did not end under a retention of 1 s, because storage had begun to use
an eighth of the transfer rate on slow disks, and the drawn rate was raised from 128 KiB/s to 1 MiB/s to match. The second
reading showed that this hid a product bug. A first fix used the full rate once retention had outrun a
transfer. With the original rate restored, 4 of 75,000 seeds (26030, 36625, 62545, 63604) still missed the bound without any
retention. So the minimum rate now rises with the duration of the catch-up, whatever the cause.

## The campaign at `332b559`

Seeds 1000000 to 1049999 simulated 171 hours. None violated a safety property. Five failed, each with
"Liveness: not every group is paired after 30s", `min_free_disk_bytes` at 16 KiB, and a node that stayed full:

| Seed | Group | Disk bytes | Manifest bytes | Spare bytes |
|---|---|---|---|---|
| 1002463 | 0 | 516,766 | 90,112 | -111,970 |
| 1016584 | 0 | 349,684 | 40,960 | -1,898 |
| 1036266 | 13 | 1,537,762 | 106,496 | -146,722 |
| 1039598 | 0 | 474,296 | 57,344 | -61,390 |
| 1049858 | 0 | 527,993 | 65,536 | -59,169 |

The fix for seed 412179 (`full-disks.md`) caused them. It raises `min_free_disk_bytes` to two manifests, while
`compute_min_capacity` still sizes a disk by the configured value. All five pass without that fix, and also with the raised
value in `compute_min_capacity`. Neither change is made: the first brings back 412179, and the second widens a limit of
the test, which needs a second reader. Seeds 700000 to 709999 had passed with the fix, too few for a rate of 1 in 10,000.
