# A corrupt WAL record just before a failover lost the later records

- **Found by:** a model tester of pass 2.
- **Symptom:** A forced recovery kept 100 of 300 records.
- **Cause:** The fix of `wal_damage_discards_later_records` could not attach entries that start a new term.
- **Fix:** The WAL names the predecessor of an epoch start, from format version 4 on.
- **Test:** See `wal-damage-discards-later-records.md`.
