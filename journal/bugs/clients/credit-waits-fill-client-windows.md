# Transfers that waited for credits filled the client's windows

- **Found by:** A model tester of transfers, with `credit_waits_delay_payments_after_outage` and `credit_waits_fill_congestion_window`.
- **Symptom:** While credits could not flow, 20 of 20 appends timed out after a restart of 1 s, and 37 of 50 failed with `OVERLOADED` on an idle node after one burst.
- **Cause:** A committed transfer with `credit_wait_ms` kept its slot in the group's and the node's window, which grow only with answers.
- **Fix:** An attempt has no wait if it would leave less than half of either window free, unless it is the group's only call and the node's window is free.
  Exempting such transfers from the windows was rejected: their overload would have no limit.
- **Cost:** After an overload or a search for the leader, some replies say `PENDING` for a credit that is about to arrive, as [at a node that is short of memory](../failover/credit-waits-block-other-groups.md).
- **Test:** `waits_for_credits_leave_half_of_the_window_of_a_node` and `search_for_a_leader_waits_for_credits_only_without_other_calls`.
