# Nodes of 0.5.0 rejected the probe of a client that only reads

- **Found by:** a model tester, before the release (`read_probe_is_rejected_by_old_nodes`).
- **Symptom:** `get` and `tail` stayed at an isolated leader while the new leader ran 0.5.0.
- **Cause:** The Rust client set `GetLeaderRequest.for_reads` from format version 5, and 0.5.0 rejects unknown fields.
- **Fix:** It sets the field from format version 6. By reading, each other new field of a request in `log.proto` waits for that version, has a fallback, or is set only by the caller. 0.5.0 ignores unknown fields of `admin.proto`.
- **Cost:** Until the upgrade is finalized, a reader's probe counts like a writer's in a rack cut, as in 0.5.0.
- **Test:** `probe_says_whether_only_reads_wait`. It had expected the field at version 5, and now checks both versions.
