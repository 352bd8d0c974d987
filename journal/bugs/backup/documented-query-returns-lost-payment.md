# The documented query returns a payment that a forced recovery has lost

- **Found by:** a model tester that compared the manual with that of DuckDB.
- **Symptom:** With the documented `QUALIFY` clause, the statement of a key without a row in the new series had its lost payment.
- **Cause:** `WHERE` runs before window functions, so `max(series)` covered only the rows of the key.
- **Fix:** The documented view selects the current log itself, with a join that no filter of a query changes.
- **Cost:** A query also reads three columns of all files.
- **Test:** The reproduction, as a smoke test. It runs the view of the manual.
