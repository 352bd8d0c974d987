# One crash during a planned move leaves groups unavailable, although two other nodes have all their writes

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Kills one node while `drain-node` moves the other replica of its groups. The witness answers after 100 ms.
- **Cause:** In 0.3.0: by design of R11. `Moving` writes `Alone(leader)` like a fence
  (crates/twinlog-consensus/src/replica/subterm.rs:96 and :107-114), and the new pair reaches the learner only after the reply
  (replacement.rs:62-88).
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
