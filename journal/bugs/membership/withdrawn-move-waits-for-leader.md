# A group waited for a leader that failed while it withdrew a move

- **Found by:** a model tester, who attacked [the fix of moves](crash-during-move.md).
- **Symptom:** The move's write lands, its reply is 450 ms late, and the leader then stalls or crashes. The group waited for that node.
- **Cause:** The register excluded the old peer, and the withdrawal excluded the learner.
- **First fix:** The withdrawal is durable on the leader before it is sent. That left a crash during the learner's flush, which seemed to need a vote between the two followers.
- **Second fix:** No such vote is needed. A leader withdraws only a move under which it has committed nothing, so an old peer that has the withdrawal has every committed entry.
  A learner that was elected meanwhile commits only after a fence, which excludes that peer. So R5's usual test admits the peer, and the extra condition is deleted.
  The learner gets the withdrawal only after the old peer has flushed it, so one of them is always electable.
- **Cost:** A withdrawal takes three flushes in a row instead of two.
- **Tests:** `old_peer_takes_over_from_a_leader_that_crashes_just_after_its_withdrawal`, `learner_takes_over_until_the_old_peer_has_the_withdrawal`, the `move-` scenarios and the reproduction.
- **Remainder:** If the witness answers during those flushes, the leader completes the move by a fence. A crash between that fence and the new pair's register write stops the group,
  like one after any fence. Writing the old pair instead would keep a move from ever completing on a slow witness.
- **Model check:** 200,000 walks pass, and so do `replacement` and each `move-` scenario except two. `move-rebuild` and `move-withdrawal-old-disk` were stopped after 10 and 18 minutes
  on a busy machine, without a violation.
