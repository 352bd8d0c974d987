# With new peer addresses and a lost store, no command helped

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** `rebuild-store` and `add-node` each advised the other.
- **Cause:** A node that answered at its listed client address counted as not moved.
- **Fix:** It counts so only if both of its addresses are the listed ones.
- **Tests:** The script of this name.
