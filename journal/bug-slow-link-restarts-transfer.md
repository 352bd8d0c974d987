# At 1 Mbit/s, transfers keep failing as silent

- **Found by:** a model tester of pass 1.
- **Symptom:** Four groups with 16 MB were not paired after 300 s, also with 0.3.0.
- **Cause:** Inferred: the timeout of 60 s counts per transfer, whose messages wait behind those of others.
- **Fix:** Open, not tried.
- **Test:** The reproduction of this name, which is expected to fail.
