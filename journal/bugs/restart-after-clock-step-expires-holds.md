# A restart after a step of the clocks expired holds

- **Found by** a model tester of clocks, with `restart_after_clock_step_expires_holds.py`.
- **Symptom.** All clocks were corrected forward beside a dead node. After a restart of the idle survivor, a hold of 600 s expired at 25 s.
- **Cause.** A leader with an empty tail delayed even the mark of a step by an hour. The step was only in memory, and the saved time already included it.
- **Fix.** A confirmed step forward is logged at once.
- **Cost.** That mark is the first command of the tail, as the hourly one is.
- **Test.** `idle_survivor_logs_a_step_for_its_rebooted_peer`.
