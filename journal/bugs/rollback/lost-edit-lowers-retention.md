# Later edits of a store that had lost one brought a lower retention limit back

- **Found by:** A lead of pass 1, reproduced in pass 2.
- **Symptom:** A node with the raised limit adopted a higher version that lacked that edit.
- **Cause:** Nothing distinguished such metadata from a deliberately lowered limit.
- **Fix:** At format version 4 the metadata names the version that last changed the limits. A node that sees it fall writes its
  higher limits to the store, as after a rebuild.
- **Tests:** `node_restores_a_limit_whose_edit_the_store_has_lost`.
- **Cost:** It protects only after `finalize-upgrade`.
