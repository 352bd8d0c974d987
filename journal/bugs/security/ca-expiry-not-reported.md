# A second CA in the file hid the expiry of the first

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With a CA that expired in 2 days and a new one appended, the metric said 365 days and no process warned.
- **Cause:** The expiry was the latest of all CAs.
- **Fix:** It is the latest of the CAs that verify the own chain. Only without such a CA is it the latest of all.
- **Tests:** `reported_expiry_is_that_of_the_issuing_authority`, which failed before, and the script `ca_expiry_not_reported`.
