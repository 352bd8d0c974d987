# A CAS process without its database started as an empty one

- **Found by:** a model tester of 0.5.0.
- **Symptom:** It truncated its WAL files and logged no error. No write was lost.
- **Cause:** `open_tables` created the file without a look at the WAL.
- **Fix:** It exits if a WAL file exists without the database.
- **Cost:** None.
- **Tests:** `missing_tables_beside_a_wal_are_rejected`, and the reproduction.
