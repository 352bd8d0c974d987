# A cut that resets connections left leaders in both racks

- **Found by:** a model tester of failover.
- **Symptom:** Both racks kept leaders, and credits between them waited.
- **Cause:** A refused connection counted as the exit of a process, which skipped the takeover.
- **Fix:** A refusal can be part of a cut. A failed peer gets its own failover only once another peer in its rack has answered a ping. [The design](../../protocol/takeover-claim.md) has the options and the cost.
- **Tests:** `preferred_rack_takes_over_if_the_cut_resets_connections`, and the reproduction.
