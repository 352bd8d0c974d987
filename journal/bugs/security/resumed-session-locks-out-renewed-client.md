# A client with a TLS session cache was locked out after a timely renewal

- **Found by:** A model tester of pass 1, in a fix of that pass.
- **Symptom:** Once its old certificate had expired, its connection was closed, and every new one was refused.
- **Cause:** It resumed its session, whose ticket has the old chain. The node refused that only after the handshake, so no full
  handshake followed.
- **Fix:** The node declines a ticket that contains an expired certificate. Replacing the ticket key instead would fail one
  connection, and end the resumption of all other clients.
- **Tests:** The script `resumed_session_locks_out_renewed_client`.
