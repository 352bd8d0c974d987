# One corrupt page of a small key run made every older key count as lost

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** One corrupt block with 20 keys and one corrupt index page made 20,000 intact keys fail.
- **Cause:** The salvage knew only the hash interval of the page, which is all hashes in a run of one page.
- **Fix:** From format version 4 it stores the Bloom filter of the page's partition with the interval, and only keys that pass
  both count as lost. The reproduction now loses 0 of the 20,000. If the filter is damaged too, the lost block may have held any
  key, so they all still fail.
- **Tests:** `damaged_page_of_a_small_run_costs_only_the_keys_of_that_run`, and the reproduction
  `one_index_page_loses_all_older_keys`.
- **Cost:** Up to 1 MiB of the manifest for each such salvage.
