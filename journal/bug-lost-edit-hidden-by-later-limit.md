# Open: an edit of another limit hides a lost edit

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** After a restore of the store and edits while all nodes were silent, they adopted a removed age limit, and deleted
  records.
- **Cause:** One `retention_version` covers three limits.
- **Fix:** Not tried. Keep a version for each limit.
- **Tests:** The script of this name, which is expected to fail.
