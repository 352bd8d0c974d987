# A raising signal handler made a Python subscription skip records

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** With SIGALRM as a timeout, 27 of 60 offsets were missing. A scan that an exception had interrupted ended as if it
  were complete.
- **Cause:** Signals were checked every 100 ms. A reply that arrived in between was returned, and the handler raised before the
  caller had stored it. An exception finishes a generator.
- **Fix:** The subscription keeps a reply until a last check for signals has passed. Scans are iterator classes that repeat the
  failed step, and a subscription repeats its final error. As with any Python call, a signal in the instructions between the
  return and the caller's assignment still discards the value.
- **Test:** `test_reply_that_arrives_while_a_signal_is_pending_is_delivered`,
  `test_failed_iterator_never_ends_as_if_it_were_complete` and `test_scan_continues_after_a_cancelled_wait` in
  `clients/python/tests`.
- **Remainder in 0.4.0:** A model tester hit that window with 6 of about 4,200 signals. We believed that the package cannot tell such a
  caller from one that skips a reply on purpose.
- **Fix in 0.5.0:** It can. The interpreter drops the value while the exception is set, and a skipped reply without one. `RecordList`
  returns an unread reply to its stream in the first case. Repeating every unread reply was rejected: `for _ in subscription` would never advance.
  Waiting and taking are now separate steps in Rust, which removed the three Python iterator classes with their locks.
  `test_signal_between_the_return_and_the_assignment_of_a_reply_loses_nothing` hits the window every time.
