# A short jump of all clocks excluded the times since the previous backup run

- **Found by** a model tester of the backup's fixes, with `short_clock_jump_excludes_earlier_snapshots.py`.
- **Symptom.** `--until` rejected a time 10 s before a jump of 5 s, which release 0.5.0 restored.
- **Cause.** The skipped times started at the group's last earlier entry, which in an idle group is the seal of the previous run.
- **Fix.** They start at the [logged step](restore-until-omits-payments-during-clock-jump.md) of the clocks, or after a seal at the timestamp of the first change.
- **Cost.** None. The wider range remains for a jump of up to 2.5 s or before format 6, and if the first change after a seal has no timestamp, as with a trim.
- **Test.** `idle_times_before_a_lead_can_be_selected`.
