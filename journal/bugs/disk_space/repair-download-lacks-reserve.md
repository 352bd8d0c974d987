# A repair on a full disk requested no chunk

- **Found by:** A model-run seed campaign after 0.3.0.
- **Symptom:** No trim ended `DISK_FULL`.
- **Cause:** Damage stops compaction, and the download released no reserve.
- **Fix:** It releases the space of one segment.
- **Tests:** `download_of_a_repair_gets_the_reserve`.
