# `recover` could retire a replica that had the kept one's lost records

- **Found by:** A model tester of pass 2, by reading. It was not repeated on real processes.
- **Symptom:** It takes a third node that has answered that it lacks a lost range, so that the kept replica is no longer `damaged`.
  The replica beyond a cut then counted as a source only if the range was between its start and end offsets.
- **Cause:** The latest records of keys outlive a trim, and a restarted replica's end offset omits the entries that it has not applied.
- **Fix:** A replica is a source unless it has answered the kept one, has lost the range too, or has applied its whole log and ends
  before the range. The status lists the nodes that have answered.
- **Test:** `replica_that_was_not_asked_is_a_source_unless_its_log_ends_before_the_lost_range`.
