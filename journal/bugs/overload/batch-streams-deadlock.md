# The Batch streams of one connection deadlocked

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** 32 streams with messages of 4 MB never ended, and their address stayed refused.
- **Cause:** Four streams that waited for the budget filled the connection's HTTP/2 window. The streams that held the budget could
  then never receive the rest of their messages.
- **Fix:** Only two streams of a connection may wait for more than 1 s. Others end with `OVERLOADED`, not applied, after the
  replies to the calls that were read. A started message must arrive within 60 s. Charging a message as it arrives would deadlock
  on incomplete messages, and a larger window would raise the memory per connection.
- **Tests:** `streams_that_wait_for_buffer_space_leave_the_connection_window_to_the_others`, which failed before, and the script
  `batch_streams_deadlock`.
- **Cost:** A client with more than two streams on one connection can lose a stream while its budget is full. The Rust client has
  one.
