# After a rebuild from an outdated cache, a removed node listed itself again

- **Found by:** A model tester of pass 3, in the fix of `rebuild-reverts-added-node.md`.
- **Symptom:** A node that was added and removed after the rebuild's source was listed again once it started.
- **Cause:** A newer cache with an equal placement did not raise the version of the rebuild's source.
- **Fix:** It does. The metadata keeps the highest version for each store identity, also of those that only the cache names.
- **Tests:** `edit_that_a_newer_cache_has_undone_is_not_restored`, and the script of this name.
- **Cost:** One write of the metadata for each newer version that returns after a rebuild.
