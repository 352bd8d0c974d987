# `recover` retired the only copy of a record if that replica had other damage

- **Found by:** A model tester of pass 2.
- **Symptom:** With one corrupt block on each replica and a rack cut, the command exited with 0, and a record with two copies was
  lost.
- **Cause:** A damaged replica did not count as a source of the kept one's repair.
- **Fix:** It counts.
- **Tests:** `damaged_peer_is_a_source_of_a_repair`, and the script of this name.
