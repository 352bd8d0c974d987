# An election in the CAS service stopped a lone survivor that restarted meanwhile

- **Found by:** a model tester of the [wait for a second node](restored-store-elects-fenced-replica.md).
- **Symptom:** A machine with a survivor and the leading CAS process crashed. The survivor then waited for an operator, and the status advised `recover`.
- **Cause:** The node knew only the service's term, which an election changes as a restore does.
- **Fix:** The service also lists the boot ID of each process, and the node keeps them in its attestation. It starts alone if two of them are unchanged. One of those two has every confirmed write, and the service
  admits no restarted process that would undo it. The status names the wait, and `recover` retires no replica during it.
- **Rejected:** The term in which each process has started. A follower that had restarted earlier in the same term would not count.
  The same rule for etcd, by the start times in its metrics. etcd lets a restored member vote, so two running members prove nothing.
- **Cost:** One write per node after each restart of a CAS process. An election no longer shows two processes that resume from memory images, or one that is [restored within 1 s](cas-service-accepts-memory-image.md).
- **Tests:** `node_restarts_alone_only_while_a_majority_of_the_store_has_kept_running`, `restart_of_any_one_process_keeps_a_majority_of_the_boot_ids`, `unavailable_group_names_the_cause_and_the_action`, and the reproduction.
