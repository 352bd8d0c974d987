# The documented query omits trimmed history after a forced recovery

- **Found by:** a model tester that followed the manual as a user would.
- **Symptom:** For a balance of 124, the deltas were `[4]` with the documented clause, and `[100, 20, 3, 4]` without it.
- **Cause:** A new series starts after the compacted entries, and the clause dropped all older series.
- **Fix:** The documented view takes each series up to the first `log_index` of any later one.
- **Cost:** A query also reads three columns of all files.
- **Test:** The reproduction, as a smoke test. It now runs the view of the manual, since the clause is gone.
