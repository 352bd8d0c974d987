# Erasure

## Problem

A trim hid records, but their bytes stayed for an unbounded time. Reading the code found seven locations, and a search of the data directories confirms the WAL and the data files:

| Location | Why it stayed |
|---|---|
| The current WAL file | An idle node never fills it. |
| Recycled WAL files | A rename keeps the old frames, and small files are never reused. |
| A partly trimmed segment | Compaction waits until half of it is trimmed. |
| Records that outlived a trim and were replaced later | A full pass waits until they have grown by half. |
| Key runs | A row holds a value of up to 32 bytes, which fits a card number, until a merge meets its successor. |
| Shared data files | A file is rewritten only when half of it is unused. |
| Staged, quarantined and orphaned data | Nothing trims it, and its extents keep shared files with other groups' unused bytes. |

## One cycle instead of a rule for each location

Tracking which file has which trimmed record needs persistent state for extents that no longer exist. A cycle needs none: it replaces every WAL file, rewrites the
groups, and then deletes every data file that is not exactly its live extents and zeros. A restart only loses the knowledge that a group is erased. The check of a file reads its last page, because a small
unused extent fits into what looks like padding. `trim --wait` runs the same cycle for one group, on every node, since a former replica leaves records too.

Punching holes or overwriting unused extents would avoid the copies. It was not built: a reader with an older layout would see damage, and a backup's hard link would change.

## The key index

Merging all runs in each cycle is simple, but at the user's size the index is about 29 GB per node (computed: two rows of 21 bytes per payment of 400). That would write 1.4 TB a day.

| Option | Verdict |
|---|---|
| No values in large runs | A balance that is not cached would take three reads instead of one. |
| Overwrite rows in their pages | Hashes are uniform, so an hour's payments touch much of the index. |
| Merge only after a deletion | Accounts are closed all the time, and old balances would stay. |
| Split the merge's output | Chosen. The rows without a value form one run, which erasure never reads again. The rows with values follow it. |

New runs are appended, so the runs with values are a suffix, and a cycle merges only that suffix. A flag in the manifest keeps this across a restart.

## What it does not erase

- **A quarantined replica** has the only copy of acknowledged writes, and a new generation reuses its offsets. A trim of the new log says nothing about those writes, so
  deleting it needs `--delete-quarantined`. Its segments are copied out of shared files, so it does not delay other groups.
- **An append that a trim splits.** Counting it as compacted would raise the compacted offset above the start offset, which a leader takes for a lost trim and logs, dropping retained records.
  Blanking its records while it counts as uncompacted lets replication and repair pass it to a replica that lacks the trim. `--wait` refuses such an offset instead.

## Checks

An eighth of the simulator's seeds end with an erasure and a search of every disk, and half of those run a cycle every 3 s during their faults. Of the first 301, one reported a value in
a WAL file. It was the 12 bytes `01 00 ... 00`, which also occur in a frame header, so the search now uses only values that continue with letters.

Of 3,000 further seeds, one found that staged data without a transfer blocked an erasure for ever, which is fixed. Two reported a value that had arrived during the check: by a late repeat of its append, and by a move to a
node that had already confirmed. The check now allows for the first, and requires all nodes to confirm in one round, as `trim --wait` does.
