# A subscription after a scan never reported the second copy

- **Found by:** a model tester of pass 2.
- **Symptom:** The documented consumer held a payment back until the next append.
- **Cause:** A subscription watched `two_copy_offset` only for records that it had delivered.
- **Fix:** It starts from the `two_copy_offset` of the same client's last scan that ended at its offset. A first reply without
  records for every subscription would have broken programs for 0.3.0.
- **Test:** `subscription_that_continues_a_scan_reports_the_second_copy_of_its_records`.
