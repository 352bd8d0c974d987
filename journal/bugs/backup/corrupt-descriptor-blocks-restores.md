# A corrupt `backup.json` or `pruned.json` blocked every restore

- **Found by:** The model that fixed [the other corrupt files](one-corrupt-file-blocks-all-snapshots.md).
- **Cause:** Each existed once, and every command reads both.
- **Fix:** Each has a copy, which is written after it and before any deletion. `verify` names a corrupt one, and `run` or `prune` repairs it.
- **Test:** `corrupt_descriptor_and_prune_marker_are_replaced_by_their_copies`.
