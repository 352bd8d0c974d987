# With a slow store, a client stayed on an isolated former leader

- **Found by:** a model tester of pass 3.
- **Symptom:** With store calls of 2.2 s, every call failed although the new leader committed. Nodes of 0.3.0 passed.
- **Cause:** A solo leader now answers a probe only after a store call, and the probe had a fixed timeout of 2 s.
- **Fix:** That timeout is three times the silence so far, in the client and in a forwarding node. A client of 0.3.0 keeps the
  fixed one.
- **Test:** The script, for the client.
