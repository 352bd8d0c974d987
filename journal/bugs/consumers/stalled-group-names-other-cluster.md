# `Consume` names the address of another cluster

- **Found by:** a model tester of the ledger after recoveries and restores.
- **Symptom:** A generated client followed `stalled_groups`, and got another cluster's records.
- **Cause:** The check for a reassigned address covered only the results of calls.
- **Fix:** `stalled_groups`, and the error that ends the stream, apply the same check. It knows the addresses that the node's forwarding links and its consumers have dialed.
- **Cost:** None.
- **Test:** `consumer_gets_no_leader_address_of_another_cluster`, `consumer_gets_no_leader_address_at_which_only_it_has_met_another_cluster`, and the reproduction.
