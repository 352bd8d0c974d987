# Outside check of backup, restore and consumers

The tester was a model that had written none of this code. It also wrote all fixes but 5, which nobody else has read.

## Method

It read the code behind each promise, and aimed faults at it on real processes: 6 nodes, 12 groups, a directory as the store, and a development build on a busy machine.
24 clients sent transfers and holds, and recorded every request and reply. 48 holds stayed open.

`testing/reproductions/backup/restore_under_faults.py` restores snapshots into 4 other nodes. It compares the retained records with the original's, field by field,
unless a forced recovery has changed those. It then captures the open holds and repeats every call. Each reply from over 100 ms before the snapshot or the loss must
come again, also a refusal. Balances must match the replies, and every trial balance must be 0. A scenario has 1,000 to 4,500 calls, of which a third are declined, and ran
with one seed. The scenario `omit_last_calls` shows that the checker can fail.

## Promises

| Promise | Scenario | Result |
|---|---|---|
| Kills, two backups, a rack cut and a failover leave no gap | `cut_racks_and_kill_backups` | Holds |
| A restore keeps records, balances, holds and idempotency keys, and an old retry pays nothing | All | Holds |
| Trims, moves and `prune` keep the first and the last offered snapshot | `trim_and_prune` | Holds |
| Each offered snapshot has a trial balance of 0 | `lose_backed_up_entries`, `trim_after_repair` | Bug 1 |
| `--until` gives the state at that time | `snapshot_includes_later_trim.py` | Bug 2 |
| A restore survives kills of itself and of nodes, and may run twice | `kill_and_double_restore` | Holds |
| A restored cluster can be backed up, without an earlier snapshot | `back_up_restored_cluster` | Bug 3 |
| A restored cluster conserves money through a forced recovery | `lose_rack_after_restore` | Bug 6 |
| Bad times, URLs, names, clusters and truncated or missing files get an error with the cause | About 30 commands, run once | Bug 4 |
| Consumers' cursors are restored, and report the new generation | The same | Bug 5 |
| `tail --all`, `--two-copies`, a killed `--cursor` and `Consume` have no gap or repeat through cuts, kills, pauses, wipes and moves | `clients/consumers_under_faults.py`, 36,000 records | Holds. The killed one may repeat. |

## Bugs

1. A restore to a time between the loss of a rack and its repair succeeded with a trial balance of -13,427,965 and 64 disagreeing channels. The command now ends with a repair of all channels. A first fix that
   compared only the unchecked groups failed the same test.
2. A restore to a time before a mistaken trim lacked the records, because a trim has no logical time. A leader with a holding cursor now seals the group before each trim.
   Giving the trim the time of the next entry would need a look-ahead across files, and would not correct a base.
3. A backup that started before a restore offered snapshots from before its end, which are empty or have only some groups. Each page now raises the series' first time.
4. `--until` in Unix seconds restored the empty snapshot of 1970, and succeeded. It is rejected.
5. A restore dropped every cursor named `backup-*`. Found by reading, and fixed by its author.
6. `cluster recover` skipped its repair with a warning and status 0, because one group had no leader in one round of reports. No further recovery was needed, so the trial balance
   stayed at -125,680,631. The cause of that short outage was not recorded. A return to the preferred rack is likely. The command now waits up to 5 s for leaders. No test forces this race.
7. In one run of the test `restore::rehearsal`, the first backup of a restored cluster failed for 120 s with "entry 6 starts at offset 0, not 189". `compute_compacted_offset`
   subtracts a segment's records from its end offset, so it takes the restore's appends without records for compaction. A series of a log without compaction now starts at offset 0.
   The cause was found by reading, and no test forces it.

## Open at the end of the check

All four are now fixed (`restore.md`). For the first, the copier accepts a first append below the compacted offset, which storage computes as documented.

- Bug 7 remains possible if compaction has reached only some of a restored group's appends without records. The complete fix belongs in `compute_compacted_offset`.
- A restore that is killed after it has opened the groups and before its repair ends reports "is complete" when repeated. `twinlog credits repair --all` must then follow.
  Restored groups do not report the original's recovery marks, so only `TwinlogChannelStopped` can alert, and a repair of trimmed logs lacks the time of the loss.
- Clients can reach the new cluster before the restore locks it. The retry of a paid transfer got `OVERDRAFT` there, and its original reply after the restore.
- The expiry of a producer and the commit of a cursor have no logical time either, so a snapshot of an idle group can have a later one.

## Changed tests

- `consumers_under_faults.py` first failed because `tail` starts 10 records before the end, as its help says. It now passes `--last`. This needs a second reader.
- The simulated operator deletes holding cursors on a full disk and after lost records. That follows the manual, and is accepted. But no seed now shows that a full disk
  recovers while a backup keeps running, and the consumers' seeds delete all cursors, where only the stopped ones need it.
- The replay of a backup ignores the ledger's time of its last trim. The replay's own trim does change it, but so does a real restore, and the repair reads it.
  A repair after a restore from a base can thus call a channel incomplete that was not. The same replay accepts any later trim, which hid bug 2.

## Not tested

Speed and lag targets, more than 500 groups (several partitions), files at their size limit, TLS and writers, access lists, producers, a restore from S3, a failing store, full disks,
corrupt replicas, wrong clocks, a prune or a forced recovery during a restore, and the Python and Java consumers. The credits in transit at each snapshot were not counted.
