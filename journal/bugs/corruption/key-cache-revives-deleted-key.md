# The key cache brought a deleted key back

- **Found by:** A model tester of pass 1.
- **Symptom:** With a full cache and no fault, a deleted account had its old balance again, and a withdrawal from it committed.
- **Cause:** An eviction relied on overwriting the key of an entry, but a new entry could end one byte into it. A delete then
  did not find the entry and left its slot. A later update of the new entry restored that byte with a probability of 1 in 256.
- **Fix:** Removing or moving a key clears every slot with its tag, whether or not the entry matches. So no slot names an
  outdated entry. Zeroing the padding would only have lowered the probability.
- **Tests:** `update_of_an_overlapping_entry_revives_no_outdated_one`.
- **Cost:** About 1 in 4,000 such changes also evicts another key.
