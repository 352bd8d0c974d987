# `verify` reported pruned files as missing

- **Found by** a model tester of the operator's tools, with `verify_reports_pruned_files_as_missing.py`.
- **Symptom.** A `prune` during a `verify` failed the check of an intact backup.
- **Cause.** `verify` read `pruned.json` only at its start.
- **Fix.** It reads that again after a failed file, and before it lists the snapshots. A restore still fails if its own files are pruned.
- **Cost.** None.
- **Test.** `verification_skips_the_files_of_a_concurrent_prune`.
