# Older nodes could refuse an import's batch near 2 MiB

- **Found by:** A model tester of pass 2, by reading.
- **Symptom:** Two appends within the limit were combined into a batch above that of release 0.3.0. It was not run against that release.
- **Cause:** That release also counts the values that are balances.
- **Fix:** Appends are combined only up to 1 MiB. One append that exceeds the older limit still needs upgraded nodes.
- **Test:** `combined_appends_are_within_the_limit_of_older_nodes`.
