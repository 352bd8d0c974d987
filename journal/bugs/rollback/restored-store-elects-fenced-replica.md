# A node trusted a restored store that still had its last record

- **Found by:** a model-run test of 0.3.0 (`restored_store_elects_fenced_replica`), and a model tester of 0.4.0 (`store_and_survivor_restored_together`).
- **Symptom:** A fenced replica was elected by a backup without its fence. A survivor that was restored with the store led without writes that had two copies. Offsets were used twice.
- **Cause:** The node's record matched the backup, and the only node that could show the rollback was down.
- **Fix:** Every restore restarts the store, and etcd and the CAS service show that by their Raft terms. Each node keeps in the store the last term in which it was admitted to the registers, and the last in which it
  has confirmed its record. A node that starts in another term calls no register until another node has confirmed its own record in that term. A node that finds a rollback never does, and revokes the store.
  The rule only delays calls, which the model check already allows at any step.
- **Cost:** One more read per node and period, and a write per node after each election in the store. If the store has restarted or elected while a node was down, and no other node runs, that node waits
  for one or for `witness.trust_restarted_store`. The status names that wait. A power loss of the whole site needs no operator.
- **Tests:** `nodes_that_start_on_a_restarted_store_wait_for_each_other` and the other tests of `store_check.rs`, both reproductions, and `restarted_etcd_waits_for_second_node`.
  For the CAS service, `restart_of_the_service_changes_its_term` and `restored_cas_service_elects_fenced_replica`.

| Option | Verdict |
|---|---|
| Wait for another node after each start | A survivor could never restart while its peer is dead. |
| Also stop a running node in a new term | Each election in etcd would stop the survivor of a cluster of two nodes, and delay a failover that coincides with one. |
| An empty disk never attests | Tried. Two scripts that recover a cluster of two nodes after a power loss and a lost disk then needed the setting. Nothing can be learned by waiting there, so it attests if there is no third node. |

## What remains

- A backup from before a node's first attestation admits it. That write follows its first record within a few round trips. It once waited for a back-off of up to 1 s (`first_attestation_follows_a_late_first_record_at_once`).
  That is the probable cause of one failure of `store_and_survivor_restored_together` on a busy machine, which 68 further runs did not repeat. After `rebuild-store` it takes up to two periods.
- A node that runs through the restore, paused or cut off, is admitted already.
- The attesting node may have been down since the backup too, or [have had a full disk](full-node-never-attests-restarted-etcd.md).
- A node with metadata from [before format version 6](../upgrade/upgraded-node-waits-for-old-nodes-after-etcd-restart.md) does not wait.
- `etcdutl snapshot restore` starts at the first term again, and needed [its own rule](etcdutl-restore-repeats-term.md).
- S3 has no term. On [a CAS service of 0.5.0](finalization-accepts-old-cas-service.md), each start waits. A CAS leader that resumes from a memory image can keep its term.

A running survivor [writes its record for each batch](../../protocol/record-per-batch.md), so it acknowledges nothing on a restored store and revokes it at its next write.
An idle one reads its record four times per period (`idle_survivor_detects_a_restored_store_within_half_a_period`).
