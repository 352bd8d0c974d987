# A repeated `recover` skipped the repair

Found by a model tester that followed earlier leads. `cluster recover` was interrupted between its last recovery and the repair. The documented rerun said that no group needs a recovery, and left a trial balance of 100.

The command failed on an empty plan before its last step. It now runs the repair if its groups are recovered and any group is unchecked.

Cost: none.

Test: `recovery_fails_until_its_repair_succeeds_and_a_repeated_one_resumes_that`.
