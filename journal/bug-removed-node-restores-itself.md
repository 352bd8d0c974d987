# Open: after a rebuild from an outdated cache, a removed node can list itself again

- **Found by:** A model tester of pass 3, in the fix of `bug-rebuild-reverts-added-node.md`.
- **Symptom:** A node that was added and removed after the rebuild's source is listed again once it starts.
- **Cause:** A newer cache with an equal placement does not raise the version of the rebuild's source.
- **Fix:** Not tried. Write that version even if the placement is equal.
- **Test:** The script of this name, which is expected to fail.
