# A command for a copy of a cluster changed the original

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** `cluster retention` on a staging copy made the original's nodes trim their history.
- **Cause:** The copied metadata lists the original's addresses, and its identities are the same. Nodes adopted any newer version
  that was pushed.
- **Fix:** Before an edit, the command makes up to four listed nodes write to their store, and fails if it cannot see a write.
  That needs no `--endpoints`, and works against 0.2.0 and 0.3.0. Commands that change a cluster, `recover` and `rebuild-store`
  included, also refuse an endpoint of another cluster or a copy of a running node. A node compares a push with its own store, and
  refuses it if that store answers and differs. Adopting only from the store was rejected, because a node without it must still
  learn of a raised limit.
- **Tests:** `copy_of_the_store_is_refused_by_the_command_and_by_the_node`, `endpoint_of_another_cluster_is_refused`, and the
  script of this name. Two tests of the node pushed metadata that no store had, and now store it first.
- **Cost:** One small read of the store for each push, and up to 3 s at a node that cannot reach it. If the original's store is
  down and no endpoint names the copy, neither check can tell.
