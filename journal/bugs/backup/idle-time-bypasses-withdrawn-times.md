# A restore took a withdrawn time for an idle one

- **Found by:** A model tester of the fixes of backups and restores.
- **Symptom:** After a backward jump of all clocks and no later write, `restore --until` included a payment from 2 s after that time. No release had the bug.
- **Cause:** The payment got a logical time just above the last seal. Only the time of the resolved snapshot was compared with the skipped times.
- **Fix:** An idle time is refused if it is skipped, and the idle time that `verify` reports ends before the first skipped one. `prune` still accepts it, because it keeps the last snapshot.
- **Cost:** None.
- **Tests:** `idle_time_during_a_backward_clock_jump_cannot_be_selected`, and the reproduction.
