# `recover --all-unavailable` kept a replica that had left its group

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The command kept 1 record of a former replica, and retired the member that had 21.
- **Cause:** It selected every unavailable group of which the node had any replica.
- **Fix:** It skips, and names, each group of which a reachable node has a better log by last epoch and index. That also skips an
  empty learner, which used to fail the whole command. `--group` remains the operator's explicit choice, because the better log
  may be damaged, and its plan names the better node.
- **Tests:** `selection_skips_a_group_that_has_left_the_kept_node_unless_its_members_are_lost`, and the script of this name.
