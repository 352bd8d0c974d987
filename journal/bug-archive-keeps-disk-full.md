# Open: an archived replica keeps its disk space

- **Found by:** A model tester of pass 2.
- **Symptom:** After a recovery that retired a full replica, its node was full again with a tenth of the data, and no status showed
  why.
- **Cause:** Every replica of an older generation is archived, and nothing deletes an archive.
- **Fix:** None. The runbook now prefers a trim to that recovery, and says how to free the space. Deleting a replica that seems to
  be a prefix of the kept log was rejected, because the kept node's disk may be old.
- **Tests:** The script of this name, which is expected to fail.
