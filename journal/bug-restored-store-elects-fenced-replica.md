# A store that is restored from a backup without the fence elects the fenced replica

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A store that is restored from a backup without a fence elects the fenced replica, and two writes get one offset.
- **Cause:** In 0.3.0: the restored register admits node 1 (twinlog-consensus/src/replica/election.rs:280-285), and its own record
  matches the backup (node_record/verdict.rs:135).
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
