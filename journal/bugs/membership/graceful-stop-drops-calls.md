# A graceful stop closed a Batch stream with a waiting read, without a status

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The stream was silent for 2 s and then closed, so about 96 unread payments had an unknown outcome.
- **Cause:** After the hand-over the read was a forwarded call, and those ignored the draining.
- **Fix:** A draining node ends a routed waiting read at once, and any other routed call after 1 s, a write with an unknown
  outcome. The stream then ends as not applied.
- **Tests:** `graceful_stop_answers_a_waiting_read_and_ends_its_stream_as_not_applied`, which failed before, and the script
  `graceful_stop_drops_calls`.
