# A server reloaded a certificate without `serverAuth`

- **Found by:** A model tester of pass 2, by reading.
- **Symptom:** After such a renewal, no new connection to the process succeeded.
- **Cause:** A reload verified the certificate only as a client's.
- **Fix:** A process that listens also verifies it as a server's, and otherwise keeps the previous one.
- **Test:** `certificate_without_server_auth_is_loaded_only_by_a_process_that_does_not_listen`.
