# Invalid arguments exited with 1

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** `append --minimum 0 VALUE` and similar commands did not exit with 2.
- **Cause:** Only the parser's own errors had that status.
- **Fix:** The checks of the data commands and of the endpoints return a `UsageError`.
- **Test:** The reproduction of this name.
