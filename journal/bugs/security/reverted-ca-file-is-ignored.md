# The rollback of a CA file was ignored

- **Found by:** a model tester of pass 2.
- **Symptom:** A removed CA kept write access.
- **Cause:** A fix of pass 1 adopts a CA file beside an unusable certificate. The restored files then equalled those of the last
  complete load.
- **Fix:** Files are loaded again after any rejection.
- **Test:** `rollback_of_a_ca_file_that_was_adopted_alone_is_loaded`.
