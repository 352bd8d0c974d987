# A repeated `finalize-upgrade` hid the lost removal of a retention limit

- **Found by:** A model tester of pass 3, in a fix of that pass.
- **Symptom:** After a restore of the store from before the upgrade, 4 of 4 records were deleted.
- **Cause:** The command gave every limit a version above that of the lost edit.
- **Fix:** It is refused while a node has a higher limit than the store.
- **Tests:** `node_with_a_higher_limit_than_the_store_blocks_the_upgrade`, and the script of this name.
