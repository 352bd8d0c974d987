# A backup and a restore in parts

## Problem

One process restored 54 MB/s in 7.9 GB of memory, and took a first backup at 120 MB/s. For 80 TB that is 9 to 17 days, and 8 days. Four hours need 5.6 GB/s.

## The backup

The partitions already had their own chains, so a part takes a range of them. What they shared in memory was the time after which idle groups must be sealed.

| Question | Options | Choice |
|---|---|---|
| How a part learns of the others' changes | Sealing in every round gives an idle cluster files forever. Reading their last files costs each part the whole stream. A Parquet footer alone has no checksum. | The head of a divided backup has its file's manifest. |
| Partitions | 64 groups for everybody multiply the requests of a small backup by 8. | Four per part, if parts create the backup. |
| When `--once` ends | A part that waits for a snapshot of its own start waits in vain if another has ended earlier. One that waits for nothing can end before the base of a trimmed group, and then no time is common. | It seals its groups after the logical time of the whole cluster at its start, and waits for any snapshot of the current series. |

A periodic base of another part does not count for that wait, or the scheduled run of each week would fail.

The read after a page cannot start before its reply, because a page ends at a size. A last index in the request would be a field that 0.6.0 rejects, and the largest page gives only 12 MB/s at 80 ms.
So further reads start at estimates, 7/8 of a page apart, and the overlap is dropped if the page has one epoch. Their number follows the shortest round trip, so a busy node does not get more.
At 80 ms and 8 MB/s, the lag was at most 19 s in one run, against over 42 s and rising.

## The restore

The progress was already in the groups' logs. A part is a range of groups, independent of the partitions, so existing backups can be divided at will: a part downloads whole files, and decodes only its row groups.

- Every part plans all groups, which costs a few files per partition, so that the last one can open them. It checks and loads only its own.
- Any part begins group 0, after a check of that group's base. Waiting for part 1 would need a timeout that tells a dead process from a long check.
- Parts that start together choose different generations. The first version then checked all files again.
- The state of a base is cut by the batch size, which followed the number of planned groups. A run with another division would have had other commands. It now follows the partition.
- The memory went to 11 files with four threads each, which each held all rows of a row group with shared buffers. Rows now borrow from their columns, one item at a time, and six files are in memory.
  `verify` of 420 MB of transfers went from 7 to 4 CPU seconds, and from 1,990 to 954 MiB.

Twenty repeats of the process tests found two races. A starting part deleted the temporary file of another before that had locked it, and `--once` returned before its status was updated.

## Measurements

One run each on a quiet machine with 32 cores and one disk for all nodes and the backup. The source had 2 nodes and 32 groups, with payments that have a receipt of 200 bytes. The rates count the commands once.

| Job | Size | Processes | Time | Rate per process | Memory | CPU seconds |
|---|---|---|---|---|---|---|
| First backup | 428 MB | 2 | 2.1 s | 102 MB/s | 832 MiB | 9 |
| | 4,300 MB | 2 | 10.9 s | 197 MB/s | 1,043 MiB | 86 |
| | 4,300 MB | 8 | 6.3 s | 85 MB/s | 905 MiB | 88 |
| Restore to 2 nodes | 428 MB | 1 | 5.0 s | 86 MB/s | 558 MiB | 6 |
| Restore to 8 nodes | 4,300 MB | 1 | 39.6 s | 109 MB/s | 1,022 MiB | 61 |
| | 4,300 MB | 4 | 29.5 s | 36 MB/s | 993 MiB | 84 |

Each restored trial balance equalled the source's. **The restore misses 200 MB/s here.** Its nodes wrote 35 GB to the one disk, which is 0.9 and 1.2 GB/s, and four processes gained only a third.
The guess that the disk was the limit was wrong, as the next section shows. A backup of 0.6.0 with files of 128 MB took 1,527 MiB to restore.
One partition alone reads, encodes and writes in turn, and gave 45 MB/s on a busy machine.

## A queue for each group

On a file system in memory the restore was as slow, and its process was mostly idle. A file of a first backup has only a few groups, a group has one request in flight, and each file was finished before the next.
Now the reads run up to 640 MB ahead of the slowest group. On a quiet machine, 1,992 MB to 8 nodes, with the check:

| Loader | Nodes' files | Seconds | MB/s |
|---|---|---|---|
| By file | In memory | 16.7, 15.6, 15.6 | 128 |
| By group | In memory | 6.3, 6.2, 6.3 | 316 |
| By group | On one disk | 9.0 | 221 |

Two nodes take only 107 MB/s, of 4,651 MB. A backup with one partition does 62 to 69 MB/s, because it reads, encodes and writes in turn.

`scripts/measure-restore-scaling` ran once with 00d4648b, on 16 virtual machines of 8 cores and 96 nodes of 2, whose network goes through tunnels. Each part had 550 MB, so a run lasted only about 6 s, with its planning.

| Processes | Backup, MB/s each | Restore, MB/s each | The restore's slowest and median process |
|---|---|---|---|
| 1 | 99 | 76 | 7.1 s |
| 4 | 84 | 88 | 6.3 and 6.2 s |
| 16 | 89 | 60 | 9.1 and 7.1 s |

**There both miss 200 MB/s, and the restore's 79% misses 80%.** The last process also opens the groups and waits for the nodes. A process used 1.1 to 2.6 cores and under 1.1 GB. What it waited for was not measured.

A restore of 1.3 GB per node under three kills of its process and of nodes equalled the source in every record. At 6.6 GB it ended after three of four planned kills, and the script stopped before that comparison.
Without kills, the trial balance of that size matched.

## What was left out

- The nodes still write 8 to 11 bytes for each restored one: two copies, each with a mirrored WAL, segments and key runs. At 80 TB in four hours that is about 100 MB/s per node, which is no limit.
  Loading by segments would need the tool to act as a peer.
- A resumed part skips its check, but reads the files of its unfinished groups again. That takes less than the first load, but can be over an hour at full size.
- `prune` checks the first kept snapshot except for the log files that its previous one needed too: all snapshots in between need those, so their damage costs nothing further. It sends one request per file. A bulk deletion's reply would need its own check against a proxy's page.
- The hourly listing starts at the files that the snapshot of a day ago needs, and searches read only footers. The gains of these three changes were not measured, and the first two have no test of their own.

## Where features meet

| Feature | Effect | Test |
|---|---|---|
| Failover | A read ahead counts only within one epoch. A step of a restore is repeated. | `read_ahead.rs`, and the simulator's backups, which use two parts in odd seeds |
| One copy with a tail | A read ends at the protected index. The last part opens the groups only after a step with two copies in each. | The simulator, for the backup |
| Move or rebuild | As for one process. | The same |
| Forced recovery and repair | Each file names the recoveries in the metadata, also those of other parts' groups. The last part of a restore repairs. | The same |
| Backup and restore | Any division restores any backup. | `rehearsal::parts` |
| Retention | A stopped part holds back only its groups. | `rehearsal::parts` has trimmed groups. |
| Full disk | The part that begins a restore checks the space for all groups, and estimates the keys of the others from its own. | Not tested with parts |
| Access lists | Each part needs the role `operator`, and checks the lists. | Not tested with parts |
| Wrong clock | `--once` seals after the highest logical time, not after its own clock. | The simulator, for continuous runs |
| Rolling upgrade | No call changes. 0.6.0 ignores the manifest in a head. | Not tested with parts |
