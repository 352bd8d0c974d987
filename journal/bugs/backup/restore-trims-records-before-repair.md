# Retention in a restored cluster deleted what its repair needed

- **Found by** a model tester that followed earlier leads, with `restore_trims_records_before_repair.py`.
- **Symptom.** After an interrupted restore, the credit that the repair had to reverse was trimmed, and the trial balance stayed wrong.
- **Cause.** `Open` starts retention, and the command repairs the channels only afterwards.
- **Fix.** If the backup has a forced recovery, `Open` creates the holding cursor `credits-repair`, which the leader deletes once all groups are checked. Pausing retention while a group has an unchecked mark would not do: the other end of a channel has no mark.
- **Cost.** Needs format version 6.
- **Test.** `restored_group_keeps_its_records_until_all_groups_are_repaired`. The script now deletes that cursor in the original cluster, which would otherwise refuse its trim and hide the bug.
