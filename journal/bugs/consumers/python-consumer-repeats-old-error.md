# A Python consumer repeated its first error without a call

- **Found by:** A model tester of clients and consumers.
- **Symptom:** After the documented remedy for a trim, the iterator still raised `OFFSET_OUT_OF_RANGE`.
- **Cause:** The Rust consumer keeps its error, and had no way to continue.
- **Fix:** `Consumer::clear_error` requests the status of all groups again, and the iterator calls it before each step. A group that has delivered a page keeps its position, so no gap arises.
- **Cost:** None.
- **Test:** `test_holding_cursor_stops_a_trim_and_a_trim_ends_a_consumer` and `restart_after_a_failed_read_repeats_that_read`.
