# `/readyz` succeeded before the catch-up

- **Found by:** A model tester that reproduced the project's known bugs.
- **Symptom:** A restarted node that could not reach its leader was ready after 30 s, and a rolling restart then stopped the only current copy.
- **Cause:** A silent node counted as a node without a leader. The 30 s also counted from the start, so one slow reply to a late first probe sufficed.
- **Fix:** While the other node is silent or leads, a replica lags without a time limit if it is fenced, old, a learner or missing, or if their peer link works.
  The 30 s count from the first probe that found no lag. Waiting for every silent node was rejected: after a power loss that one node does not survive, all of its peers would stay unready.
- **Cost:** A restarted node whose survivor is dead stays unready until that group is recovered. The gRPC health service does not wait.
- **Test:** `replica_that_lacks_writes_lags_while_its_other_node_may_lead`. It needs the new inputs of `classify_replica`, so only the script ran without the fix.
