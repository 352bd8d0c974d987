# A repeat reported a second copy that the leader knew to be corrupt

- **Found by:** A model tester of 0.4.0.
- **Symptom:** With the follower's data files deleted and `two_copy_offset` at 0, a repeat with `min_copies = 2` got `copies = 2`.
  Declines and mismatches were released as final in the same state.
- **Cause:** Replies to writes compared only log indexes. Only reads subtracted the corruption.
- **Fix:** `ReplicationState` decides both. An existing entry has two copies only if it precedes the first corrupt offset of either replica,
  because a report does not say where the corruption ends. A decline has no offset, so its repeat has one copy during any corruption of records.
  A new entry has two, unless either WAL has a gap: after a crash a replica does not serve the entries behind one. A follower reports
  such a gap from format version 5.
- **Tried first:** The same rule for new entries. It refused `min_copies = 2` during every repair, although those writes were safe, and failed
  `node_without_its_data_files_is_no_copy_until_it_is_repaired`.
- **Cost:** A repeat with `min_copies = 2` of an intact record behind the corruption also waits for the repair.
- **Tests:** `copies.rs` of the shard, and the script.
