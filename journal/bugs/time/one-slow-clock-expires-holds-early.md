# One slow clock expired holds early

- **Found by:** A model tester of the ledger.
- **Symptom:** A node that had booted with a slow clock led, and its holds had expired as soon as the time was confirmed or its peer took over.
- **Cause:** Deadlines came from an unconfirmed estimate, and later right clocks were compared with them.
- **Fix:** The group's time continues with the leader's monotonic clock, and its correction is a step that moves the deadlines. The note's idea, the latest plausible clock, would let one fast clock expire the holds that are already open. See [group-time.md](../../ledger/group-time.md).
- **Cost:** Format version 6. While that node leads, `deadline_ms` can be early although the hold lasts.
- **Tests:** `hold_of_a_leader_that_has_booted_with_a_slow_clock_lasts_for_its_timeout`.
