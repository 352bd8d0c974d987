# Open: a paused pair deletes by a removed limit before its next poll

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** With a slow witness, 10 of 64 records were deleted. The command had exited with 1, and named both nodes.
- **Cause:** Retention waits for a poll only after a start.
- **Fix:** Not tried. Wait for one after a long pause too.
- **Tests:** The script of this name, which is expected to fail.
