# Correct retries of results of format version 1 stalled a node

- **Found by:** a model tester of pass 2.
- **Symptom:** 200 retries behind an append of 500 kB caused an outage of 30 s.
- **Cause:** The fix of `old_producer_result_hides_other_amount` read that append once for each of its records.
- **Fix:** A repeat takes at most five reads, each of up to 256 KiB or one append.
- **Test:** The script.
