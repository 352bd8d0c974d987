# A running copier of 0.5.0 can overwrite the head that should stop it (open)

- **Found by:** A model tester of the fixes of backups and restores.
- **Symptom:** If this release first runs on a backup during a round of 0.5.0, the old process continues until `finalize-upgrade` or the next run of this release.
  Its files have no manifest extension, so they drop the times that the new run has withdrawn.
- **Cause:** 0.5.0 reads the head at the start of a round, and replaces it unconditionally at the end.
- **Attempt:** None, because it was found shortly before the release. The upgrade steps say to stop the old process first.
- **Test:** The reproduction, which is marked as an expected failure.
