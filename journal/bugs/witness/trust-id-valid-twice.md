# A leftover `--trust-directory` attested a restored copy

- **Found by** a model-run test of 0.3.0.
- **Symptom.** With the flag left in place, a backup from before its use was trusted, and the CAS service undid a confirmed write.
- **Cause.** The ID depended only on the directory's contents.
- **Fix.** It also has a nonce from a file in `marker_dir`, which a reboot and the first use delete.
- **Test.** `two_rebooted_processes_serve_without_the_third_once_their_directories_are_attested` now restores such a backup.
- **Cost.** The flag needs a `marker_dir` that outlives the process, as the restart marker does.
