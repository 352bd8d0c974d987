# A rolling restart that waited for `/readyz` took every group down

- **Found by:** a model-run test of 0.4.0.
- **Symptom:** The second node stopped while the first still lacked 23 MB, and 8 of 8 groups failed.
- **Cause:** Readiness ignored catch-up.
- **Fix:** `/readyz` fails until each group has been paired once since the start, or is led by the node. Only a leader knows that, so a probe asks
  the other nodes. A permanent condition was rejected: after a cut, both nodes of a pair would leave the load balancer. A longer graceful stop was
  rejected too, since an orchestrator kills the process after its own timeout. A node that cannot reach its leaders for 30 s still becomes ready.
- **Test:** `replica_has_caught_up_once_it_leads_or_its_leader_is_paired_with_it`, and the script of this name.
