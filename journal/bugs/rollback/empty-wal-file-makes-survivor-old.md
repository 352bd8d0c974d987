# An empty prepared WAL file made an intact disk old

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After a kill and a later power loss, a solo leader reported corruption, and its group stayed unavailable.
- **Cause:** A restart used a file whose creation was interrupted as it was, and prepared its successor. Recovery allows only
  the last file to be empty.
- **Fix:** An inherited file is created again if it is empty, and flushed otherwise.
- **Tests:** `wal_file_whose_creation_was_interrupted_is_completed_before_its_use`, and the reproduction
  `empty_wal_file_makes_survivor_old`.
