# Every import was refused after a lost range with a producer's expiry

- **Found by:** a model tester of pass 2.
- **Symptom:** Each run failed with `DATA_DAMAGED`.
- **Cause:** The import has its own producer, and did not send `producer_start_index`.
- **Fix:** It replaces its producer as the client does, and keeps the index in its progress file.
- **Test:** `lost_expiry_without_a_key_index_refuses_the_late_retry_and_serves_new_producers`.
