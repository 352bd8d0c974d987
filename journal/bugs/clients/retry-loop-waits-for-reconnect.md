# The documented retry loop kept failing after the nodes had returned

- **Found by:** a model tester of pass 3.
- **Symptom:** Payments failed for 14 s after an outage of 30 s, and for 33 s after one of 135 s.
- **Cause:** gRPC's reconnect backoff grows to 120 s, and the channel fails each call meanwhile.
- **Fix:** The loop and the Python example limit it to 1 s.
- **Test:** The script.
