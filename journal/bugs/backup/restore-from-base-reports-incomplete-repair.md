# A restore from a base could not repair its credits

- **Found by** a model tester of the operator's tools, with `restore_from_base_reports_incomplete_repair.py`.
- **Symptom.** The restore failed with an incomplete channel, and a credit without a debit stayed.
- **Cause.** The restore repeated the base's trim after the last entry. That gave an old trim the time of the snapshot, so the repair took the records of the loss for trimmed.
- **Fix.** The stream logs that trim only if it raises the start offset. The state machine is unchanged, so replicas of both releases agree.
- **Cost.** None.
- **Test.** `trim_that_the_state_of_a_base_has_is_not_repeated`.
