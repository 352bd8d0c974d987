# `drain-node --max-moves 1` runs 8 moves at once

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Drains a node with --max-moves 1 --max-moves-per-node 1, and counts the moves in the metadata.
- **Cause:** In 0.3.0: the limits exist only in the command (crates/twinlog/src/commands/cluster/moves.rs:236-243). The controller
  sees the draining node and plans with its own: crates/twinlog-cluster/src/controller.rs:118-126.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
