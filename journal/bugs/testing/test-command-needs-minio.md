# `cargo test` failed on a machine without MinIO

- **Found by:** a model tester, on 0.5.0.
- **Symptom:** `lost_ledger_is_restored_to_one_snapshot_and_restored_again` could not start `minio`.
- **Cause:** Only `.ci/run` installs MinIO, and it put that on the `PATH` of `cargo test` too, which hid the dependency.
- **Fix:** The test uses directories. `lost_ledger_is_restored_from_minio` runs the same steps in the stage of the external stores.
- **Test:** `.ci/run` runs `cargo test` with the `PATH` that it was started with.
