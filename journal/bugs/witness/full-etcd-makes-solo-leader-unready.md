# With etcd at its quota, the readiness of a solo leader flapped

- **Found by:** A model tester of pass 3.
- **Symptom:** `/readyz` failed for seconds at a time, although the node served every read.
- **Cause:** Only a successful write reset the count of failed calls on the record, so each refused write looked like a series of unanswered calls.
- **Fix:** Readiness counts only the calls since the last answer. A longer timeout alone failed, because one slow probe had the same effect.
- **Test:** The script of this name.
