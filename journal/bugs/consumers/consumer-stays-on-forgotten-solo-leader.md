# A consumer stayed on a solo leader that had been replaced

- **Found by:** A model tester of failover.
- **Symptom:** No record and no error for 30 s, while the new leader acknowledged writes.
- **Cause:** `Fetch` needs no proof of leadership, and relied on the leader to notice its replacement. An idle solo leader never does.
- **Fix:** A watch ends after 400 ms at a leader that is cut off, and after 3 s without a page at any solo leader. The consumer's next status is linearizable.
  The note's idea, to watch the holder's link, would miss a forced recovery beside a leader that still reaches the witness.
- **Cost:** One `ListCursors` per consumer and idle solo group every 3 s. A record that arrives during that call waits for it, which takes one round to the witness.
- **Test:** `idle_watch_ends_only_at_a_solo_leader`.
