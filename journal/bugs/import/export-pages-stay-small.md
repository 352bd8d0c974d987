# Latency kept `export`, `read` and `scan` at their smallest page

- **Found by:** A model tester of pass 3, in a fix of pass 2.
- **Symptom:** With 700 ms per call, 6 MB took 53 s.
- **Cause:** A page grew only while it took less than an eighth of the timeout, latency included.
- **Fix:** The target is that eighth plus the shortest duration of a page, and at most half of the timeout.
- **Test:** `pages_grow_despite_latency_and_take_at_most_half_of_the_timeout`.
