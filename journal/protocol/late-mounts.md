# A late mount, and a flag that is left in place

## Problem

Both were caveats in the runbook of 0.2.0. The tests in `tests/rollbacks/{mounts,starts}.rs` fail on that release.

- A node that started on its bare mount point was refilled like a new disk, could then commit alone, and exited when the disk
  was mounted. Its writes on one copy were then below the mount.
- `--old-disk` was ignored after its first start. A copy that was taken during that start and restored later was trusted, if it
  was too recent for the node's record to show it.

## The mount

| Option | Verdict |
|---|---|
| An empty directory joins only after an operator's confirmation | Safe, but every disk replacement gains a step, and automation that follows the 0.2.0 runbook stops. Not built. |
| An unconfirmed directory never commits alone | A rebuilt node could not take over, which nobody would notice until a failure. Not built. |
| Look for the mount in `/etc/fstab` | Misses mount units, containers and manual mounts. Not built. |
| Record the mount point in the store | `StateDirectory=` and container volumes make the directory a mount point with or without the disk. Not built. |
| Record the directory's path within its file system (chosen) | It is `/` on the disk and `/var/lib/twinlog` without it, under any bind mounts, and the same on a new disk. |

The check delays the shard's store requests instead of the start, so a pair still restarts without the store. A running node no
longer exits when its directory is mounted over: the exit was what hid the writes. Exiting only once every group is paired would
not do, because both nodes of a pair can be mounted over together.

A node has no record until its first start with this release, so that start is not checked.

## The flag

| Option | Verdict |
|---|---|
| Apply it at every start | A lone survivor's restart needs a forced recovery. That was 0.1.0. |
| Ignore it only if the restart marker matches | A machine that is reverted with its memory has a matching marker. Not built. |
| Refuse every second start with it (chosen) | The node stays down until the flag is removed, and nothing is lost. |
