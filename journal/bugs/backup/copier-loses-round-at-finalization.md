# A copier lost one round at `finalize-upgrade`

- **Found by:** A model tester of the upgrade. No release had the bug.
- **Symptom:** The round failed with a message that asked for release 0.6, which was running.
- **Cause:** The copier names format version 6 only if its cached metadata has it, because a node of 0.5.0 rejects the field.
- **Fix:** After such a refusal, it refreshes the metadata and repeats the read.
- **Cost:** None.
- **Test:** `first_read_after_the_finalization_of_an_upgrade_succeeds`.
