# `drain-node --max-moves 1` ran 8 moves at once

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After one round of the controller, 8 groups had a leaving node.
- **Cause:** The limits existed only in the command, and the controller planned the same drain with its own.
- **Fix:** At format version 4 the node's descriptor has the limits of its drain, and every planner applies them.
- **Tests:** `limit_of_a_drain_binds_other_planners_from_format_version_4_on`, and the script of this name.
- **Cost:** It holds only after `finalize-upgrade`.
