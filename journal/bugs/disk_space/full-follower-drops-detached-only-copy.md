# A follower with a full disk dropped detached entries that were the only intact copy

- **Found by:** A model tester of pass 3, as a remainder of [an earlier fix](../corruption/refill-drops-detached-only-copy.md).
- **Symptom:** A two-copy record was lost if the leader found its own corrupt block only afterwards.
- **Cause:** To free their space, the follower dropped them as soon as it had a leader without reported damage.
- **Fix:** It drops them only once an offer without losses shows that the leader has compacted their records, and none has a key.
  The first fix lacked the last condition, so the latest record of a key was still lost (`full_follower_drops_compacted_only_copy`).
- **Test:** `full_follower_keeps_its_detached_entries_until_the_leader_has_compacted_them`, and the script of this name.
- **Cost:** A follower that needs exactly that space waits for a trim past those records. If they have keys, it needs
  other space, or a move.
