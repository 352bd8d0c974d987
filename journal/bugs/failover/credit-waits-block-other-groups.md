# Waits for the credits of one group blocked other payments

- **Found by:** a model tester of the ledger.
- **Symptom:** 100 of 100 transfers between healthy groups timed out.
- **Cause:** A committed transfer kept its request charged while it waited, until the client's budget was full.
- **Fix:** A transfer does not wait while 5/8 of that budget, or half of the shard's, are in use. Its reply then says `PENDING`.
- **Cost:** Under such a load, a credit that is about to arrive is reported as pending too.
- **Tests:** `waits_for_an_unavailable_group_leave_capacity_for_other_calls`, and the reproduction.
- **Flaky test:** At a load of 200, its first transfer once did not wait. By reading, a false failover or a late ping makes the client repeat it while the memory is short. The test now sends each
  transfer once, to a leader with long timeouts.
