# The retention preview accepted a deposed leader's log

- **Found by:** A model tester of pass 1.
- **Symptom:** The command reached only the old leader, counted 0 records, and deleted 20 without `--yes`.
- **Cause:** Any replica with the leader's role counted.
- **Fix:** A group is unknown unless its leader can commit, and is solo or has a peer that answers too.
- **Tests:** `preview_of_a_leader_whose_silent_peer_may_have_taken_over_is_unknown`, and the script of this name.
