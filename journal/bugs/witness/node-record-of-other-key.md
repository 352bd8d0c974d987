# A node's record was valid under any key

- **Found by:** a model, by reading. It was a lead after pass 3, and was not shown on real processes.
- **Symptom:** After a misdirected write or reply, a node would compare its disk and the store with another node's counter.
- **Cause:** Only registers and directory records named their key.
- **Fix:** A node record names its key in its nonce too. Earlier releases ignore those bytes, and their records stay valid.
- **Test:** `record_of_another_node_counts_as_never_written`.
