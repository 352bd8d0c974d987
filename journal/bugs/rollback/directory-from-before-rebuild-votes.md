# A directory from before `rebuild-store` skipped the startup check

- **Found by:** a model tester of pass 2.
- **Symptom:** With a store 1.2 s away, it paired with its fenced peer, and an acknowledged write was lost.
- **Cause:** A reading under the former store identity ended the check, and the wait for the metadata timed out.
- **Fix:** That timeout counts only if the store has the cached identity.
- **Test:** The script of this name.
