# The documented retry loop could follow a cycle of hints for ever

- **Found by:** a model tester of pass 2, by reading.
- **Symptom:** With a mock, two nodes that named each other kept the loop from its next endpoint.
- **Cause:** The loop followed the hint of a hinted node.
- **Fix:** It follows one hint per endpoint, in `docs/reference/api.md`, the Python example and the unary load. The copy in
  `examples/README.md` kept the bug until pass 4.
- **Test:** `test_cycle_of_hints_does_not_hide_the_next_endpoint`.
