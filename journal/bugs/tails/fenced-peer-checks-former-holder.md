# A fenced peer checked the tail of a former holder

A peer that runs during a cut reads its register once. If the survivor then replaced a dead or wiped holder and was lost itself, the peer waited for the old holder.
There was no takeover, and `cluster recover` reported the tail as lost and asked for `--accept-data-loss`, although the new holder had a complete one.
The forced recovery did read the register, so it lost no write.

Polling would cost one read per group throughout a cut. Instead `recover` makes the kept replica read again, and so does a change of the node's links to the other rack.
A peer without any healthy link there still needed `recover`, until a [later fix](fenced-peer-misses-new-holder.md). The change adds only reads, and the model has no action for it.

Tests: `peer_takes_over_from_a_holder_that_was_chosen_after_its_refusal` and `recover_finds_a_holder_that_was_chosen_after_the_refusal_of_the_peer`.
