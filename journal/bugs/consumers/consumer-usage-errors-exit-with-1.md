# Usage errors of `tail` and `cursor set` exited with 1

- **Found by:** A model tester that followed the manual.
- **Symptom:** A script that retries on status 1 repeated an invalid command without end.
- **Cause:** The four checks returned a plain error.
- **Fix:** They return a usage error. A malformed backup URL, and invalid values of `tls issue`, still exit with 1.
- **Cost:** None.
- **Tests:** `invalid_combinations_of_consumer_arguments_exit_with_2`, and the reproduction `consumer_usage_errors_exit_with_1`.
