# A wrong disk's restart marker made the right disk old

- **Found by** a model-run test of 0.3.0.
- **Symptom.** A lone survivor ran on a previous disk by mistake. Its right disk, which had a shorter WAL, then needed a forced recovery.
- **Cause.** A WAL that ended before the first start since the boot always counted as an earlier state of the marker's disk.
- **Fix.** When the node's record shows that another copy has run, the marker's file notes that. Such a WAL is then unverified, and the record decides.
  Doing so for every marker would lose the detection of old copies that needs no store.
- **Test.** `marker_of_a_superseded_disk_does_not_make_a_shorter_wal_old`.
