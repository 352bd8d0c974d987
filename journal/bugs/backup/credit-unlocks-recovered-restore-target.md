# A credit unlocked an empty group of an unfinished restore

- **Found by** a model tester of the operator's tools, with `credit_unlocks_recovered_restore_target.py`.
- **Symptom.** A restore had opened some groups when another one restarted empty after a forced recovery. After a credit from an open group, it answered the repeat of a paid order with `OVERDRAFT`, and the restore could never finish.
- **Cause.** Calls of clients checked `awaits_restore`, but deliveries only `is_locked_for_restore`. The credit's record ended the lock, which applies only to empty groups.
- **Fix.** A group that awaits a restore starts no ledger, so it rejects deliveries. Calls and the ledger are the only sources of records. Also, `backup restore` no longer sends `Cancel` if a group without commands is loaded or open, since that error hid "the cluster has data".
- **Cost.** Such a credit stays pending until the restore has opened its group.
- **Test.** `empty_group_accepts_a_credit_only_after_its_restore`. The choice of the error message has no test.
