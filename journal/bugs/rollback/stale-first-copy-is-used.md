# A stale first copy of `manifest` or `node` was used beside a current second one

- **Found by:** reading, in pass 2.
- **Symptom:** If the disk lost the write of the first copy, and its blocks held an earlier file of that name, the node started from
  that file. A stale manifest made every replica old and named deleted files, so an only copy lost records.
- **Cause:** The second copy was read only if the first had a wrong checksum, and nothing ordered two intact copies.
- **Fix:** Both copies are read. From format version 4 each has a write number, and the higher one is used.
- **Test:** `stale_copy_in_the_manifest_or_the_node_file_is_ignored`.
- **Cost:** 8 bytes in each copy at format version 4. A start reads these files whole.
- **What remains:** Two stale copies are an old disk, which the restart marker and the node's record show.
  A copy from an earlier data directory has [its own entry](copy-from-earlier-directory-is-used.md).
