# A slow witness left leaders in both racks

- **Found by:** a model tester that reproduced the project's known bugs.
- **Symptom:** With replies 150 ms late, 24 of 56 credits stayed pending for the whole cut.
- **Cause:** Followers campaigned only if the fences took under 50 ms, and each register decided its own race.
- **Fix:** One claim decides the cut. [The design](../../protocol/takeover-claim.md) has the options and the cost.
- **Tests:** `one_rack_takes_over_on_a_slow_witness_whatever_its_clock_shows`, and the reproduction.
