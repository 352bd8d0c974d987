# With new addresses for all nodes and a lost store, no command helped

- **Found by:** A model tester of pass 1.
- **Symptom:** `rebuild-store` advised `add-node`, and `add-node` advised `rebuild-store`.
- **Cause:** A node at an unlisted address did not return its metadata, and `add-node` needs the stored one.
- **Fix:** If the store is empty and no node answers at a listed address, `rebuild-store` reads the caches of its endpoints and
  records their addresses.
- **Tests:** The script of this name.
