# Cancelled forwarded reads blocked a node's other forwarded reads

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After about 50,000 cancelled reads with a `wait_ms` of 59 s, every read through that node got `OVERLOADED` for 46
  s.
- **Cause:** The leader does not learn of a cancellation, and charged each read to the forwarding node's one stream.
- **Fix:** A forwarded attempt waits for at most 1 s, and the forwarding node repeats it until the read's own wait ends. A
  cancellation message would not work with older leaders.
- **Tests:** `cancelled_forwarded_read_ends_at_the_leader`, which failed before, `forwarded_read_waits_for_its_whole_wait_ms`, and
  the script `cancelled_forwarded_reads`.
- **Cost:** One call and one proof of leadership per second for each forwarded waiting read, as for a subscription.
