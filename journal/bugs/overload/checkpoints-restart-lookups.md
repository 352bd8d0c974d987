# A lookup that outlasted the interval of checkpoints never ended

- **Found by:** a model tester of pass 2. It is also in 0.3.0.
- **Symptom:** An append with 1,000 `add`s on a slow disk always failed. Its lookups went on after it had expired, took all
  lookup threads, and other groups got `OVERLOADED`.
- **Cause:** Any checkpoint of the group discarded the results for all keys of a running lookup.
- **Fix:** A running lookup keeps the key runs of the checkpoints since its start, and reads again only the keys that their
  filters may have. A lookup whose call has expired still runs to its end.
- **Tests:** `key_lookup_ends_although_each_of_its_disk_reads_outlasts_checkpoints`.
