# A pair that restarted without the store deleted by a removed limit

- **Found by:** A lead of pass 1, reproduced in pass 2.
- **Symptom:** Both nodes were down during `cluster retention`, whose error says to start them. They resumed in a witness outage,
  and trimmed.
- **Cause:** A new process applied its cached limits at once.
- **Fix:** It logs no retention trim or key expiry before its first successful poll of the store.
- **Tests:** The script of this name. It sets `shard.trust_restart_marker`, without which the pair waits for the store.
- **Cost:** A node that restarts in a witness outage applies no retention until that ends.
