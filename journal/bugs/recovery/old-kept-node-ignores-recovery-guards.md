# A kept node of 0.3.0 ignored the guards of a recovery

- **Found by:** The fixer of pass 1, by reading.
- **Symptom:** Such a node can restart a group empty against the plan, or recover it after the timeout.
- **Cause:** It drops the request's unknown fields, and observes no records.
- **Fix:** `recover` refuses to keep a node of an earlier release. The check of attested nodes also covers those that the metadata
  does not list.
- **Tests:** The script `recover_keeps_worse_log_of_0_3`.
- **Cost:** During an upgrade, the kept node must restart with the new release first.
