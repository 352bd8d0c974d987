# A forced recovery unlocked the target of a restore

- **Found by** a model tester of the ledger after recoveries and restores, with `recovery_unlocks_restore_target.py`.
- **Symptom.** A cluster with `--for-restore` declined the retry of a paid transfer, and the decline bound its key.
- **Cause.** `created_for_restore` stayed set for good. So it locked only generation 1, or a group that restarts empty after the restore would never have opened.
- **Fix.** The flag locks every empty group without a restore, and the leader of group 0, which opens last, clears it in the store. The command cannot do that, since it has no access to the witness. The restore also repairs the channels after a recovery of its target.
- **Cost.** One edit of the metadata. Group 0 stays locked while another group cannot be opened. At first any opened group cleared the flag, which unlocked a group that lost both disks before its own opening.
- **Test.** `forced_recovery_unlocks_a_group_only_after_the_restore`, `restore_is_recorded_only_after_the_opening_of_group_0`.
