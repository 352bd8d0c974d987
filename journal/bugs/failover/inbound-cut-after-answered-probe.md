# On a slow rack link, a node that received nothing could still fence its peer

- **Found by:** a model-run test of 0.4.0.
- **Symptom:** With a round trip of 40 ms to the peer and a near witness, 4 of 10 inbound cuts stopped the group.
- **Cause:** Every ping on that link is overdue for a while, so the inbound connectivity check ran before the fault. Its answered probe then released the fence.
- **Fix:** The check starts only when a ping has been unanswered for twice the link's jitter. Every timeout is longer than that. Repeating the check was rejected,
  because a repeat just before the timeout delays a real failover. One such peer suffices: waiting for all would let a link with jitter delay the check beyond another link's fence.
- **Tests:** `leader_that_receives_nothing_does_not_fence_a_distant_peer`, and the reproduction.
- **Remainder:** An unusual delay of the peer that is directly followed by the inbound cut.
