# The peer of a retired leader never got its tail

- **Found by:** Simulator seed 744917.
- **Symptom:** A forced recovery had retired a running leader. Its peer then waited for the holder without end.
- **Cause:** A holder ignores other replicas while it hears the leader's process (T3), and that process still ran.
- **Fix:** A leader seals its tail when it is retired.
- **Not fixed:** The request is sent once, to the current holder. If it is lost, or the register names an earlier holder, the retired replica's node must restart.
- **Test:** `holder_answers_the_peer_of_a_retired_leader`.
