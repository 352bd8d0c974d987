# Two forced recoveries gave different logs the same generation

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Node 1 had no witness contact while the group was recovered on node 0. After the loss of node 0 and the store, a
  recovery on node 1 used generation 2 again, and a stale condition passed.
- **Cause:** Generations were consecutive, and every record of one can be lost with the store.
- **Fix:** Since pass 1, the command sends the new generation to every node that answers. Since pass 2, a recovery in a rebuilt store
  takes the command's Unix time in milliseconds. That needs no new format, and is exact as a JSON number.
- **Rejected:** Random low bits below a counter order two recoveries with one counter by chance, so the lost one could stop the
  current one. Using the time in every recovery changes the numbers of all users, although the register suffices until the store is lost.
- **Tests:** `recoveries_from_the_same_state_get_ascending_generations_after_a_rebuild`,
  `isolated_node_that_answers_the_command_learns_the_new_generation`, and the script of this name.
- **Cost:** After any `rebuild-store`, new generations have 13 digits. Since pass 4, every recovery uses the time
  (`attested-node-repeats-generation.md`).
