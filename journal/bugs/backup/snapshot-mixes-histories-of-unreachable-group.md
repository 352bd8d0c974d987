# A snapshot mixed two histories while the recovered group was unreachable

- **Found by** a model that fixed [the same bug for a reachable group](backup-snapshot-mixes-histories.md), with `snapshot_mixes_histories_of_unreachable_group.py`.
- **Symptom.** The latest snapshot had a lost record of one group, and a record of another group from after the recovery.
- **Cause.** The backup learned of a forced recovery only from the recovered group.
- **Fix.** Each round reads the generations in the metadata after its entries, and its file names the recoveries that matter. So no file has a later entry without the recovery,
  whichever partition has the group. The catalog withdraws the times from the recovery to the end of the series that it has cut off.
- **Cost.** One call for the metadata in each round of every partition. A node whose metadata lacks the recovery still hides it for that round.
- **Test.** `lost_series_of_an_unreachable_group_ends_at_its_recovery`.
