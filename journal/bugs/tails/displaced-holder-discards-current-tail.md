# A displaced holder took its current tail for an old one

Found by a model tester of tails and elections. A rack had run on old copies by mistake. Back on its right disks, the survivor needed a forced recovery.

Cause: the holder ignored the verdict on its disk (R17), so `Displaced` made every tail old, and an old tail supports no survivor.

Fix: the tails on a displaced disk become unverified, as after a power loss. The old copy was another process, so it cannot have appended to them.
It can have started later tails, so a missing tail stays old. Cost: none. Such a tail elects no peer, as before.

Test: `displaced_holder_supports_the_survivor_and_a_rolled_back_one_does_not`. The model gives a holder either verdict. Script: `displaced_holder_discards_current_tail.py`.
