# A deposed leader's `OVERLOADED` kept nodes from forwarding to its successor

- **Found by:** a model tester of pass 3.
- **Symptom:** With 16 MiB of waiting calls at an isolated node, a payment failed through every node for 16 s.
- **Cause:** The fix of `parked_calls_block_paired_groups` refused it with a code that a forwarding node takes for the leader's
  result.
- **Fix:** A call without `no_forward` gets `UNAVAILABLE` with a hint instead.
- **Test:** The script, `logged_calls_stop_forwarding`, and `full_old_leader_stops_forwarding` for the node's whole limit, as in 0.3.0.
