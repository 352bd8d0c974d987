# Removed access lists used up the size limit

- **Found by:** A model tester of access lists and limits.
- **Symptom:** After 252 names of 255 bytes had been granted and reset, no grant succeeded.
- **Cause:** Each removed list kept an entry for ever, and counted. `withdraw-all` of a new name was not checked against the limit.
- **Fix:** Removed lists do not count, and only the last 256 keep an entry ([design](../../cluster/metadata-merge.md)). Every edit that grows the lists is checked.
- **Cost:** Entries are deleted only from format version 6.
- **Test:** `removed_lists_neither_block_grants_nor_accumulate_nor_return`, `names_without_grants_count_toward_the_size_limit`
