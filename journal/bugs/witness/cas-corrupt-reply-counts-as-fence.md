# Without TLS, one flipped bit in a reply of the CAS service counted as a won fence

- **Found by:** A model tester of pass 1.
- **Symptom:** A proxy changed the kind of an outcome from found to written, and two leaders acknowledged the same offset.
- **Cause:** The client trusted the kind alone.
- **Fix:** A write counts only if the reply's version is the hash of the value that was sent. An absent key must come without a
  value and a version.
- **Tests:** `reply_with_a_corrupt_kind_is_an_unknown_outcome`.
- **Cost:** None.
