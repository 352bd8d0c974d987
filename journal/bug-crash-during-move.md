# One crash during a planned move leaves groups unavailable, although two other nodes have all their writes

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Kills one node while `drain-node` moves the other replica of its groups. The witness answers after 100 ms.
- **Cause:** In 0.3.0: by design of R11. `Moving` writes `Alone(leader)` like a fence
  (crates/twinlog-consensus/src/replica/subterm.rs:96 and :107-114), and the new pair reaches the learner only after the reply
  (replacement.rs:62-88).
- **Fix:** Open. The groups resume with all their writes when the crashed node returns.
- **Test:** The reproduction of this name, which is expected to fail.

## Designs of pass 2, none built

| Design | Problem |
|---|---|
| The fence names the leader and the learner | A leader that restarts or cancels the move pairs with its old peer without the witness, while the witness elects the learner. |
| The learner gets the new pair before the fence | Leader and learner elect each other without the witness, while the witness elects the old peer. |
| The same, and that epoch and its successors commit nothing until the register excludes the old peer | It looks safe. It needs a flag in the epoch start that later terms inherit, and a cancellation that the learner acknowledges. Without that cancellation, a witness outage in the same window stops the group instead. |
