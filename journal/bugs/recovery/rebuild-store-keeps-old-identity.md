# `rebuild-store` left the restored identity valid

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A fenced node that had missed the rebuild won its restored register, and the group had two leaders.
- **Cause:** Only a node that detected the rollback deleted the old identity, and the rebuild made the nodes forget the records
  that show it.
- **Fix:** The command deletes the stored and the cached identity before it writes the new metadata. After that write, a second
  run would skip the step.
- **Tests:** `rebuild_revokes_the_restored_identity`, and the script of this name.
