# A blocking call stopped every greenlet of a gevent worker

- **Cause:** The wait was in native code, which monkey patches do not reach.
- **Fix:** With a patched `socket`, calls use asyncio's completion queue, which one greenlet per thread reads. Arguments and replies can also be pickled.
- **Rejected:** A socket pair per call needs no check for patches, but two descriptors per waiting greenlet. The reader thread for all programs
  would add a hand-off of the interpreter's lock to each call.
- **Test:** `test_waiting_greenlet_blocks_no_other`, with 2,000 greenlets of gevent and of eventlet.
