# A recovered group could not get its second copy on another node

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** `replace-node`, `move-group` and the controller started no move, so the group stayed on one copy.
- **Cause:** The planner needed a member in each rack, and a recovered group has one member.
- **Fix:** Without a member in that rack, the placed node is the one that the group leaves.
- **Tests:** `dead_node_is_replaced_after_a_forced_recovery`, and the script of this name.
