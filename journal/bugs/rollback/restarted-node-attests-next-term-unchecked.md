# A node that had restarted attested the next term of etcd without a check

- **Found by:** the unit test of [another fix](../rollback/full-node-never-attests-restarted-etcd.md), before the release. It was not reproduced with processes.
- **Symptom:** A node attested a store that lacked its last record. A starting node could then use a restored store until the first one revoked it.
- **Cause:** A node that started in a term that it had attested kept the counter of its start for the next term. Any record since that start then counted as written in the new term.
- **Fix:** That counter applies only to the first term that the process reads.
- **Cost:** None.
- **Test:** `node_without_further_writes_attests_only_a_store_with_its_last_record`.
