# Expiries of holds used up the space for trims

- **Found by:** A model tester that reviewed the design.
- **Symptom:** 200,000 due holds took a full disk to 0 bytes. A trim then freed nothing on one replica.
- **Cause:** Expiries and seals checked no free space, and no leader knew how little its follower had. The WAL then waited for
  space, with the trim behind it.
- **Fix:** Both pass the [admission rule](../../storage/space-admission.md), and each node reports when only a quarter of
  `min_free_disk_mb` is left.
- **Cost:** From then on, holds expire late, or on one copy if the other disk has space. Once only `reserve` is left, snapshots and
  backups wait too, or fence the full replica.
- **Tests:** `expiries_of_holds_leave_the_space_for_a_trim`, `last_space_of_both_disks_takes_a_bounded_number_of_seals`, and the
  reproduction `hold_expiries_use_space_for_trims`.
