# After retention had freed two full disks, a follower still refused its snapshot

- **Found by:** The simulator: `retention_frees_two_disks_that_filled_in_turn`, in 3 of 400 seeds.
- **Symptom:** Neither disk is full, and one group stays on one copy for 30 s while the load goes on.
- **Cause:** Each refusal was right. The leader applied retention every 5 s, so the replica grew to several times its limit,
  and fit only directly after a compaction. Offers came every 4 s, and could miss that moment for many periods.
- **Fix:** A failed transfer makes the leader apply retention to that group at once. When the backlog has shrunk by a quarter,
  the next offer follows at once, and the backoff starts again.
- **Tests:** `follower_without_space_waits_for_neither_maintenance_nor_the_pause_between_offers`, and the ignored
  `retention_frees_two_disks_that_filled_in_turn_for_many_seeds`.
- **Cost:** More offers, and smaller trims, while transfers fail.

The time from the new retention until every group is paired:

| Code | Seeds | Mean | Maximum |
|---|---|---|---|
| Before | 300 | 13.2 s | 32.4 s |
| An offer after the backlog has shrunk | 300 | 8.4 s | 29.3 s |
| That, and the follower compacts all groups at once and shortens its reserve (not kept) | 600 | 8.3 s | 27.5 s |
| That offer, and a new backoff | 600 | 6.0 s | 37.0 s |
| Both, and retention after a failure | 600 | 3.1 s | 14.5 s |
