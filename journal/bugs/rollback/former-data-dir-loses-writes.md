# A start on a former data directory elected the fenced peer

- **Found by** a model-run test of 0.3.0.
- **Symptom.** A lone survivor was started on the path from which its directory had been copied. The group paired without its acknowledged writes.
- **Cause.** That directory still matched its own restart marker, so it voted before the node had read its record. The peer used the vote although
  it had read its own fence.
- **Fix.** A node with a matching marker opens no peer link until it has read its record. No replica supports a winner whose log ends
  before the newest register that it has seen. Naming the marker after the storage ID would miss a second machine.
- **Test.** `old_disk_with_its_own_restart_marker_does_not_elect_the_fenced_peer` in the simulator, and
  `replica_that_has_read_its_fence_neither_uses_nor_grants_a_vote_for_an_earlier_log`.
- **Cost.** A restart takes about two store round trips longer.
- **Pass 2.** The wait ended after 3 s without the store, which left the bug in a witness outage. It now [has no timeout](reverted-solo-disk-wins-vote.md).
