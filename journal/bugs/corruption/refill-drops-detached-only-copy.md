# A refill dropped detached entries that were the only copy of a record

- **Found by:** A model tester of pass 3.
- **Symptom:** With a corrupt WAL record on the follower and a corrupt block in a later record on the leader, that record was lost.
- **Cause:** The follower answered requests for lost entries only from its log, and not from the entries behind its damage.
- **Fix:** It answers with the detached entries that have the requested epoch and generation. Those that still lie in a lost range
  after the refill are archived.
- **Test:** `detached_entries_repair_a_later_block_of_the_leader`.
