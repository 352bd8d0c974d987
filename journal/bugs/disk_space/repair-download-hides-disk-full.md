# A repair hid that a snapshot does not fit

- **Found by:** A model-run seed campaign after 0.3.0.
- **Symptom:** The status did not say `disk full`, and the group stayed on one copy.
- **Cause:** Any download cleared the report.
- **Fix:** Only the download of a snapshot does.
- **Tests:** `download_of_a_repair_does_not_hide_a_shortage`.
