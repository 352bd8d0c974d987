# A superseded paired leader with a full disk did not stop

- **Found by:** A lead of pass 1. It was read, and not reproduced on processes.
- **Symptom:** It would serve reads of the old generation.
- **Cause:** A node publishes metadata only once it is durable, and a paired leader reads no register.
- **Fix:** The generations of metadata that cannot be saved reach the shard by themselves.
- **Tests:** `paired_leader_stops_for_a_generation_that_its_node_cannot_save`, which covers the shard's part.
