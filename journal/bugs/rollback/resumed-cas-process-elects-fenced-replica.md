# A CAS process that resumed from a memory image let a fenced replica start alone

- **Found by:** a model tester of [an attempt to end the wait after an election](../witness/cas-election-stops-restarted-survivor.md). No release had the bug.
- **Symptom:** One process was cut off during a fence. A second was reverted with its memory, and the third stopped. The fenced node then started alone and led without an acknowledged payment.
- **Cause:** A node ignored a new term while two processes had their earlier boot IDs, and a memory image keeps its own.
- **Fix:** That rule is removed.
- **What remains:** All three processes that resume from one image keep their term, so no node waits. `resumed_cas_service_elects_fenced_replica` is expected to fail. No fix was tried.
- **Tests:** `nodes_that_start_on_a_restarted_store_wait_for_each_other`, and the reproduction.
