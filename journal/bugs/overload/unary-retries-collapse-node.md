# At twice its capacity, the documented retry loop took a node's successes to 0

- **Found by:** model-run tests of 0.3.0 and of 0.4.0.
- **Symptom:** Unary clients without a limit on their calls had no success while the load lasted.
- **Cause:** The node read every connection as fast as it could, so its CPU went into calls that it could not finish.
- **Fix:** Calls start in rounds, and a connection that waits for one is not read (`../unary-overload.md`).
- **Test:** The script, and the unit tests of `grpc/call_scheduler.rs`.
- **Cost:** In such an overload, some clients get timeouts and a closed connection instead of `OVERLOADED`.
