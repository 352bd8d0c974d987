# A CAS process never caught up if the snapshot needed more than 0.5 s

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** At 10 Mbit/s, a snapshot of 2 MiB was sent again and again.
- **Cause:** The health check queued behind the snapshot, so the connection was replaced, and closed 320 ms later.
- **Fix:** A replaced connection stays open for as long as its pending requests need at 1 Mbit/s, and while bytes of a reply
  arrive. The call's timeout grows in the same way, and the server counts bytes as activity. Counting sent bytes was rejected,
  because TCP and proxies buffer megabytes at once.
- **Tests:** `partial_failures::large_request_and_large_reply_pass_a_slow_link`, and the reproduction `cas_snapshot_slow_link`.
- **Cost:** A request on a dead connection fails 8 s later for each pending megabyte. The etcd backend is unchanged.
