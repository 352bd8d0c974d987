# An import ignored progress that 0.3.0 had kept in the temporary directory

- **Found by:** a model tester of pass 1.
- **Symptom:** A rerun after the upgrade gave 9,096 records instead of 5,000.
- **Cause:** A fix of pass 1 removed that directory from the search.
- **Fix:** A run first moves the matching progress files from there to the durable directory.
- **Test:** `run_that_release_0_3_has_kept_in_the_temporary_directory_is_continued`.
