# The rack cut on MinIO settled later, and failed several times as many calls

- **Found by:** The measurement of [the record for each batch](../../protocol/record-per-batch.md) in pass 2.
- **Symptom:** With 4,000 groups, the cut settled in 13 s instead of 9 s.
- **Causes:** Each register's first write also created its [chain](minio-deleted-register-admits-stale-fence.md), which made three `PUT`s of two. And the window of register
  calls compared each latency with that of the previous round, which its own growth had raised. With the window at its maximum, batches timed out, followers
  campaigned, and node records shared the queue.
- **Fix:** `cluster init` and `finalize-upgrade` create the chains. Beyond its initial size, the window grows only while the latency stays near its lowest one.
- **Test:** `window_stops_growing_when_that_only_lengthens_the_queue_of_the_store`.

`scripts/run-with-store minio twinlog bench` ran `rack-cut.toml` with a cut of 17 s, on an idle 32-core machine. The builds within each table alternated.

| Build | Seconds until the p99 is below 200 ms | Failed calls, in thousands | Register calls given up |
|---|---|---|---|
| Chains created in the cut | 11, 13, 13 | 544, 710, 891 | 640, 430, 447 |
| Chains created before | 10, 9, 11 | 532, 342, 527 | 498, 271, 403 |
| Also a fixed window of 32 | 11, 10, 10 | 277, 335, 265 | 1, 8, 24 |
| Also two fewer `GET`s per write | 11, 9, 9 | 409, 285, 240 | 46, 9, 1 |
| That with a window of 16 | 11, 11, 10 | 380, 267, 277 | 0, 0, 1 |

A fixed window was rejected, because it would limit a store that scales, such as Amazon S3. The two `GET`s narrow a race, and gained nothing clear.

| Build | Seconds | Failed calls, in thousands | Register calls given up |
|---|---|---|---|
| `3e563aa`, before the regression | 9, 8, 10 | 371, 236, 393 | 145, 120, 432 |
| The fix | 10, 11, 9 | 392, 471, 303 | 85, 115, 75 |

These six runs had no violation. The first cut after `rebuild-store` still creates the chains.
