# A rebooted solo leader stamps records early if etcd tells no time

- **Found by:** a model tester that reproduced the project's known bugs.
- **Symptom:** After three days of downtime, records had timestamps that were three days early, although every clock was right.
- **Cause:** Without the store's time, the node cannot tell a long downtime from a wrong clock, and continued from its last timestamp.
- **Fix:** In that state it refuses new appends with `UNAVAILABLE`, and names the setting. A check in `cluster init` would protect neither existing clusters nor a port that closes later.
- **Cost:** With such an etcd, the node takes no append until the other rack returns or `witness.etcd_http_urls` is set. Reads and repeats work. Credits for its groups and expiries of holds wait too, since their records would be as early.
- **Test:** `time_after_a_long_downtime_is_unknown_until_the_store_or_the_other_rack_tells_it`, `credit_and_expiry_wait_while_the_time_is_unknown`, and the reproduction.
