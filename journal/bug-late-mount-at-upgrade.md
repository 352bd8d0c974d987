# The first start after 0.2.0 ran on a bare mount point

- **Found by** a model-run test of 0.3.0.
- **Symptom.** The node acknowledged a write below the mount, and afterwards refused its real disk.
- **Cause.** Release 0.2.0 writes no directory record, and the mount check passed without one.
- **Fix.** Without that record, an empty directory is refused if a register or the metadata names a previous disk of the node.
  A node that was added after `cluster init`, and is fenced in its first 16 groups, is named by neither and still passes.
- **Test.** `empty_directory_of_a_node_without_a_directory_record_needs_the_flag`.
- **Cost.** Replacing a disk at that same start needs `--abandon-storage`.
