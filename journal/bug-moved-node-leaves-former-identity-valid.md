# A node with a new peer address does not revoke a restored former identity

- **Found by:** a model tester of pass 3.
- **Symptom:** After a rebuild and the restore of an earlier backup, a fenced node became a second solo leader.
- **Cause:** The fix of `mistyped_copy_revokes_original_store` takes a moved node for a copy of the site.
- **Fix:** Open, and not tried.
- **Test:** The script, which is expected to fail.
