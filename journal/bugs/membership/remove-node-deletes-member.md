# `remove-node` deleted a group's only current replica

- **Found by:** A model tester of pass 2, from a lead of pass 1.
- **Symptom:** The command reversed a move that had just completed, the leader crashed, and the command exited with 0. After the
  erasure of that disk, the group needed a forced recovery.
- **Cause:** A drain and a removal looked only at the placement, which only a reporting leader corrects.
- **Fix:** A drain waits, and a removal is refused, while the node is in the latest pair that any replica reports.
- **Tests:** `unplaced_member_of_a_leaderless_group_is_neither_drained_nor_removed`, and the script of this name.
