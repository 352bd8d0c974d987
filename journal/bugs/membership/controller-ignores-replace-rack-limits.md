# The controller ignored the limits of `replace-rack`

- **Found by:** A model tester of the operator's tools, on 0.5.0.
- **Symptom:** With `--max-moves 1`, all 12 groups moved at once.
- **Cause:** The command stored its limits only for a `DrainNode`, and `ReplaceRack` drains without one.
- **Fix:** The edit that starts any drain has the limits of each leaving node. A repeated command also no longer removes one of its new nodes that is draining.
- **What remains:** `evacuate-rack` stores no limit, like the rebuild of any dead node.
- **Tests:** `replacement_of_a_rack_stores_the_limits_of_its_drains`, `repeated_replacement_of_a_rack_removes_no_new_node`, and the reproduction.
