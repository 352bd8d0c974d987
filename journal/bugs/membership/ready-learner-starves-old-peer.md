# A ready learner kept a survivor from pairing with its old peer

Simulator seed 20011800 at `f3d1865f` left a moving group on one copy for ever. Its leader was in a tail epoch when the store was lost and rebuilt.

To replace its peer, such a leader must fence again (T7), which needs a register. `replace_peer` then only reads the register, and returns `Ok`. The shard took that
for a started subterm, and did not try the old peer. But only a pair creates the register in a new store (R13).

`pair_if_caught_up` now reports whether the epoch has changed. Test: `survivor_without_a_register_pairs_with_its_old_peer_although_the_learner_is_ready`.
