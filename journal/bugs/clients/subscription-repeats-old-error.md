# A Python subscription raised its first error for ever

- **Found by:** a model tester of pass 2.
- **Symptom:** `next` reported a range of `0..=0` while the log ended at 2.
- **Cause:** A fix of pass 1 cached the error, because the Rust stream ends after it.
- **Fix:** The package clears the stream's error, so the read is repeated.
- **Test:** `test_subscription_repeats_its_failed_read`.
