# Bugs in twinlog-cas-server

| Found by | Bug | Fix | Regression test |
|---|---|---|---|
| A review against openraft's source, then reproduced | A former leader that restarted on an old disk campaigned at once, although elections were disabled until it had caught up. A lagging process elected it, and an acknowledged write was lost. | `enable_leader_restore` is off, so every campaign depends on the same switch. | `former_leader_on_an_old_disk_does_not_undo_a_write` |
