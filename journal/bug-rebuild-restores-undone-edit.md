# After `rebuild-store`, a returning node restores an edit that was undone

- **Found by:** a model tester of pass 3.
- **Symptom:** A removed node was listed again.
- **Cause:** That of `removed_node_restores_itself`: a newer cache with an equal placement does not raise the version of the
  rebuild's source.
- **Fix:** Open, and not tried.
- **Test:** The script, which is expected to fail.
