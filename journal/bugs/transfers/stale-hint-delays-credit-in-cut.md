# A stale hint delayed a credit in a rack cut

- **Found by:** `credits_flow_during_a_rack_cut_and_survive_the_loss_of_a_lone_leader`, after a change of the timing.
- **Symptom:** A credit between two protected groups of one node stayed pending for a second.
- **Cause:** A late acknowledgement of the former leader moved the hint back to its node, which was in the other rack.
- **Fix:** An acknowledgement of an earlier term changes no hint.
- **Cost:** None.
- **Test:** The same.
