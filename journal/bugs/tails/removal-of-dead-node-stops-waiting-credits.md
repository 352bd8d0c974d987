# The removal of a dead node stopped the credits of its groups

Found by a model tester of tails, as a regression of [presuming the peer lost](tail-protected-after-peer-removal.md). Trimmed groups delivered no credit until their moves had ended.

Cause: credits used the test of `tail_protected`.

Fix: the leader remembers the index of the presumed peer, and credits rely on a tail that continues it. If that disk and the survivor's are really lost, every credit of the group is reversed, however long the last ones have waited.

Cost: credits flow while replies do not say `tail_protected`. After a restart of the leader, or a change of the holder in a trimmed group, they wait as before.

Test: `credits_flow_while_a_dead_node_is_being_replaced`.
