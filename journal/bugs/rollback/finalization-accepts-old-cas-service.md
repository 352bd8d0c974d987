# A CAS service of 0.5.0 turned off the detection of a restored store

- **Found by:** a model tester of the operator's tools.
- **Symptom:** At format version 6, with witness processes that had not been upgraded, a fenced node was elected on their restored directories. An acknowledged payment was lost.
- **Cause:** Such a service names no term, which counted as a term that never changes.
- **Fix:** On such a service, each start of a node counts as one after a restart of the store. No stored attestation is known to be recent, so the node waits until it has seen the counter in another node's record rise.
- **Rejected:** A refusal in `finalize-upgrade`. It would miss a process that goes back to 0.5.0 afterwards, and a new cluster on an old service.
- **Cost:** Until the service is upgraded, a starting node calls no register for about a period, or several seconds among hundreds of nodes, and waits if no other node runs.
- **What remains:** On such a service, the record of an empty disk counts too.
- **Tests:** `node_that_starts_on_a_store_without_a_term_waits_for_a_new_record_of_another`, and the reproduction.
