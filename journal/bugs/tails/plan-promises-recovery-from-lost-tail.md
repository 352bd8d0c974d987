# The status promised a recovery from a lost tail

Found by a model tester of the operator's tools. After the holder had lost its disk, the status and the dry run still said that no write would be lost.

Cause: both repeated the peer's cached check of the tail.

Fix: a complete tail counts only if its holder is active and still reports it as verified and readable (`confirm_tail_check`). Cost: a new field in the node's status.

Test: `recovery_without_a_loss_is_promised_only_while_the_holder_reports_the_tail`. Script: `plan_promises_recovery_from_lost_tail.py`.
