# A subscription ended at a block that was repaired seconds later

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** The consumer got `DATA_DAMAGED`, and then the end of the iterator.
- **Cause:** One error code stood for both "not repaired yet" and "lost".
- **Fix:** The error has the field `repair_pending`, for which the subscription waits. Earlier nodes do not set it.
- **Test:** The reproduction of this name.
