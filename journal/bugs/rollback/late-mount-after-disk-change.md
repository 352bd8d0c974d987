# The metadata kept a node's former mount until the next edit

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** A node whose data had moved to a mounted disk, and that then missed a rebuild, ran on the bare mount point.
- **Cause:** Only another edit recorded mounts.
- **Fix:** Once its directory has passed the mount check, a node replaces its former mount in the store's metadata. An edit by the
  controller was rejected, because it comes a round later, and the controller can be off.
- **Tests:** `node_replaces_its_former_mount_in_the_metadata`, and the script of this name.
