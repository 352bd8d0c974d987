# The peer of a retired leader never got its tail

- **Found by:** Simulator seed 744917.
- **Symptom:** A forced recovery had retired a running leader. Its peer then waited for the holder without end.
- **Cause:** A holder ignores other replicas while it hears the leader's process (T3), and that process still ran.
- **First fix:** A leader sealed its tail at its retirement. That request could be lost, and missed an earlier holder.
- **Seed 9154:** The holder compared only the leader's replica ID. A later process of that node, whose restored replica was superseded, blocked the tail too.
- **Fix:** The holder compares the process, and passes each ignored request on to it. A process that no longer leads then seals the tail.
- **Tests:** `holder_that_hears_the_leader_answers_the_peer_only_after_a_retirement`, `holder_answers_the_peer_of_a_retired_leader`.
