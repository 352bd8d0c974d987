# Each handover extended holds after an earlier step

- **Found by:** A model tester of group time.
- **Symptom:** After one forward step of the clocks, each later change of the leader moved all deadlines by up to 5 s, and logged every open hold again.
- **Cause:** The node's lower bound on the time omits forward steps, so the successor had only its own measurement of the last mark's age. That started at the next maintenance, and the delay counted as a step.
- **Fix:** Each replica measures from the moment at which it appends the mark to its log.
- **Cost:** Each appended entry's header is parsed once more (not measured). After such a step, a replica that received the mark over 50 ms late, as in a catch-up, still logs that delay as a step.
- **Tests:** `failover_after_an_earlier_step_of_both_racks_extends_no_hold`.
