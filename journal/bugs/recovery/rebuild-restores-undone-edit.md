# After `rebuild-store`, a returning node restored an edit that was undone

- **Found by:** a model tester of pass 3.
- **Symptom:** A removed node was listed again.
- **Cause, fix and cost:** Those of `removed-node-restores-itself.md`.
- **Tests:** `edit_that_a_newer_cache_has_undone_is_not_restored`, and the script of this name.
