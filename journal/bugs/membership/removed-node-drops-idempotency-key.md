# Without TLS, a removed node of 0.1.0 forwarded a payment without its idempotency key

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After two finalized upgrades the removed node started again. A payment and its repeat through it applied twice.
- **Cause:** An old node was recognized only by its certificate.
- **Fix:** From format version 3 on, a `Batch` append with `no_forward`, neither a key nor a producer, and the exact user agent of
  0.1.0 and 0.2.0 is refused. An append with a producer is accepted, because it is identical to one of a Rust client of those
  releases. So without TLS such a node can still drop `headers` and `expires` there. At format version 2 with TLS, an append
  without `writer` and key from 0.2.0 is identical to one from 0.1.0 that has lost fields. It stays refused, and the message now
  names both causes.
- **Tests:** `call_of_a_removed_or_outdated_node_is_refused`, and the script `removed_node_drops_idempotency_key`.
- **Cost:** A generated client with tonic 0.14.11 that sends such appends must set a user agent.
