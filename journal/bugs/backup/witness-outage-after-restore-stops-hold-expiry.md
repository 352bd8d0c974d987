# No hold expired after a restore that ended in a witness outage

- **Found by:** A model tester of the fixes to restores. No release had the bug.
- **Symptom:** The restore exited with 0, and a new hold of 2 s was captured after 12 s.
- **Cause:** The time of a restored group [stands still](restore-waits-while-opened-holds-expire.md) until a write to the store clears `created_for_restore`.
- **Fix:** The command waits for that for up to `--timeout`, and otherwise fails and says to keep the applications stopped.
- **Cost:** A restore needs the witness to end. The groups already accept calls meanwhile, [except new holds](new-hold-outlasts-timeout-at-end-of-restore.md).
- **Test:** `restore_fails_until_the_store_has_recorded_its_end`.
