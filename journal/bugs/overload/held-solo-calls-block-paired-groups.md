# The waiting calls of a solo group blocked a node's paired groups

- **Found by:** a model tester of pass 2.
- **Symptom:** In a witness outage, 64 MiB of waiting appends made paired groups refuse every call. 0.3.0 did the same.
- **Cause:** They could take all of `max_pending_call_bytes`.
- **Fix:** After 1 s without a confirmation, a solo leader refuses writes with `OVERLOADED` while half of that memory is in use.
- **Test:** The script of this name.
