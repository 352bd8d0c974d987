# A leader with slow flushes cancelled every move

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** With flushes of 350 ms, a move restarted 105 times in 75 s.
- **Cause:** The leader's own flush used up the time that is meant for the witness.
- **Fix:** The timeout starts when that flush has finished.
- **Test:** The reproduction of this name.
