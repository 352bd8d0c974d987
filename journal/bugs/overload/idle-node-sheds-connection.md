# An idle node shed the connection of a client whose link stalled

- **Found by:** a model tester of pass 2.
- **Symptom:** Stalls of 200 ms and reads with a timeout of 50 ms blocked that client's payments for seconds.
- **Cause:** The fix of `unary_retries_collapse_node` took one late sample per second for an overload.
- **Fix:** Cancellations no longer count as evidence. A connection is unread only while it waits for the node's CPU.
- **Test:** The script of this name.
