# A sealed tail made a connected pair wait for the witness

Found by a model tester of failover. In a witness outage, a node received nothing for 8 s. Its groups then served nothing until the witness returned.

Cause: the holder seals the tail of a silent leader, a sealed tail could not be released, and a new epoch needs the witness.

Fix: the leader's process can have a sealed tail [released](../../protocol/release-of-sealed-tails.md), unless a process outside the pair has read it.

Tests: `tail_that_was_sealed_for_a_silent_leader_does_not_block_the_rejoin`, `tail_release.rs`, and the scenario `tail-outage`. Script: `sealed_tail_blocks_rejoin_without_witness.py`.
