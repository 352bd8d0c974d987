# A resumed import took another writer's record for its own

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** It reported a line that it had never appended, and the key kept another value.
- **Cause:** After its producer's expiry it searched the log by content.
- **Fix:** The group says if the batch was never logged (`producer-end-markers.md`), and then no search runs. A search accepts
  only a whole append with equal attributes. An equal append of another writer can still be mistaken if a node of 0.3.0 has logged
  the expiry, or if the batch was logged as a refusal of `--min-copies 2` and that reply was lost.
- **Test:** `equal_append_of_another_writer_is_not_taken_for_the_lost_batch`.
