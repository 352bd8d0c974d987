# An open connection kept its role after its certificate was withdrawn or had expired

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** 70 s after the removal of its CA, or after its expiry, an `operator` certificate still appended and trimmed.
- **Cause:** A certificate was verified only in the handshake.
- **Fix:** Every TLS connection, accepted or dialed, keeps its remote chain. The thread that watches the files verifies it again
  when they change or a certificate of the chain expires. After a failure, a node's client listener sends `GOAWAY`, and one second
  later the stream fails. This is below all protocols, so it covers clients, peers, the witness, relays and metrics. Dialed
  connections count because a withdrawn node is the server of half of its peer links.
- **Tests:** `removal_of_an_authority_closes_only_its_connections_in_both_directions` and
  `expiry_of_a_certificate_closes_its_connections_in_both_directions`, which failed before, and the script
  `withdrawn_certificate_keeps_access`.
- **Cost:** A connection from before a renewal is replaced once, when its old certificate expires or its old CA is removed. For a
  peer link that is like a reset. Nodes whose certificates expire without a renewal now lose their open links too.
