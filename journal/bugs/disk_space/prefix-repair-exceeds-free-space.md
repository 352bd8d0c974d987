# A small repair staged the whole compacted prefix

- **Found by:** A model-run seed campaign after 0.3.0.
- **Symptom:** It ran out of space, and waited for its timeout of 60 s.
- **Cause:** The choice of the method ignored the free space.
- **Fix:** Such a repair changes to the method that uses the key index.
- **Tests:** `repair_uses_the_key_index_if_the_compacted_prefix_does_not_fit_twice`.
