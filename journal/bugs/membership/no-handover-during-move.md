# A full or damaged leader did not hand over during a move

- **Found by:** A model tester of pass 2, by reading. It was repeated in the simulator in pass 3.
- **Symptom:** Until the destination had its copy, appends got `DISK_FULL` and reads `DATA_DAMAGED`, although the peer could serve them.
- **Cause:** A leader never handed over to a peer that was leaving the group, because that one would hand back at once.
- **Fix:** A damaged leader hands over, since the move waits for its repair anyway. A full one does so only when it refuses an append.
  A leaving node with space keeps the leadership for `leader_return_delay` beside a full peer, so that the retry can fence that peer.
- **Tests:** `damaged_leader_hands_over_to_a_peer_that_is_leaving`, and `full_leader_hands_over_to_a_peer_that_is_leaving_only_for_an_append`.
- **Cost:** The move then waits until the full node has space or is replaced, as it does if the disk fills before the move.
