# An import into a cluster with more groups hid 15 of 16 balances

- **Cause:** An export did not record the hash ranges of its cluster.
- **Fix:** `export`, `scan` and `tail` write `group_count` into each line, which survives `split`, `grep` and `cat`, as a header line would not.
  An import rejects a keyed line with another count.
- **Older exports** lack the field. A key that maps to the destination group is right in any case. Any other may have been placed there on purpose,
  or by another count, so it needs `--source-group-count`. Estimating the count from the keys was rejected: a few keys, or a mix of hashed and
  placed ones, would pass wrongly.
- **Test:** `import_rejects_keys_from_a_cluster_with_other_hash_ranges`.
