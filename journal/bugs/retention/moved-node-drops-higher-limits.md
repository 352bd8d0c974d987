# A node at a new address adopted the lower limits of a rebuilt store

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** The removed size limit returned, and deleted records.
- **Cause:** An inactive node may not write the store, so it adopted the metadata without restoring its limits.
- **Fix:** It keeps its own metadata until the new one lists its address, and restores the limits then.
- **Tests:** The script of this name.
