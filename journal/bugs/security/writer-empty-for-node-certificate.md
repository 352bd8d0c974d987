# An append with a node's certificate has no writer

- **Found by:** a model tester of pass 4.
- **Symptom:** `twinlog append` with a node's certificate stored an empty `writer`.
- **Cause:** Every holder of that role counted as a forwarding node.
- **Fix:** twinlog's own clients are the writer with any certificate. A generated client with a node's certificate looks like a node of 0.2.0, and still names the writer itself.
- **Test:** `writer_empty_for_node_certificate`.
