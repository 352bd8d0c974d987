# Forked workers shared one producer ID

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Four Python workers each connected after a fork. 100 deposits were acknowledged, and 25 were applied.
- **Cause:** The client seeded its producer IDs from the thread-local generator, which a child of `fork` inherits. The group took
  one worker's append for a repeat of another's.
- **Fix:** Each client takes its seed of 256 bits from the operating system.
- **Test:** `test_equal_appends_of_forked_workers_all_apply` in `clients/python/tests`.
