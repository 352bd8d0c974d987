# A backup took no base from a leader of 0.5.0

- **Found by** a model tester of upgrades, with `backup_takes_no_base_from_old_leader.py`. No release had the bug.
- **Symptom.** While a node of 0.5.0 led a trimmed group, a new backup had no snapshot.
- **Cause.** Every read of a required base had the new field `allow_lost_keys`, which that node rejects.
- **Fix.** Only the repeat of a read that has failed with `DATA_DAMAGED` has it.
- **Cost.** One more call for each page of a group with lost keys.
- **Test.** `required_base_of_an_intact_group_uses_no_field_of_version_6`.
