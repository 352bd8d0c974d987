# An upgraded node waited for an attestation from nodes of 0.5.0

- **Found by:** a model tester, before the release (`upgraded_node_waits_for_old_nodes_after_etcd_restart`).
- **Symptom:** With one upgraded node, a power loss of that node and etcd left its groups unavailable or on one copy.
- **Cause:** The [check of a restarted store](../rollback/restored-store-elects-fenced-replica.md) waited for an attestation, which 0.5.0 never writes.
- **Fix:** A node waits only from format version 6. It writes its attestations before that too, so the check applies right after the finalization.
  Skipping only the nodes without an attestation would fail after a step back to 0.5.0.
- **Cost:** A node that starts with metadata from before the finalization trusts a restored etcd as 0.5.0 does.
- **Test:** `node_needs_no_attestation_before_format_version_6`. The other tests of `store_check.rs` now use that version.
