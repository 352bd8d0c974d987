# The controller moved a group back and forth between two nearly full nodes

- **Found by:** A model-run simulation of 0.3.0.
- **Symptom:** A destination refused the data, the move was redirected, and the node then looked large enough again.
- **Cause:** No plan knew the refusals before it.
- **Fix:** A controller avoids such a destination for that group for `controller.dead_node_timeout`. Each of the four controllers,
  and a running command, can still try it once or again.
- **Tests:** `group_does_not_return_to_a_destination_that_has_refused_it`.
