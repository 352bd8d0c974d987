# Open: a lost block, its index page and that page's filter make all older keys fail

- **Found by:** The model that fixed the case with an intact filter in pass 2.
- **Symptom:** No replica has a block, and a bad sector takes a whole small key run. Each key that was not written since gets `DATA_DAMAGED`.
- **No fix if the run covers the block:** In one execution the lost record has key a, and in the other key b. Only the block, the page
  and the filter differed, so the remaining bytes are the same. Answering either key from its older record would be wrong in one of them.
- **Not fixed for another run:** Deriving a run's entries from its neighbors was rejected by reading. A fill appends a run with old rows,
  so the order of the runs does not bound their entries, and a stale value could be returned. Storing each run's bounds was not built.
- **Test:** `bad_sector_in_a_small_run_costs_only_the_keys_of_that_run`, which is expected to fail.
