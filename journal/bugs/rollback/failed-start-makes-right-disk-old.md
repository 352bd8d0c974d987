# One failed start makes a survivor's right disk old after a wrong one has run

- **Found by:** a model tester of pass 1.
- **Symptom:** The next start has `disk_status=RolledBack`.
- **Cause:** `record_start` clears the diverged history at once, and the wrong disk's marker stays until the first flush.
- **Fix:** The write that replaces a diverged history also clears a marker that is ahead of the disk. Without a marker the disk
  is unverified, as it was at that start.
- **Tests:** `marker_of_an_old_copy_that_has_run_makes_no_start_of_the_current_disk_old`, and the reproduction of this name.
