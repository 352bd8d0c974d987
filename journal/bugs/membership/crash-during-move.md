# One crash during a planned move leaves groups unavailable, although two other nodes have all their writes

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A node is killed while `drain-node` moves the other replica of its groups. Four groups were unavailable 30 s later.
- **Cause:** The move's write named the leader alone, and the learner got the new pair only after the reply.
- **Fix:** Move epochs ([R11](../../../docs/internals/protocol.md#r11-replacing-a-replica)), from format version 4.
- **Cost:** A move also waits for one flush of each follower. If the store fails together with the leader or the learner in that window,
  the group waits for one of them. If the store's data is lost then and no member has rebooted, the group needs a forced recovery.
- **Test:** `move_survives_the_failure_of_its_leader`, the model's `move-failover` and `move_epochs.rs`, and the reproduction.

## Designs

| Design | Result |
|---|---|
| The fence names the leader and the learner | A leader that restarts or cancels the move pairs with its old peer without the witness, while the witness elects the learner. |
| The learner gets the new pair before the fence | Leader and learner elect each other without the witness, while the witness elects the old peer. |
| The same, and that epoch and its successors commit nothing until the register excludes the old peer | Pass 2 took it for safe. But the old peer can win at the witness and pair with the leader before its fence lands, and the witness then elects the learner. |
| The first design, and only the witness elects a replica during the move (chosen) | The register decides which pair holds, and the vote's write voids the move's. |

The scenario `move-duel` found one mistake of the first version: a learner that won just after the move omitted R7's write.
