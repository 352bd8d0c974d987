# Two nodes that do not reach their own client addresses keep leaders on a blocked port

- **Found by:** a model tester of pass 3.
- **Symptom:** 4 of 8 groups failed.
- **Cause:** The controller drops its host's failed report, so that host is no substitute.
- **Fix:** Open, and not tried.
- **Test:** The script, which is expected to fail.
