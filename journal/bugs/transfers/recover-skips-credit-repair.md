# `recover` succeeded without its repair

Found by a model tester that reproduced the known bugs. While an unrelated group had no leader, `cluster recover` printed a warning and exited with 0, at a trial balance of 100.

The command treated an unavailable group as one that a later run would recover. It now fails, the alert stays on, and the same command resumes the repair. It only warns if no available group has had a transfer.

Cost: of several runs in a cluster with transfers, all but the last exit with 1 unless they have `--skip-repair`.

Test: `recovery_fails_until_its_repair_succeeds_and_a_repeated_one_resumes_that`.
