# A backup brought back a key whose tombstone corruption had destroyed

- **Found by:** the simulator, with `--backup --seed 700905`.
- **Symptom:** A restore succeeded without a warning, and had a timer that the cluster had deleted. The same applied to any key, and to a hold.
- **Cause:** The key index had dropped the row of the tombstone, so the salvage marked the deleted record itself. The read of a base omitted only records that a *later* lost record replaces.
  Once a trim had made the lost range obsolete, the base did not count as incomplete either.
- **Fix:** That read also omits a marked record.
- **The same mistake:** A key can be lost without a range, if no replica knows whether a tombstone has deleted it. A base with such a key now counts as incomplete.
  `only_keys_of_which_no_replica_knows_the_tombstone_fail_until_they_are_written` checks the flag in storage. No test runs a backup in that state.
- **Cost:** None.
- **Test:** `base_omits_a_record_whose_tombstone_is_lost_although_the_index_has_forgotten_it`.
