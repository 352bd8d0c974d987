# A restore omitted payments after a correction that the backup did not recognize

- **Found by** a model tester of the backup's fixes, with `restore_until_omits_payments_after_unnoticed_correction.py`.
- **Symptom.** All clocks jumped ahead, and were corrected in small steps or during downtime. `--until` a time in between lacked payments.
- **Cause.** Only steps that summed to within 1 s of zero counted as a correction.
- **Fix.** Any step back of over 1 s corrects the last step forward. And while a group's time differs from the copier's clock by the size of its last steps, two clocks contradict
  those steps, so no time can be selected. That also covers a jump that is never corrected.
- **Cost.** An unrelated step back excludes the time since the last step forward. A correction that downtime hides completely stays unknown if no copier ran during the jump:
  the log is then the same as after a correction of slow clocks and a shorter downtime.
- **Tests.** `times_before_a_correction_in_steps_or_during_downtime_cannot_be_selected`, `offset_of_the_copier_skips_times_only_after_a_step_of_its_size`.
