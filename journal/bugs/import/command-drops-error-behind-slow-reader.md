# A command dropped its error behind a slow reader

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** `tail ... 2>&1 | less` exited with 1 and no message.
- **Cause:** Every exit waited only 0.5 s for queued log lines.
- **Fix:** A failed command that is no server waits until its error is written.
- **Test:** The reproduction of this name.
