# Tail replicas in the shard

## Problem

On one replica, each batch waited for a flush and then for a durable write to the witness: p99 was 17 ms against 7 ms, and about 130 ms
with the call spacing of 600 nodes on etcd. The rules T1 to T8 remove that write. This entry records how the shard, storage and the
witness calls implement them. Figures are from the simulator, or from a machine whose load average was about twice its cores, unless marked as quiet.

## Result

| Measurement | 0.4.0 | With tails |
|---|---|---|
| `authorizations-rack-cut`, p99 on one replica, three runs on a quiet machine | 21, 17 and 23 ms | 13.3, 10.2 and 19.6 ms |
| Its median | 12 ms | 4.1 ms |
| `node-shape`, p99 on one replica, quiet | 17.6 ms | 7.2 ms |
| Longest stall of one group at 500 calls/s when its holder is killed, and when it is paused; one run | | 29 ms, 109 ms |

**The target of 7 ms is missed.** A typical second of the rack cut has a p99 of 8 to 9.5 ms, and single seconds reach 15 to 50 ms for a reason that is not known.
The quiet runs precede shared probes, which were removed again.

## Storage of a tail

| Option | Result |
|---|---|
| A file of its own | A second fdatasync stream on the same device. Not built. |
| WAL records, written again at each checkpoint | No change to the manifest. But the WAL can block on a full disk, and a tail above the checkpoint threshold starts the next checkpoint. Not built. |
| **WAL records, and all tails in each manifest** | Chosen. A failed manifest is repeated, and a deleted tail shrinks it. |

That fits only because a tail has just its last batch, and all tails of a node have a sixteenth of the memory budget. Retained tails must
move committed entries into data files at a checkpoint, and list the extents in the manifest. The WAL record can stay.

The records use a group ID of their own, so a corrupt one makes the tails rolled back and leaves every replica intact.

## The probe

| Option | Result |
|---|---|
| The existing empty probe, extended by the identity's version | Needs new relays and CAS processes, and shows neither a clone nor a restored witness. |
| **A read of the node's record** | Chosen. It needs no new message, and the model of R17 covers it. It costs a linearizable read. |

The pipelining of the empty probes allows 256 in flight, which would fill the queue of a rate-limited witness ahead of the fences. So at most
four rounds overlap, only below a round trip of 25 ms, and everything else falls back to one call at a time.

## Shared probes: built and removed

At 600 nodes the budget spaces a node's reads by 6 ms, or by 120 ms on etcd. So above a spacing of 2 ms, one node in 32 of a rack, the *aggregator*,
read for the others. It answered a request once the witness had answered a later read, and passed on the version of the store's identity.
Such a read does not show a clone of the asking node, so that node still had to read its own record in each period.

| Part of the design | Commits |
|---|---|
| Code | 00874ae8 |
| Model | 61ef5a3c, eb57e066 |
| Test of a forced recovery, and the simulator's oracle | e91df878, 229ef01a |
| Mutations | 0b996c71 |
| Docs | f8e9b4c4, d47d9558 |

It was removed for three reasons:

1. Promise 4 must stay literal. A survivor that had lost its own route to the witness kept acknowledging through its aggregator.
2. The original of a cloned survivor kept acknowledging for up to a period. 0.4.0 lacks that loss window.
3. `many-nodes.toml` got worse. These are three alternating runs on a quiet machine with 32 cores. Whether tails or sharing cause the difference is not separated yet.

| Measurement | 0.4.0 | Tails and sharing (92d7be98) |
|---|---|---|
| p99 on one replica | 14.7, 13.9 and 13.9 ms | 36.6, 13.5 and 16.1 ms |
| That p99 in a typical second | 13.5 ms | 8 ms |
| Stall | 380, 458 and 493 ms | 1,082, 816 and 872 ms |
| Node CPU per call | 2,050 µs | 3,760 µs |

Each node probes the witness itself again, so the spacing is back in the latency of a large cluster on one replica.
Two parts of 00874ae8 stay, because they apply without sharing: the limit of 25 ms tests the typical round trip instead of the highest,
and a node stops choosing a holder only after two unanswered calls.

## Replacing a holder

- The failure detector takes up to 200 ms for a hung process, and 500 ms for a hung disk. So one append at a time is timed, from the leader's own
  flush, with a limit of 100 ms.
- With a fixed limit, the rack cut on the overloaded machine took 24,889 CAS calls for 4,000 groups. Replacements of slow
  holders are the likely cause, so the limit now doubles with each one. A later run took 4,109, on a less loaded machine.
- A leader can leave its second tail epoch only by a fence. An isolated node suspects its holder too, so it replaces one only after the
  witness has answered a later call.
- Wrong guess: no holder after one unanswered call on the record. The first call to a witness that has become slow times out after 50 ms, so a third of the
  groups fenced twice. The flapping test took 408 to 421 register calls in four seeds, against 380 to 390 without tails. It passes its limit of 400 since that takes two unanswered calls.

## Deleting a tail

At first the holder read the register a second after a release or a seal, which added about one read per group to a flapping link. The leader
knows the register already, and now asks for the deletion. The holder reads only after 30 s, for leaders that have crashed.

## Pipelining the record: not built

A leader without a holder still writes its record stop-and-wait. By calculation from a flush F of 1.0 ms and a write W of 3.6 ms:

| Design | Longest wait | Mean |
|---|---|---|
| Stop-and-wait | 2(F + W) = 9.2 ms | 6.9 ms |
| A stamp in every flush, one write in flight | 2F + 2W = 9.2 ms | 6.9 ms |
| A stamp in every flush, several writes in flight | 2F + W = 5.6 ms | 5.1 ms |

So only overlapping writes gain anything. An operation that is conditional on the owner and a higher counter would let two clones of one
process both succeed, which the present CAS excludes. Each write should instead name the value of its predecessor. That needs a value whose nonce follows from
the stamp, and a CAS service that executes the writes of one connection in order.
Three rules of R17 assume a single write in flight, and would have to change with it:

- A second change of the record proves that another copy runs. A chain of late writes changes it several times.
- A late write on a restored witness shows the restore by its previous counter. Its successor in a chain hides that, so no chain may start beside an abandoned write.
- A register batch counts only if it has read a confirmed stamp. Replies in another order skip stamps.

## Measurements on a quiet machine

Three runs each, alternating with 0.4.0, on 32 cores. No run had a violation or a failed call. Latencies are p99 in ms. The rows of 0.4.0 are from the last set.

| `authorizations-rack-cut` | Healthy | One copy | Catch-up | Node CPU (µs) |
|---|---|---|---|---|
| 0.4.0 | 12.0, 7.4, 9.8 | 18.6, 15.5, 15.1 | 70, 24, 63 | 67 |
| `2a0c7d3a`: tails, and no `client_poll_interval` for few streams | 8.4, 7.9, 8.8 | 13.3, 10.2, 19.6 | 52, 18, 15 | 86 |
| `92d7be98`: the interval again, shared probes, takeover without a write | 8.2, 7.2, 8.2 | 30.1, 7.9, 13.6 | 26, 23, 23 | 77 |
| `f3d1865f`: tails alone | 7.1, 7.3, 6.9 | 8.5, 8.0, 8.6 | 15, 14, 14 | 77 |

| Workload | One copy | Catch-up | Stall (ms) | Node CPU (µs) |
|---|---|---|---|---|
| `node-shape`, 0.4.0 | 19.0, 18.0, 16.8 | 63, 56, 48 | 93, 91, 94 | 564 |
| `node-shape`, `f3d1865f` | 6.9, 7.1, 6.6 | 13, 17, 16 | 81, 83, 83 | 623 |
| `many-nodes`, 0.4.0 | 15.0, 15.3, 14.4 | 544, 630, 461 | 460, 450, 486 | 2,115 |
| `many-nodes`, `f3d1865f` | 89.9, 9.8, 10.0 | 363, 394, 489 | 809, 566, 521 | 2,956 |

- In the two earlier sets, 0.4.0 had medians of 7.9 and 6.8 ms while healthy, and 33 and 28 in catch-up. So no gain is shown for the healthy p99.
- Dropping the poll interval cost about 9 µs and gained no p99.
- The first two builds had isolated seconds of 15 to 50 ms, and the last had none in this workload. The cause is unknown, so they may return.
- One run without faults on a busy machine took 73.6 µs against 67.5, and 72.8 with mimalloc's large pages. So not all of the added CPU time is from tails. A profile showed no new hot function.
