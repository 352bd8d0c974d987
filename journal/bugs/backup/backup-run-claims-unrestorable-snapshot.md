# `backup run` reported a snapshot that lacked a file

- **Found by** a model tester that followed the manual as a user would, with `backup_run_claims_unrestorable_snapshot.py`.
- **Symptom.** `--once` succeeded and moved the cursor although an earlier file was deleted.
- **Cause.** The copier reads only the last file of each chain.
- **Fix.** `run` lists the chains at its start and every hour, and fails if the latest snapshot needs a missing file. Corrupt contents are still found only by `verify`.
- **Cost.** One listing per chain, with a request for each 1,000 files.
- **Test.** `backup_run_fails_while_its_latest_snapshot_lacks_a_file`.
