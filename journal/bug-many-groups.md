# With 100,000 groups, the status calls 96% of them unavailable while leadership returns after a restart

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** While leadership returns to a restarted node, the other node's event loop is saturated, and its groups count as
  unavailable.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
