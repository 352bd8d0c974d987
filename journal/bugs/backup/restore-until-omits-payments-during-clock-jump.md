# A restore omitted the payments during a long jump of all clocks

- **Found by** a model tester of the backup's fixes, with `restore_until_omits_payments_during_clock_jump.py`.
- **Symptom.** All clocks were 5 s ahead for 11 s. `--until` a time in that period gave 21 of 50 payments.
- **Cause.** The copier noticed the lead only at the correction, and took every entry below the corrected time as accurate.
- **Fix.** The manifest keeps each group's last four large steps, from the time marks of format 6. A step that reverses them excludes the whole period, also one of slow clocks. A single step excludes nothing, because it can be a correction.
- **Cost.** No restore to a time in that period. Two unrelated steps of equal size exclude the time between them.
- **Small jumps.** A restart can log a step of up to 2.5 s, so such a step counts only if the copier's clock contradicts it (`times_of_a_small_clock_jump_that_the_copier_contradicts_cannot_be_selected`).
  If no copier runs meanwhile, the log equals that of a restart and of a later correction of a drift, whose times are all exact. To withdraw those would cost every snapshot between the two.
  `times_of_a_small_clock_jump_between_two_runs_cannot_be_selected` is expected to fail. A difference of up to 1 s is the tolerance of all logical times.
- **Test.** `times_between_a_clock_jump_and_its_correction_cannot_be_selected`, `only_reversed_clock_steps_skip_their_period`.
