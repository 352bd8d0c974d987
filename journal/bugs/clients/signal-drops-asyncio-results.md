# One KeyboardInterrupt left hundreds of asyncio calls without a result

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Up to 1,505 of 2,000 calls never ended.
- **Cause:** The completion queue took all results, and returned at the first exception.
- **Fix:** It completes every future, and raises the first exception afterwards. asyncio itself can lose the one callback that the
  handler interrupts.
- **Test:** `test_exception_at_one_future_loses_no_other_result` in `clients/python/tests`.
