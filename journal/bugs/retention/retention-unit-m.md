# The guard against the unit `m` never ran on a cluster with data

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** `--retention-age 1m` asked for `--yes` without a word about minutes, and then deleted the history.
- **Cause:** The unit was checked only if nothing would be deleted, and never with `--yes` or `--dry-run`.
- **Fix:** The argument's parser refuses the unit, and the output says `min`.
- **Tests:** `unit_m_is_neither_accepted_nor_printed`, and the script of this name. `ambiguous_limit_is_refused` now expects a
  refusal of `84m --yes`.
- **Cost:** A script that passes `m` with `--yes` must write `min`.
