# A node with a full disk never attested a restarted etcd

- **Found by:** a model tester, before the release (`full_node_never_attests_restarted_etcd`).
- **Symptom:** In a cluster of two nodes with one full disk, the survivor served nothing after it had rebooted together with etcd.
- **Cause:** An [attestation](restored-store-elects-fenced-replica.md) needed a write of the node's record in the new term, and a full disk ends those writes.
- **Fix:** A node also attests if it reads, in the new term, the last record that its process has confirmed. That is the condition of the write.
  One write per term would fail on a disk that cannot save the stamp.
- **Cost:** One atomic store per iteration of the event loop. Like a node that was down, a full one cannot show the restore of a backup that has its last record.
- **Test:** `node_without_further_writes_attests_only_a_store_with_its_last_record`.
