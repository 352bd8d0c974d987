# A forced recovery drops a new cursor without an error

- **Found by:** a model tester that followed earlier leads.
- **Symptom:** A consumer got processed records again, and another record at a lost one's offset, without `GENERATION_MISMATCH`.
- **Cause:** The surviving log lacked the cursor, and a missing cursor meant a new consumer.
- **Fix:** In a generation above 1, a missing cursor is `GENERATION_MISMATCH` until `cursor set` or a commit creates it. Requiring two copies for a first commit would stop new consumers in an outage, and covers neither two lost disks nor a restore.
- **Cost:** A new consumer of a recovered or restored group needs one `cursor set`. A client library of 0.5.0 lacks the check, unless it calls `Consume`.
- **Test:** `cursor_that_a_forced_recovery_has_lost_stops_its_consumer`, and the reproduction.
