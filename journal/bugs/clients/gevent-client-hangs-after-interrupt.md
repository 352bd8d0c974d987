# Under gevent, the Python client hung after an interrupt and leaked at timeouts

- **Found by:** A model tester of clients and consumers.
- **Symptom:** After a few SIGINT, every call of the thread waited without a timeout. Each `gevent.Timeout` around an iterator leaked 2 KB.
- **Cause:** A helper greenlet delivered all results, and nothing replaced it after an exception. It also kept each future until its result, which a cancelled wait never gets.
- **Fix:** There is no helper. One of the waiting greenlets reads the results of all, under a lease of 1.5 s, and every wait ends after 0.5 s. Native code stores a result before it wakes
  the greenlet. Catching exceptions in the helper was rejected: one can also arise in its handler, or in `Future.set_result` while that holds its lock.
- **Cost:** A waiting greenlet wakes twice per second. After an exception at the worst instruction, a result is up to 2 s late.
- **Test:** `test_exception_at_any_instruction_of_a_greenlet_leaves_no_call_waiting` and `test_timeouts_of_gevent_leak_no_object`.
