# Pending credits kept both disks full

- **Found by:** A model tester of storage.
- **Symptom:** After 28 MB of credits had waited for a peer, both nodes refused appends with 100 kB stored and over 370 MiB free.
  No trim helped.
- **Cause:** The outbox is twice in the manifest, and the manifest counted four times. A full disk then rejected the deliveries
  that would empty the outbox, and a full follower got no second copy of the debits.
- **Fix:** The outboxes count twice, and borrow up to half of `min_free_disk_mb`. Beyond that, transfers get `OUTBOX_FULL` before
  the disk is full. Deliveries continue on two full disks, and a full disk drops settled credits from its manifest at once
  ([decision](../../storage/space-admission.md)).
- **Cost:** Outboxes and deliveries can leave only a quarter of `min_free_disk_mb` free. A follower that returns to over 32 MiB of
  outboxes still needs four times the excess.
- **Tests:** `outbox_does_not_make_the_smaller_disk_of_a_follower_full`, `outbox_rejects_transfers_before_it_makes_a_disk_full`,
  `credits_arrive_while_both_disks_of_their_destination_are_full`, and the reproduction `pending_credits_keep_disks_full`.
