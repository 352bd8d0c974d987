# A learner whose disk was invalidated stayed unverified

Found by a random walk of the model, among 1.8 million with tails. No process test has shown it: a node stays inactive for long enough that the leader's next message repairs the state.

Cause: the invalidation changes the nonce of the verification, but a reply to the leader had the former one, and `Unavailable` overtook it. After its read of the register, the replica told only its peer, and a learner has none.

Fix: it also tells its last leader, which synchronizes again. Cost: one message.

Test: `learner_whose_disk_is_invalidated_before_its_reply_arrives_synchronizes_again`.
