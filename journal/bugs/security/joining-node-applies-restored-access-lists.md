# A node with an empty disk briefly applied the access lists of a restored store

- **Found by:** The model that fixed the outdated access lists.
- **Symptom:** For about 0.1 s after it had joined, the node forwarded the payments of a withdrawn name.
- **Cause:** It published the metadata first, and then asked other nodes for their lists.
- **Fix:** It asks them before it adopts its first metadata ([design](../../cluster/outdated-access-lists.md)).
- **Cost:** With TLS, joining takes one round of requests longer: 1.2 s if an asked node is silent.
- **Test:** `empty_node_applies_a_withdrawal_that_a_restored_store_lacks`
