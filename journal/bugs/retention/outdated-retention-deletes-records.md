# A leader deleted by a retention limit that the operator had removed

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With the leader cut off from the store and the operator, `cluster retention` turned a limit off and exited with 0.
  The leader then trimmed later records on both replicas, and a payment applied twice.
- **Cause:** The leader applied its cached policy although every frame of its peer had a newer metadata version. The command
  skipped silent nodes without a message.
- **Fix:** A node remembers the highest metadata version that a peer has reported, and logs no retention trim or key expiry while
  its own is lower. Unless a change only lowers limits, the command fails and names each placed node that has not confirmed it,
  also when it is repeated. Requiring a recent poll of the store was rejected, because disks would fill in every witness outage.
- **Tests:** `leader_applies_no_retention_limit_while_its_peer_has_newer_metadata`,
  `silent_nodes_fail_a_raised_limit_and_its_repetition_but_no_lowered_limit`, and the scripts `outdated_retention_deletes_records`
  and `retention_change_misses_leader`, and `isolated_solo_leader_trims_by_old_limit`.
  `only_a_stricter_limit_needs_yes_while_groups_do_not_answer` expected exit status 0 with
  every node dead, and now expects the error and the stored limit.
- **Cost:** A node that misses any edit just before a witness outage applies no retention until the outage ends. Since pass 3,
  no node does (`paused-pair-trims-by-old-limit.md`).
