# While DNS was down, a node could not forward to a new leader

- **Found by:** a model tester of pass 3.
- **Symptom:** After a failover, its calls failed for 5 s with one silent name server, and throughout with two.
- **Cause:** Only the client had the fix of `name_server_down_fails_failover`.
- **Fix:** Nodes resolve each client address in advance too, with the same function, which repeats a failed lookup.
- **Test:** The script, and `failed_advance_lookup_is_repeated`.
