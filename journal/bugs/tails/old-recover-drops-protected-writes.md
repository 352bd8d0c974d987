# `cluster recover` of 0.4.0 dropped protected writes

Found by a model tester of the operator's tools. That command knows no tails, and ran on a cluster at format version 5.

Cause: the node took an empty `retained_tails` for "no tails".

Fix: from format version 5, `RetireReplica` and `RecoverReplica` need the new field `has_checked_holders`. Cost: the command of 0.5.0, which omits silent holders, is refused too.

Test: `survivor_that_was_attested_to_be_gone_stops`. Script: `old_recover_drops_protected_writes.py`.
