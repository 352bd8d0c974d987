# Two damaged replicas repaired an empty gap for ever

- **Found by:** A model tester of pass 1.
- **Symptom:** With an old lost range, and corrupt blocks in the same two trimmed segments, neither replica salvaged, and intact
  values stayed unreadable.
- **Cause:** The only part that the peer could serve was a dropped entry between those segments. That empty replacement counted
  as a success.
- **Fix:** A replacement that overlaps no damaged segment counts as a refusal.
- **Tests:** `replicas_with_a_lost_range_repair_each_other_across_a_gap_between_damaged_segments`.
