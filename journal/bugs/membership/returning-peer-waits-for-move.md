# A follower that returned during a move waited for the learner's whole copy

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** The group stayed on one copy for 116 s.
- **Cause:** A group runs one transfer at a time, and the peer's backlog also chose a transfer.
- **Fix:** While the learner's transfer runs, the peer catches up by entries, unless those are trimmed.
- **Test:** The reproduction of this name.
