# A read error of seconds made a forced recovery skip a tail

Found by a model tester that followed earlier leads. Reads of the holder's tail file failed for 8 s during `cluster recover`, which exited with 0 and without 5 protected payments.

Cause: `handle_holder_failure` skipped a listed tail after 3 s of I/O errors.

Fix: a listed tail is never skipped. The recovery times out, and its error names the tail. Cost: after a permanent read error, the operator must stop and attest the holder.

Test: `forced_recovery_waits_for_a_tail_with_read_errors`. Script: `short_read_error_discards_tail.py`.
