# The CAS service misses the restore of a process with its memory

- **Found by:** the model that worked on its parent in pass 2.
- **Fix:** Open. `bug-cas-service-serves-after-rollback.md` has the symptom and the cause.
- **Test:** The script, which is expected to fail.
