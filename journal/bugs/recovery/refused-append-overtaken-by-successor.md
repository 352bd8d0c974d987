# A client's append applied after its later one

- **Found by:** the simulator in pass 2.
- **Symptom:** Seeds 308709 and 310541 broke the order of one client's appends.
- **Cause:** The fix of `recovery_applies_declined_payment` removed `logged` from a refusal that uses its sequence. From a
  superseded attempt it no longer ended the call, which an expiry then moved to a new producer.
- **Fix:** Such a call ends with its refusal when its producer is replaced.
- **Test:** `refused_append_is_not_applied_after_its_successor_under_a_new_producer`.
