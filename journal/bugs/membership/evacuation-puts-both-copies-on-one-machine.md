# An evacuation put both copies of a group on one machine

- **Found by:** a model tester of the operator's tools, on 0.5.0.
- **Symptom:** After `evacuate-rack`, 14 of 24 groups had both replicas on one machine, whose failure stopped them.
- **Cause:** The planner excluded only the staying node as a destination. Only the choice of holders knew machines.
- **Fix:** Every move excludes the machine of the staying replica, unless the rack has no other machine. `move-group` replaces the replica on the
  destination's machine, and the planner separates the replicas that 0.5.0 has put on one.
- **Cost:** While every other machine of the surviving rack is down, a group stays on one copy.
- **Tests:** three tests in `planner/racks/tests.rs`, such as `colocated_replicas_are_on_separate_machines_also_after_a_further_loss`, and the reproduction of this name.
