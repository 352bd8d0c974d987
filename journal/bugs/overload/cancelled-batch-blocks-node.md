# A cancelled Batch stream made a node refuse every call

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A client cancelled a stream that had a waiting read and pipelined appends. The idle node answered every call with
  `OVERLOADED` for 30 s.
- **Cause:** An ended session neither polled nor dropped its reader until its last call ended. The reader kept its position in the
  event loop's FIFO semaphore, and was assigned all units.
- **Fix:** The session drops the reader as soon as it stops reading. It also notices a reset while it has nothing to send, and
  then ends its reads.
- **Tests:** `cancelled_batch_stream_releases_its_permits_and_waiting_reads`, which failed before, and the script
  `cancelled_batch_blocks_node`.
