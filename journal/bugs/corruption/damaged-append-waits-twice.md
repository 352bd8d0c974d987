# An append that needed damaged data waited twice for the repair

- **Found by:** a model tester of pass 2, in a fix of pass 1.
- **Symptom:** With a timeout of up to 4 s, each attempt got `UNAVAILABLE` instead of `DATA_DAMAGED`.
- **Cause:** After a failed lookup, a second one asks for the idempotency key alone. Each waited 2 s.
- **Fix:** The second does not wait if the first has failed for damage.
- **Test:** The reproduction of this name.
