# A rebuilt replica counted as fragmented under load

- **Found by:** A model-run seed campaign after 0.3.0.
- **Symptom:** A move waited 18 s for its leadership.
- **Cause:** The flag stayed while any merge was due, and checkpoints kept one due.
- **Fix:** The last merge of the transferred runs clears it.
- **Tests:** `key_index_ceases_to_be_fragmented_although_new_checkpoints_keep_a_merge_due`.
