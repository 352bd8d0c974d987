# Pipelined writes of the node record

## Problem

A leader without a holder waits for a flush F and then a witness write W. With one write in flight the longest wait is 2(F + W), and with several 2F + W.

## Options

| Option | Verdict |
|---|---|
| A write conditional on the owner and a higher counter | Two clones of one process would both succeed. |
| Several keys per node | Two clones could each continue one key. |
| A condition that accepts any earlier write of the pipeline | Needs no order, but the writer would not know `previous_counter`, which shows a restored witness. |
| **Each write names its predecessor's value** | Chosen. It needs no new operation: the CAS service's version is a hash, and the record's encoding no longer has random bytes. |

A reordered write fails with all its successors, which costs time only. The CAS service keeps the order of one connection. etcd does not promise that, so it and S3 keep one write in flight.
Writes for which no commit waits are not pipelined.

## The three traps

Each has a mutation, which the named scenario of the model catches.

| Trap | Rule | Scenario |
|---|---|---|
| A late pipeline changes the record several times, like a running copy. | A second change counts only if it is 8 counters or 50 ms of the writer's clock after the last. The writer keeps to both bounds, so no clock is trusted. | `pipeline-old-disk` |
| A successor hides the `previous_counter` that shows a restore. | A write that skips a counter gets no successor. | `pipeline-late-write` |
| Replies in another order skip stamps. | A confirmed write confirms its predecessors. | `pipeline` |

Those and four longer scenarios, with up to 7.4 million states, have no violation.

By reading, one detection is weaker. A disk is reverted and writes its record, the witness is then restored, and a pipeline of the ended process lands after both.
The node then marks its own disk as rolled back instead of revoking the witness, which is left to the other nodes.

## Result

`workloads/two-nodes.toml` for 7 s, three alternating runs on a quiet machine, in ms. In both builds the CAS service ran without its WAL, by a bug (`cas-service-throughput.md`).

| Build | p50 on one copy | p99 | Record writes |
|---|---|---|---|
| One write in flight (`5f78449c`) | 6.8, 6.7, 6.7 | 9.8, 9.8, 9.6 | 2,400 |
| Pipelined (`7411153f`) | 6.3, 6.7, 6.2 | 9.6, 10.1, 9.2 | 8,000 to 9,000 |

The gain is within the noise for p99, and the target of 10 ms was met before. The baseline was measured only afterwards. All five processes share one disk, so more flushes
probably slow each of them. If separate machines show no gain either, remove the pipeline. One copy costs 2.2 times the healthy p99 here, against 1.2 times with a holder
(`tail-replicas-in-the-shard.md`), which also needs under 10 writes per node and second.

## Decision

Nodes keep one write in flight. A second reader confirmed that the weaker detection is a loss window that 0.4.0 lacks, and nothing measured pays for it.

The code was then deleted, so the simulator runs what nodes run. Commit `7dbce7d7` has it, with its scenarios and mutations.

Without the pipeline, `capacity::disks_that_fill_together_*` failed at that commit. The test was wrong: one node was not full for the first 17 s of its 20, and only refused snapshots.
It now also waits until every node reports `disk_space.full`.
