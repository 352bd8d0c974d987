# A resumed import took another writer's record for its own

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** It reported a line that it had never appended, and the key kept another value.
- **Cause:** After its producer's expiry it searched the log by content.
- **Fix:** The group says if the batch was never logged (`../producer-end-markers.md`), and then no search runs. A search accepts
  only a whole append with equal attributes. Since pass 3, an expiry after a refusal has a third ID, the end marker of the complement of
  that sequence, and the import asks for it with a request that cannot be applied.
- **No fix for an expiry that a node of 0.3.0 has logged:** In one execution the batch was applied. In the other it was lost, and another
  writer appended the same records. That expiry has no marker, so the progress file and every reply are the same in both.
  The script `import_takes_record_after_old_expiry` is expected to fail.
- **Test:** `equal_append_of_another_writer_is_not_taken_for_the_lost_batch`, and `equal_append_of_another_writer_is_not_taken_for_a_refused_batch`.
