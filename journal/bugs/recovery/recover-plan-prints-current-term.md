# The recovery plan printed the current term, so the runbook's rule chose the worse log

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Both replicas showed term 3, and the deposed leader's uncommitted tail won. Five acknowledged payments were lost.
- **Cause:** The status had only the current term, which a fenced replica adopts from the register.
- **Fix:** The status has the epoch of the last entry. The plan prints and compares that. For a node of an earlier release it
  prints `unknown`, and compares the committed records.
- **Tests:** `later_epoch_is_better_than_a_longer_log_whatever_the_current_terms_are`, and the scripts
  `recover_plan_prints_current_term` and `recovery_plan_prints_current_term`.
- **Cost:** `term` in the JSON plan is now that of the last entry, and null for an older node.
