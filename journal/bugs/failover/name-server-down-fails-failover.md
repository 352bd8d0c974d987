# With a silent name server, a client failed its payments in a failover

- **Found by:** a model tester of pass 2.
- **Symptom:** Calls to the new leader, and every data command, timed out after 5 s.
- **Cause:** The first lookup of a name, which then takes 5 s, counted toward the call's timeout.
- **Fix:** A client resolves every node's name in the background, and `connect` starts its timeout after the first lookup of an
  endpoint. A call in a new client's first seconds can still time out if its node is not among the first 8 endpoints.
- **Test:** The script.
