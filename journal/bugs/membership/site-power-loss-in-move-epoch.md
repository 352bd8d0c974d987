# After a power loss of the site during a move, a rebuild does not resume the group

- **Found by:** a model tester of pass 3.
- **Symptom:** `rebuild-store --disks-are-current` left the group unavailable, with three intact replicas.
- **Cause:** The [fix of moves](crash-during-move.md) in the same pass reported no log in a move epoch, because the learner may have been elected.
- **Fix:** The log is reported. The command uses it if every node answers, and no replica is missing, old or in a later epoch.
- **Test:** `log_in_a_move_epoch_resumes_only_if_every_node_answers`, the model's `move-rebuild`, and the reproduction.
