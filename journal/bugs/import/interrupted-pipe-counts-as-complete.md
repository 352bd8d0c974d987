# Ctrl-C on a pipeline could end an import with status 0

- **Found by:** a model tester of pass 2.
- **Symptom:** In 16 of 80 tries the progress was deleted, and `--resume` was refused.
- **Cause:** The end of the pipe arrived before Tokio had delivered the signal.
- **Fix:** The signal handler sets a flag, which is checked after the end of the input.
- **Test:** The script.
