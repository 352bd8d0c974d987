# An expired key had its older value after a lost range was restored

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A replica whose index was built while the range was lost returned the older value.
- **Cause:** Only a tombstone row of the losses hid that value, and those rows end with the last range. The restored expiring
  record was not indexed.
- **Fix:** A fill indexes each restored record that is not the latest of its key as a tombstone.
- **Tests:** `restored_record_that_has_expired_does_not_revive_the_older_value_of_its_key`, and the reproduction
  `fill_revives_older_value`.
