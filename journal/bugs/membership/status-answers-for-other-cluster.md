# The status described whichever cluster answered first

- **Found by:** A model tester of pass 1.
- **Symptom:** With another cluster at a removed node's address, `--safe-to-stop` passed for a solo leader.
- **Cause:** The first metadata was trusted.
- **Fix:** The endpoints that this metadata does not list are asked too, beside the reports, and another cluster ID fails the
  command.
- **Tests:** `endpoint_of_another_cluster_is_refused`, and the script of this name.
