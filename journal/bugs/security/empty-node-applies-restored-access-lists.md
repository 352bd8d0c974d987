# A node with an empty disk applied the access lists of a restored store

- **Found by:** A model tester, from reading. The test confirmed it on processes.
- **Symptom:** After a successful withdrawal, a restore of the witness and the loss of one node's disk, that node still did not deny the name after 120 s.
- **Cause:** Without cached metadata, the node cannot see that the store has lost an edit.
- **Fix:** Every node reads the lists from other nodes after its start ([design](../../cluster/outdated-access-lists.md)).
- **Cost:** With TLS, up to six connections per start. The store's lists apply until the first answer.
- **Test:** `empty_node_applies_a_withdrawal_that_a_restored_store_lacks`
