# A delayed attempt applied after its idempotency key had expired

- **Found by:** A model tester of 0.4.0. Nodes of 0.3.0 have it too.
- **Symptom:** A call reused a key 0.7 s before its expiry. Its second attempt got a mismatch or a logged decline. TCP delivered the first
  attempt after the expiry, and the leader applied it. The repeat of an applied payment could be charged again in the same way.
- **Cause:** An answer from a key did not prolong the key, and the client takes that answer as final for all attempts.
- **Fix:** From format version 5, a leader logs a renewal before it answers from a key that is older than half its window. The renewal
  copies the outcome, and is the key's newest row in the index. So every answer holds for half a window, 3.5 days by default.
- **Rejected:** Postponing the expiry in the leader's memory fails at a failover. Postponing the whole group's expiry lets one repeated key
  keep all others for ever. Renewing only for errors, or only within the first window, leaves the second charge.
- **Cost:** One small entry per key and half window, which a full disk refuses. A key that is repeated for ever never expires.
  No design with a finite memory covers an unbounded delay of a generated client's attempt.
- **Tests:** `key_expiry.rs` of the shard, and the script. The script found the expiry by repeating one probe key, which now renews that key.
  It uses each of 310 probe keys once instead, and still fails on 0.4.0.
