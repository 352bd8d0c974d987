# Open: with new addresses for all nodes and a lost store, no command helps

- **Found by:** A model tester of pass 1.
- **Symptom:** `rebuild-store` advises `add-node`, and `add-node` advises `rebuild-store`.
- **Cause:** A node at an unlisted address does not return its metadata, and `add-node` needs the stored one.
- **Fix:** None yet. `rebuild-store` could read the caches of inactive nodes and record their addresses, if every listed node is
  among the endpoints and no listed address answers.
- **Tests:** The script of this name, which is expected to fail.
