# The check of a backup timed out on a slow link

- **Found by:** A model tester that compared the code with outside documentation.
- **Symptom:** At 1.3 MB/s, `verify` reported that an intact backup fails its check.
- **Cause:** Each of 8 concurrent requests had to reach 500 kB/s.
- **Fix:** A read fails only after 20 s without a byte. Writes, whose progress is unknown, share the 500 kB/s
  (`concurrent_writes_share_the_minimum_rate`).
- **Cost:** Concurrent uploads that hang are repeated later.
- **Tests:** `read_fails_only_if_it_makes_no_progress`, and the reproduction `backup_times_out_on_limited_link`.
