# Moving a CAS process onto an empty directory stopped the service

- **Found by:** A model tester of pass 2. No release had it.
- **Symptom:** From the first restart with the new `addresses`, no process served without `--trust-directory`.
- **Cause:** Changed addresses made a directory unverified, which [a new rule](cas-service-serves-after-rollback.md) refuses beside an empty one.
- **Fix:** That rule accepts a marker that names the last write, if another process takes part. Both reports are still needed.
- **Test:** `admission::process_moves_to_a_new_address_on_an_empty_directory`.
