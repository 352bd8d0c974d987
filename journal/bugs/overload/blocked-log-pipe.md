# A log collector that stopped reading stopped every node

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** With full pipes, all groups failed, and the nodes ignored SIGTERM.
- **Cause:** The shard's thread wrote to standard error with a blocking call.
- **Fix:** A line is written directly only while `poll` reports capacity. Otherwise it waits for a thread in a queue of 4 MiB,
  beyond which lines are dropped and counted. An exit waits 0.5 s for the queue. Queueing every line was rejected, because a crash
  would lose the last ones. `poll` cannot tell that a regular file's disk has stalled.
- **Test:** `unread_pipe_blocks_no_write_and_later_delivers_a_bounded_backlog_in_order`, and the reproduction of this name.
