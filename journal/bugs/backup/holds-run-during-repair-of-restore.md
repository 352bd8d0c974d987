# Holds ran while a restore repaired credits

- **Found by:** The model that [stopped the time of a restore](restore-waits-while-opened-holds-expire.md), by reading.
- **Symptom:** A restored hold could expire before the command ended, so the repeat of its capture failed.
- **Cause:** The time of all groups started with the opening of group 0, which precedes the repair.
- **Fix:** After a backup with a forced recovery, group 0 always gets the cursor `credits-repair`. Its leader records the end of the restore only once it has released that cursor,
  which takes every group to be checked and paired.
- **Cost:** The command takes a few seconds longer. If the repair fails, no hold starts or expires until `credits repair` succeeds. A pair within one rack of two keeps the cursor, which must then be deleted.
- **Not fixed:** Without `--for-restore` no flag in the metadata tells a group that others are still locked or unchecked, so its holds run from its own opening.
  The restore could set the flag, but such a cluster also answers as an empty ledger until then, so the procedure requires the option.
  `restored_hold_keeps_its_remaining_time_in_a_cluster_that_was_not_created_for_it` is expected to fail.
- **Test:** `restore_has_only_the_surviving_history_and_continues_its_repair`.
