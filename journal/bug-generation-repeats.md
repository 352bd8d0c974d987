# Two forced recoveries gave different logs the same generation

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Node 1 had no witness contact while the group was recovered on node 0. After the loss of node 0 and the store, a
  recovery on node 1 used generation 2 again, and a stale condition passed.
- **Cause:** Nodes learned a generation only from the store, even one that had acknowledged its retirement.
- **Fix:** The command succeeds only once the metadata has the generation, and then sends that metadata to every node that
  answers. **The case remains if no surviving node answered the first recovery**, because their disks are then the same as without
  it. Closing that needs generations with random low bits, and so a new format version.
- **Tests:** `isolated_node_that_answers_the_command_learns_the_new_generation`, and the script of this name.
- **Cost:** Up to 1 s more for each run of `recover`.
