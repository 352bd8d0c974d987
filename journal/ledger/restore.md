# Restoring a backup

## Problem

An export and an import gave a ledger that was off by 170,320, paid a retried payment again, and had no statements. A restore must reproduce everything that the
state machine has at one snapshot, on other nodes, at 200 MB/s, and must survive the end of any process.

## How the data gets in

| Option | Assessment |
|---|---|
| Appends through the public API | No offsets, timestamps, writers, declined payments or system records. |
| Data directories that are built offline | One write instead of two. But the tool would run on every node, and would repeat the manifest, the registers and the rollback counters. Not built. |
| A snapshot transfer from the tool to both replicas | The same gain. The tool would have to act as a peer with a term, which changes the protocol. Not built. |
| **The original commands through the leader's log** | Replication, failover, flow control and the key index exist already. |

The earlier loader (39093ce) restored only appends and refusals, without producers. With transfers that is not enough for a trimmed group: compaction drops outbox
records, and only the state has the timer queues. So a base now brings its state, in parts, since one can exceed a message. Unlike there, a resumed restore never takes
what the backup has gained, because all groups need one snapshot time.

Keeping the original indexes would have saved their translation, but a compacted group can have billions of unused ones. Offsets have the same gaps. One append without
records covers each, which showed that the memtable charged 48 bytes for each offset rather than each record.

## The generation

Old consumers must notice that offsets after the snapshot are reused, and the generation is what they check.

| Option | Assessment |
|---|---|
| A forced recovery of every group, as in 39093ce and the design note | It archives 4,000 empty replicas, and marks all channels for comparison. A node that is killed after its register write leaves a group that answers nothing. Each credit costs two lookups for good. |
| `cluster init` with a generation | The operator would have to name the backup twice. |
| **A generation in the replicated state** | No change of the protocol, and no further state in which a kill can happen. The price is that a replica has two generations until its next forced recovery. |

## Recoveries of the original cluster

A restore that was killed during its repair said "is complete", because only the command knew that a repair was due.

| Option | Assessment |
|---|---|
| A further phase after `Open` | `credits repair` could not end it, and the alert and the warning of `scan --all` would need a second rule. |
| **An unchecked recovery mark in each group that ever had a recovery** | The status, the alert and the repair work unchanged. The mark keeps the original's time of loss, so a trimmed log can still be repaired. Only the channels of those groups are compared, instead of 16 million. |

The original's mark cannot simply be kept: a snapshot can have the mark of a finished repair without its last corrections.

A snapshot between a loss and its recovery took one group from the lost history, which the backup had copied, and another from the surviving one.

| Option | Assessment |
|---|---|
| Exclude only the times at which some group has lost entries in the backup | Groups are recovered one by one, so such a time would be offered first and withdrawn later. |
| Exclude up to the generation, which is the Unix time of the recovery | One wrong clock would withhold all later snapshots. |
| **Exclude from the last surviving entry to the next entry** | Needs only the group's log. It also excludes the outage of a recovery that lost nothing. |

In 1 of 20 runs of `restore_under_faults.py` the outage was still offered, probably because a waiting call was logged before the mark. `append_command` now logs a pending mark first.

A logical time that is ahead of the recovery, or a mark that was never logged, can still mix both. The group then gets a mark without a time of loss, and the repair reads its whole log.

## Clients before the first step

The retry of a paid transfer got `OVERDRAFT` from the empty cluster. Locking the groups at the end of `cluster init` would leave the seconds of the first elections, so the flag is in the metadata.
A restore still accepts a cluster without it, with a warning: a refusal cannot undo earlier answers, and would make an operator wipe every node during a disaster.

## Rate

Single runs on a busy machine, with 1,030 MB, 8 nodes on tmpfs and 4,000 groups. The first took 24.1 s. A node used only 6 CPU seconds and the command 43, mostly to decode each file twice on one thread.
Four threads per file, parallel checks, 8 partitions at a time instead of 4, and no decoding in the plan gave 11.4 s together, or 90 MB/s against the target of 200. The load peaked at 244 MB/s, and the check and the last steps take half of the time.

## What was left out

- A resumed run reads the files of unfinished partitions again, and sends only what is missing. Skipping them would need the stream's state in the group. It omits the
  first run's check instead, so it reads no more than a new run.
- Expiries of idempotency keys name indexes, and are dropped. A key may thus be remembered for longer, which the API allows.
- The restore does not edit the metadata, so it needs no access to the witness. It rejects a retention policy that would delete more than the old one.
