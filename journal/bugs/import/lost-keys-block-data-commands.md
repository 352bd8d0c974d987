# After a lost range with unknown keys, `tail`, `read` and imports failed

- **Found by:** A model tester of pass 1.
- **Symptom:** All three exited with `DATA_DAMAGED`, although they needed no lost key.
- **Cause:** They found the end of the log with a `Get` of an absent key, which then counts as lost.
- **Fix:** After that error they take the offsets from the first page of a scan with `allow_lost_keys`.
- **Tests:** The script `lost_keys_block_data_commands`.
