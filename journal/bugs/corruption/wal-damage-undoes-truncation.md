# After WAL damage, a forced recovery lost records that a disk still had

- **Found by:** a model tester of pass 2, in 7 of 39 runs that damaged both WALs at random, and a model tester of pass 3 (the truncation).
- **Symptom:** The intact entries behind the damage stayed detached, although the peer had the missing ones or none was missing.
  `cluster recover` then only archived them, and could apply an entry that the group had truncated.
- **Cause:** The restoration assumed that the damage had destroyed only appends, in the middle of one generation's log.
  1. Detached entries took the generation of the log before them. An empty log has none, so they were dropped.
  2. If the damage covered a forced recovery, that generation was the previous one. The peer refused the request, and the
     replica, whose later hard states were lost too, stopped as superseded.
  3. A replica refused the epoch starts of earlier generations, with which every refilled log begins.
  4. A truncation in or behind the damage was not applied, so the log ended in entries that nothing continues.
- **Fix:** After a forced recovery, each WAL append names the generation of its predecessor. Detached entries have the latest
  generation among them, and a restart raises the hard state to it. A request names the *link*, the entry that a fragment
  continues, with its generation. Any log that has the link answers, or says that the requester's last entry does not precede it.
  The requester then removes that entry, as it does when its own log has the link. No applied entry is removed.
- **Option not taken:** A checkpoint after each change of generation needs no format, but leaves a window.
- **Tests:** `log_whose_first_entry_is_destroyed_is_restored`, `gap_before_or_around_a_forced_recovery_is_closed` and
  `truncation_that_the_damage_has_destroyed_is_repeated`, the reproductions `wal_damage_undoes_truncation` and
  `wal_damage_covers_forced_recovery`, and the model's `restore-entries` scenarios.
- **Cost:** At format version 4, a WAL kind, which adds 1 to 6 bytes to each append of a recovered group, and a field in the manifest and in a message.
- **Result:** The tester's driver reported such a loss in 6 of 30 runs before, and in 3 of 44 after. In one, the dump shows a gap of entries without
  records, at a place that was damaged on both disks (`unique-wal-damage-archives-later-records.md`), and a second looks alike. In the third,
  both disks had lost the WAL file with the record. Where the driver had seen a further copy is not traced. A staged snapshot is a guess.
- **Variant:** A peer of an earlier generation answered only from its log (a model tester's `superseded_peer_withholds_detached_entries`).
  A fragment that has the link now counts too: `detached_entries_of_an_earlier_generation_close_a_gap`.
- **Variant:** By a model tester's reading, a crash between the archiving of the replica and the next manifest dropped its detached entries.
  The replay now keeps them: `crash_between_a_quarantine_and_its_manifest_keeps_the_detached_entries`.
