# A moving group stays with a leader whose client port is blocked

- **Found by:** a model tester of pass 3.
- **Symptom:** Its calls failed, and `move-leader` refused.
- **Cause:** The controller skips moving groups, and a move ends only on a report of its leader.
- **Fix:** Once the destination reports that it is a member, the controller makes it the preferred leader, and its report ends the
  move. The interval between two changes now applies to each group, so a group that becomes eligible later does not wait for 300 s.
  Ending the move on the follower's report was rejected, because only a leader knows whether both copies count.
- **Tests:** `moving_group_leaves_a_silent_leader_as_soon_as_its_destination_is_a_member`, and the script of this name.
