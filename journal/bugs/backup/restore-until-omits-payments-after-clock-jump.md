# A restore omitted the payments after a jump of all clocks

- **Found by** a model tester that tried other systems' bug reports, with `restore_until_omits_payments_after_clock_jump.py`.
- **Symptom.** After all clocks were 8 hours ahead for 4 s, `--until` gave 31 of 120 payments.
- **Cause.** Logical times never decrease, so the later payments had times 8 hours ahead.
- **Fix.** The copier notices a change that is over 1 s ahead of the leader's clock and its own, of its timestamp, or of a later confirmed time mark. It records the skipped times. `verify` omits them, and `--until` rejects them. The latest snapshot stays restorable.
- **Cost.** No restore to a time within the jump's length.
- **Test.** `times_that_a_clock_jump_has_skipped_cannot_be_selected`, `times_that_a_seal_has_skipped_between_two_runs_cannot_be_selected`.
