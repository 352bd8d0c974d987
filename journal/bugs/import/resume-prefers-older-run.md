# `--resume` continued an older run, and left wrong balances

- **Found by:** a model tester of pass 2.
- **Symptom:** After an interrupted pipe and a shorter rerun, the import exited with 0 and had skipped 40 lines.
- **Cause:** A fix of pass 1 preferred an interrupted run to any ended one. The opposite order had repeated lines.
- **Fix:** The two cases differ only in what the user intends. The command refuses, and names both progress files.
- **Test:** `resume_does_not_choose_between_an_interrupted_pipe_and_a_later_one_that_has_ended`, which replaces the test of the
  preference.
