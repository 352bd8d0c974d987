# After a rebuild from an outdated cache, a late mount lost writes

- **Found by:** a model tester of pass 3.
- **Symptom:** A node ran on the copy below its mount point, and `--disks-are-current` resumed that copy.
- **Cause:** Only the lost store and the unmounted disk knew the new mount.
- **Fix:** A node that finds its data on another mount than before writes `.twinlog-HASH.mount` into the parent of the mount point, before it uses the store. That directory is visible with and
  without the disk. A start on another mount is refused unless the store knows of the move, and so can judge the directory.
- **Cost:** One small file outside `data_dir`, only after a move. Moving the data back while the store is lost needs `--abandon-storage`.
- **Tests:** `copy_below_the_mount_point_is_refused_without_the_store`, and the reproduction.
- **What remains:** A node that may not write that directory only logs a warning. That is so under the shipped unit, whose `RequiresMountsFor` waits for the mount instead.
  `late_mount_without_move_record` is expected to fail. A refusal to start without that file would close it, and would stop each node under that unit whose data has moved. It was not built.

| Other place for the trace | Why not |
|---|---|
| The directory below the mount point | Only a process that may create mounts reaches it. |
| Beside the restart marker | A power loss deletes it. |
| `/var/tmp` | It is cleaned by age, and private to a unit or a container. |
| The peer, before the next commit on one copy | The peer is down. A survivor whose data is moved off a failing or full disk would serve nothing until it returns. |
