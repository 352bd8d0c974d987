# A tail protected writes by the log of a removed peer

Found by a model tester of tails and elections. During `remove-node` of a dead peer, replies said `tail_protected`. The survivor's disk then failed, and no log was left that the tail continued.

Cause: only a node that returned on an empty disk lowered the leader's `peer_index`.

Fix: a solo leader also sets it to 0 when a failed peer drains or leaves the placement (`presume_peer_lost`). That corrects `exposed_bytes` and `two_copy_offset` too.
A rack cut is exempt until a learner is connected, since it says nothing about the peer's disk. Hiding only the flag would have left those numbers wrong.

Cost: as after a lost disk, a snapshot waits until the group's new replica has caught up, or until its holder has the whole log. [Credits do not](removal-of-dead-node-stops-waiting-credits.md).

Test: `tail_does_not_protect_by_the_log_of_a_failed_peer_that_is_being_replaced`. Script: `tail_protected_after_peer_removal.py`.
