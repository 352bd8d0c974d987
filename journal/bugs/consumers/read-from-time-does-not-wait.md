# A `Read` from a time did not wait

- **Found by:** A model tester of clients and consumers.
- **Symptom:** It returned no record after 1 ms. A forwarding node repeated it 33,089 times in 5 s.
- **Cause:** A long poll ended if `from_offset` was not the end of the log, before `from_time` was resolved.
- **Fix:** A poll whose `from_time` resolves to the end of the log waits again, also after a record before that time. Its request stays unchanged, because a forced recovery can reuse offsets.
  A forwarding node repeats a read at most every 100 ms, for leaders of 0.5.0.
- **Cost:** None.
- **Test:** `read_from_a_time_waits_for_the_first_record_from_that_time`.
