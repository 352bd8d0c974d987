# After `migrate`, `replace-node` and `finalize-upgrade` waited for each other

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The new node refused format version 1, and the finalization needed the lost node.
- **Cause:** Only the members' caches had version 2.
- **Fix:** Any edit writes version 2 once a member reports it. `migrate` has already ended the way back.
- **Tests:** The script of this name, which needs the binary of 0.1.0.
