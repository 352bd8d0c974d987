# `/metrics` had one family twice

- **Found by:** A model tester that compared 0.5.0 with outside documentation.
- **Symptom:** `promtool check metrics` stopped at a second `HELP` line.
- **Cause:** A counter and a gauge were both named `twinlog_rejected_credits`.
- **Fix:** The counter, which no document, alert or dashboard used, is `twinlog_credit_rejections`.
- **Tests:** `each_metric_family_has_one_type`, and the reproduction.
