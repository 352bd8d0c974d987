# The first lookup in a group had to index every record of its large entries

- **Found by:** reading, in pass 2. The stall was not measured on real processes.
- **Symptom:** A group without lookups indexes its keys late. With 1,024 records in each append, a whole memtable could wait, and the first
  lookup indexed it on the shard's thread.
- **Cause:** The bound counted 2,048 entries, whatever their size.
- **Fix:** 8,192 records are a bound too.
- **Test:** `few_large_entries_are_indexed_before_the_first_lookup`.
- **Cost:** Large appends are indexed even if no lookup follows before their checkpoint.
