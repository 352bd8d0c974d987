# With a password, running nodes never detected a restored etcd

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After `etcdctl snapshot restore`, the running node reported no loss. Its fenced peer started later, won the old
  register and returned an old value.
- **Cause:** A simple token contains the Raft index of its login, and etcd holds each call until it has reached that index. A
  restore resets the index. The client replaced a token only after a rejection.
- **Fix:** If a health check is unanswered for 250 ms, the client sends the same read without a token. If etcd answers that and
  the first stays pending, the client logs in again. Logging in after any timeout was rejected: each login costs etcd a password
  hash, so a slow etcd would become slower.
- **Tests:** `etcd::running_client_replaces_a_token_whose_index_the_store_has_lost`, and the reproduction
  `etcd_token_hides_restore`.
- **Cost:** One more read for each slow health check of a client with a password.
