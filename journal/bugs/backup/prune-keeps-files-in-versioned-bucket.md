# `prune` reported deleted files that a bucket with versioning kept

- **Found by:** A model tester that compared 0.5.0 with outside documentation.
- **Symptom:** `deleted 6 files`, while all six stayed stored and readable.
- **Cause:** A deletion without a version ID only adds a marker.
- **Fix:** `prune` looks for version IDs, and reports that the files stay until a lifecycle rule expires them. The manual, which forbade all such rules, asks for that one.
- **Rejected:** Deleting the versions. An operator turns on versioning so that a mistaken deletion can be undone, and the versions of the heads need the rule anyway.
- **Test:** The reproduction, as a smoke test. It now also fails if the control mentions versions.
