# `recover` refused a group whose elected learner has lost its disk

- **Found by:** simulator seed 10008793 at `8aa1ea6f`.
- **Symptom:** The learner of a move is elected, commits alone, and loses its disk. `recover` says that the group needs no forced recovery, and it stays down.
- **Cause:** `can_elect_leader` assumes that the former pair can elect a leader.
- **Fix:** A replica that the register rejects reports the nodes that it names. A pair in which both do so cannot elect a leader.
  Those nodes count as possible holders, so a silent learner needs `--stopped-node` even after its move was withdrawn.
- **Tests:** `former_pair_is_recovered_after_the_loss_of_the_elected_learner`, and
  `silent_node_that_has_fenced_the_pair_needs_an_attestation_although_it_is_not_placed`.
