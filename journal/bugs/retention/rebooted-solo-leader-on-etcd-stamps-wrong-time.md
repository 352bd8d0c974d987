# With etcd, a rebooted solo leader can stamp a wrong time

- **Found by:** the model that worked on [its parent](rebooted-solo-leader-stamps-wrong-time.md) in pass 2.
- **Symptom:** Timestamps were 3 days early or 1 hour late.
- **Cause:** etcd's gRPC replies have no time.
- **Fix:** After its first record call, a node reads the `Date` of the reply to `GET /version` on the same port. Behind a proxy that forwards only
  gRPC, it warns and stamps as before.
- **Cost:** One request per endpoint and start, which delays the start by 3 s at most. It is not repeated. The first
  version had 1 s, which `slow_etcd_at_start_stamps_wrong_time` exceeded.
- **Test:** `etcd_reports_its_time_with_and_without_tls`, on etcd 3.4.16 only, and the reproduction.
