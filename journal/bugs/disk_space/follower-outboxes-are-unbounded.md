# Only leaders bounded the memory of outboxes

- **Cause:** A node follows leaders on many nodes, and each of those could fill its own limit with the groups that they share.
- **Fix:** A node reports the share of its followers' outboxes with its heartbeats, and their leaders apply the same two thresholds to it.
- **Rejected:** Dividing a leader's limit by its peers. One busy group would get only that fraction.
- **Open:** A node that returns catches up with whatever its solo leaders have accepted meanwhile, within their own limits.
- **Test:** `outboxes_of_followers_stay_within_the_memory_of_their_node`.
