# A restart forgot that a trim may use the last free space

- **Found by:** A model in pass 1, by reading.
- **Symptom:** A node without any free space kept large values of deleted and trimmed keys, until a further trim.
- **Cause:** Only a flag in memory allowed that compaction to take the reserve file. The manifest before it got
  no space even with the flag.
- **Fix:** The flag starts as set if a replica has been trimmed since its last full compaction, and it counts for the manifest too.
- **Test:** `restart_continues_the_trim_of_a_disk_without_free_space`.
