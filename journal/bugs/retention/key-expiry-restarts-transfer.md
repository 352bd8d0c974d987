# The expiry of idempotency keys restarted a transfer every 16 s

- **Found by:** a model tester of pass 2. It is also in 0.3.0.
- **Symptom:** A rebuild started 7 times, and the group had one copy for 165 s.
- **Cause:** A transfer holds compaction, but not merges or moves out of sparse files. Those dropped expired idempotency keys
  too, which changes the ID of the compacted prefix.
- **Fix:** A merge or move of a held group copies its entries unchanged. One that was running when the hold began is repeated.
- **Test:** `expiry_of_idempotency_keys_restarts_no_state_sync`.
