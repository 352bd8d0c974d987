# A trim by a leader of 0.5.0 costs the snapshots between two rounds (open)

- **Found by:** A model tester of the upgrade.
- **Symptom:** Beside a leader of 0.5.0, `backup run` of 0.6.0 offers no time since its previous round after a trim up to its cursor.
- **Cause:** 0.5.0 compacts the entries after the last trimmed record in spite of the cursor.
- **State:** Those entries are gone, and can include a cursor commit, a rejection or a recovery mark. So no fix can prove those snapshots. The upgrade steps change the backup's binary after the nodes.
- **Test:** `trim_by_old_leader_drops_snapshots_between_runs`, which is expected to fail.
