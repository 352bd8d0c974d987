# A full leader with a stalled disk hides its successor

- **Found by:** a model tester of pass 4.
- **Symptom:** Every node answered `OVERLOADED` for a healthy group, with `max_pending_call_bytes` at 16 MiB.
- **Cause:** Only a group with a waiting call counted as stalled. A node that other groups had filled admitted no such call, and forwarding takes `OVERLOADED` as final.
- **Fix:** A flush that has lasted 1 s stalls every group of the node, so a full node answers `UNAVAILABLE`.
- **Test:** `full_deposed_leader_hides_successor`.
