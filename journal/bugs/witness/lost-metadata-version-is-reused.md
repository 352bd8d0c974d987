# Nodes ignored an edit that reused a lost metadata version

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The store lost one edit. The next one had the same version, so the command showed a limit that no node had.
- **Cause:** The poll compared only versions, and accepted a lower or equal one.
- **Fix:** It also compares the checksum in the head, and reports a lower version or other contents as an unusable store.
  `rebuild-store` accepts that as a loss. Nothing is revoked for it, because a cache can return an old head.
- **Tests:** `store_that_has_lost_an_edit_is_reported`, `store_with_other_contents_under_the_cached_version_is_lost`, and the
  script of this name.
