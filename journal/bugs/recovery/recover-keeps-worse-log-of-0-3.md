# Beside a node of 0.3.0, `--all-unavailable` kept the worse log

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** The last acknowledged payment was lost without a warning.
- **Cause:** Without a last epoch, only the committed records were compared, and a rebooted replica underreports them.
- **Fix:** The last epoch of an older node is taken from its log report, or from a subterm of its current term. If neither shows
  it, the longer log breaks a tie, which can still be a deposed leader's uncommitted tail; the plan then prints `last epoch
  unknown`.
- **Tests:** `better_log_is_found_in_the_status_of_an_earlier_release`, and the script of this name.
