# An idle leader never regained a holder

Found by a model tester of failover. After a pause of the only holder, an acknowledged transfer stayed pending until the next call on the payer's group.

Cause: a leader without a holder took one only for a waiting call.

Fix: it also takes one while its log has a command that a failed or full peer lacks. Cost: one fence for each such group when a holder returns.

Test: `idle_leader_regains_a_holder`. Script: `idle_leader_never_regains_holder.py`.
