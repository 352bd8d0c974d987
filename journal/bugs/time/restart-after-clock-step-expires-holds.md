# A restart after a step of the clocks expired holds

- **Found by** a model tester of clocks, with `restart_after_clock_step_expires_holds.py`.
- **Symptom.** All clocks were corrected forward beside a dead node. After a restart of the idle survivor, a hold of 600 s expired at 25 s.
- **Cause.** A leader with an empty tail delayed even the mark of a step by an hour. The step was only in memory, and the saved time already included it.
- **Fix.** A confirmed step forward is logged at once. The saved time also has the lag of the slowest clock that the node knows, for a restart before that mark.
- **Cost.** That mark is the first command of the tail, as the hourly one is. Until the next reboot, a restarted process that leads extends holds by up to that lag,
  or the time since the last entry. Release 0.5.0 ignores a saved time with a lag.
- **Tests.** `idle_survivor_logs_a_step_for_its_rebooted_peer`, `restart_of_both_processes_right_after_a_step_expires_no_hold`.
