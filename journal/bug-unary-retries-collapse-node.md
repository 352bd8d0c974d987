# At twice its capacity, the documented retry loop takes a node's successes to 0

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Unary clients with the documented retry loop and no limit on calls in progress take a node's successes to about 0.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
