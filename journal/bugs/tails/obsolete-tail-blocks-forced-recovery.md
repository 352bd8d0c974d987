# An obsolete tail blocked a forced recovery

Found by a model tester of tails and elections. In a rack cut, each recovery that kept the survivor timed out.

Cause: the failed fence of the other rack had left a retained tail there. The kept replica waited for every retained tail, although its log had a later epoch.

Fix: it drops the tails of epochs before its last one. Their seal never appended an entry, so this changes only the wait. Cost: none.

Not changed: the command does not check before the retirements that the kept node reaches the other holders. Its timeout names the holder, and a repetition continues the recovery.

Test: `forced_recovery_does_not_wait_for_a_tail_of_an_earlier_epoch_than_its_log`. Script: `obsolete_tail_blocks_forced_recovery.py`.
