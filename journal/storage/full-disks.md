# Full disks

## The problem

The tests of 0.1.0 ended a full disk by granting space. On a size-limited tmpfs none of the runbook's remedies worked:

- A full peer counted as failed, so it was sent nothing, not even the trim. `add-node` moved only paired groups.
- A full receiver answered the probes of a transfer and requested nothing, and that transfer held the sender's compaction.
- The planner counted replicas and not bytes, so a rebuild filled a healthy node.
- One threshold for both directions, with each change a failure of the node, gave 28,498 elections in one run.

## A full node has not failed

| Option | Result |
|---|---|
| Stay paired, and refuse appends while either disk is full | Simplest, and never one copy. But one full disk stops the writes of all its groups, which a dead disk does not. Not built. |
| Fence at once, as 0.1.0 did | Idle groups lose a copy for nothing, and a trim needs a catch-up to arrive. |
| Fence only when an append needs it (chosen) | Costs the append path one test of an empty set. |

A full leader hands over instead of being deposed. The client does not retry `DISK_FULL`, so appends during the handover get
`UNAVAILABLE`. A fence that the witness does not answer is given up, or the trim would wait for the witness too.

## How a follower that is behind gets a trim

The trim is at the end of a log that the follower has no space for.

| Option | Result |
|---|---|
| Stage the snapshot in the reserve | Works only if nearly everything was trimmed: 256 MiB against groups of 20 GB. Kept for that case. |
| Delete the stale replica, and rebuild it | Always fits, but history that had two copies has one until the rebuild ends. Rejected. |
| Compact the follower's own segments up to the leader's start offset (chosen) | The replica stays a complete copy of its part of the log. |

The offer of a transfer already holds the committed start offset, so no format changed and it works before
`finalize-upgrade`. The price is a replica that is compacted beyond its own start offset. Reads use the larger of the two,
an offer counts only within its generation, and a leader after a forced recovery logs the trim again.

The offer has no size. A new message could add one at format version 2, but the receiver needs a running limit anyway, for
concurrent downloads and other programs. So it stops a download before the disk is full, remembers how far it got as a lower
bound, and retries such downloads one at a time.

## Space to free space

`min_free_disk_mb` binds only this process, so the file `reserve` holds one compaction step and two manifests. Compaction does
not wait for the trim's checkpoint, which may not fit. Shared files are emptied a few at a time, because a file is deleted
only when its last group has left it.

## Wrong guesses

- I counted the memtable and the free space at different instants. A running checkpoint was counted twice, and a node was
  full for 2 to 50 ms at each checkpoint near the limit. The growing reserve file had the same effect. Both are now read in the
  job that measures the space.
- I expected the WAL to be small. After a burst it was about 50 MB of a 200 MiB disk, and it never shrank. Deleting unused
  files only on a full disk was not enough: in about one run of three, a follower that was not quite full refused a snapshot of
  47 MB for good, with 45.5 MB to spare.
- The pause after an abandoned fence was derived from the fence's deadline, so it also followed a fence that the peer's
  recovery had cancelled.

## What random schedules on small disks found

The scripted tests passed while 39 of the first 2,500 seeds failed. Some were faults of the schedule: loads that were
not scaled to its limits, and an operator who stopped watching too early. The others were ways to spend the last free space on
something that frees none, or to wait in a circle:

- A manifest that failed kept its temporary file. Small checkpoints each took a share of the released reserve. A rewrite took
  the space of the manifest that would have freed its input, so data files are now deleted unless they leave that space.
- Compaction was examined only after a checkpoint, which waited for space. Damage stopped compaction, and its repair waited for space.
- A hold from an earlier leadership kept a follower from compacting, and a follower that can compact refuses offers.
- The reserve file took its space back within 5 ms of a failed write, before that write was repeated.

With these fixed, seeds 20000 to 28999 passed. A program that also takes the released reserve remains a limit.

Two more cases appeared later:

- Seed 86477 looked like a spent reserve, but 60 KB were free. A checkpoint of 1,705 applied bytes was admitted by that size, and
  put the memtable's unapplied entries, about 80 KB, into every later manifest. None fitted, so no file could be freed. Admission
  now counts twice the manifest's growth, and the job checks it again against the current free space.
- The reserve was deleted as soon as the disk was full, so a program that wrote again took it before any trim existed. It is now
  deleted for a pending trim, a failed rewrite, or a failed manifest that leaves at least its size to reclaim. A blocked WAL
  gets an eighth at a time. The file grows back only once the disk is no longer full.

## The memtable deadlock

A node withheld its peers' window whenever its memtable was full. Only a checkpoint frees memory without further replication,
and only for applied entries, so the window is now withheld only while those make a checkpoint due. Uncommitted entries are
bounded at admission instead. A leader could time a closed window, but the follower's own report of a stalled disk needed no
new state on the link, and already exempts two nodes that stall together.

Other waits that had no end: a commit notice behind a closed window, a transfer whose receiver only answers probes, a bulk
connection that is dead while the replication connection lives, and a paired stream that paused after a failed read with
nothing to wake it.

With only the old rule for the window restored, the simulated deadlock still ends, because the commit notice lets the follower
checkpoint. It returns when that notice, the bound on uncommitted entries and the report of an overdue checkpoint are removed too.

## A trim did not free records that were only in the WAL

`trim_frees_disks_that_another_program_filled_while_the_nodes_were_down` failed in some runs. One node was killed before its
first checkpoint, and restarted on a full disk with a memtable of 120 MB. It stayed full for 120 s after the whole history
was trimmed. There were three causes, and `trim_frees_records_that_are_only_in_the_wal` has all of them:

- A checkpoint needed space for the whole memtable before it freed a WAL file. One that does not fit now compacts the trimmed
  entries in memory first. The capture usually predates the trim, so it acts on the trim early, as a full follower does.
- The reserve was sized by the data files, so such a node had 512 KiB, which is exactly what a checkpoint must leave free. It
  now counts the WAL too, and has 1 MiB more.
- A burst can grow one WAL file to any size, and the current file is never freed. A full node now leaves such a file.

Not built: a reserve that follows the memtable. It would cost no capacity, since the spare bytes exclude the memtable anyway.
But it lags a burst by one check, and puts an `fallocate` and a flush beside the WAL twice a second.

## One rule for the reserve

Eleven predicates and four rules for the reserve became `reserve_space`, with a threshold per class of job, and
`release_reserve`. The file is no longer deleted when a trim arrives: a write that lacks space gets what it needs. Two
attempts failed in the simulator:

- "A manifest gets the reserve if it frees more than it writes" deadlocks. On a critical disk a rewrite waits for the manifest
  of the previous one, which frees one segment. So a pending trim counts as worth any price.
- "Every failed rewrite gets the reserve" left a node 12 of about 70 KB of it, after a program had taken all free space
  four times before any trim existed. Without a trim or a repair, the job must now free more than the file holds.

A third failed the test on real processes in 4 runs of 12. A checkpoint counted the WAL files that it frees, and after a
burst those are up to 40 MB each and mostly in segments already. So it got the whole reserve before any trim, still did not
fit, and the other program took the space. WAL files now count only after a trim, and a blocked flush gets only its own pages.

Seed 354302, one of 25,000, spent the reserve on the WAL. After a restart of the leader each group starts paired, and sent a
full follower up to 64 KiB of backlog. The limit for a full peer is now 2 KiB, and every fence gets its time before the
leader falls back on that peer.

A follower that was not full refused a snapshot of 52 MB for good in 1 run of 4, with 44 MB to spare. About 50 MB were
unaccounted for, which matches three WAL files of 16 MiB. A node that lacks space now keeps only small files besides the current one.

## Four of the seeds 400000 to 449999

Seeds shift with any change, so each fix was also applied to the build on which its seed failed.

- 412179: `min_free_disk_bytes` was 16 KiB and the manifest 48 KiB. A rewrite must leave two manifests free, so it failed and got
  the reserve. But the disk then no longer counted as full, and the reserve grew back before the retry, about once a second for
  good. The setting is now raised to two manifests. It cannot be refused at the start, because the manifest grows.
- 418223: a group reported 105 KB, and its padded files took 188 KB. The planner's headroom is a quarter, so it chose a node with
  212 KB to spare, on which the download took 221 KB. The node forgot its refusal with the replica, and was chosen again.
  `stored_bytes` now counts each file's padding. A receiver can still write more files than its source has: 147 against 102 KB
  with segments of 2 KiB.
- 432808 was no matter of space, nor of the handover. The group's only segment was lost, a segment's offsets omit its lost
  entries, and no later segment existed, so retention found nothing to trim. Once the group's last timestamp has expired, it now
  trims to the end of the checkpoint.
- 402566 is not fixed. A follower restarted with 435 KB in its memtable, 41 KB free and `min_free_disk_bytes` at 256 KiB. It ended
  without a reserve, and with less free space than the manifest that would have freed its WAL.
