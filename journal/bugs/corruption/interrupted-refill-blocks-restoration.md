# A replica that a leader had contacted never restored the entries after its WAL gap

- **Found by:** a model-run test of 0.4.0.
- **Symptom:** The leader failed during the resynchronization, and returned on a backup. `recover` kept 100 of 300 records, although each was intact on a running node.
- **Cause:** `can_restore_entries` required that the term has no known leader. A rolled-back replica does not campaign, so its term never ended.
- **Fix:** It only requires that no leader is confirmed. A suspected leader can return, so a restored truncation also lowers the matched index and requests a synchronization.
- **Tests:** `rolled_back_replica_restores_entries_only_after_its_leader_has_failed_or_reconnected`, and the reproduction. The model scenario
  `restore-entries-failed-leader` passes with 107 million states, and fails without the lowered index.
- **Remainder, by reading:** A replica whose shortened log names a former peer suspects only that peer. If the peer is healthy and the leader never returns, the restoration needs a restart.
