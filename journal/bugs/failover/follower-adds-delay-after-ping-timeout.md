# A follower waited 40 ms more for a leader that had long been silent

- **Found by:** A model-run test of work that was never merged ([../refused-work.md](../../releases/refused-work.md)).
- **Symptom:** With a paused leader and an idle link, writes stalled for 208 to 216 ms in the simulator, above the documented 200 ms.
- **Cause:** The follower starts its ping only when the client asks it, 75 ms late, and then left the leader 40 ms to fence.
- **Fix:** For the read with which a client looks for a successor, those 140 ms count from the last frame. The ping must still time
  out. Other calls keep the delay, or the follower would beat a live leader in a cut.
- **Test:** `follower_adds_no_delay_to_its_ping_timeout_for_a_client_that_has_waited_for_the_leader`.
