# A checkpoint on a full disk kept its trimmed records

- **Found by:** A model-run seed campaign after 0.3.0.
- **Symptom:** No trim ended `DISK_FULL` in simulation seed 1016040 of a later, refused version.
- **Cause:** A checkpoint omitted trimmed records only if its estimate did not fit, not if its write failed, and never for a
  group with a lost range.
- **Fix:** On a full disk it always omits them, unless a segment is damaged.
- **Tests:** `checkpoint_of_a_trimmed_tombstone_during_a_full_pass_does_not_revive_its_key` requires the omission although the
  records would fit.
