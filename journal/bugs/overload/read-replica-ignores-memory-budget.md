# Reads of a replica ignored the memory budget

- **Found by:** A model tester of storage.
- **Symptom:** 64 callers of `Admin.ReadReplica` took a node with a budget of 128 MiB to 311 to 363 MiB.
- **Cause:** An operator's calls pass no budget, so that they reach a node whose buffers are full. This one returns pages.
- **Fix:** It reserves 4.5 MiB of its address's buffer until its reply is written, and waits for that. With a first reservation of 6 MiB, the peak was 83 MiB.
- **Cost:** One address runs 11 at a time by default, and 3 with the smallest budget.
- **Tests:** `read_of_a_replica_waits_for_buffer_space`, and the script `read_replica_ignores_memory_budget`.
