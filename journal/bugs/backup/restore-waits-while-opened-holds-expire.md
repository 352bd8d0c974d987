# The holds of open groups expired while a restore waited for another group

- **Found by** a model tester of restores, with `restore_waits_while_opened_holds_expire.py`.
- **Symptom.** A node of the new cluster failed for 16 s. The restore succeeded, and the repeat of a capture, sent at once, got `HOLD_NOT_OPEN`.
- **Cause.** Each group's time started at its own `Open`, and no step is atomic across groups.
- **Fix.** While the metadata has `created_for_restore`, the time marks of a restored group stop its time. The leader of group 0, which opens last, clears that flag with one write,
  and the next mark of each group logs the wait as a step. A check of all groups before `Open` would only narrow the window.
- **Cost.** Each open hold is logged once more, and lasts about a second longer. It needs `--for-restore`. [A later fix](holds-run-during-repair-of-restore.md) covers the repair of credits.
- **Test.** `restored_hold_keeps_its_remaining_time_until_all_groups_are_open`.
