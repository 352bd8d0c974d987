# A survivor gave up a block that its holder had

Found by a model tester of storage. One flipped bit on the survivor lost a protected payment, and the holder deleted its intact copy at the pairing.

Cause: a repair asked only replicas, and a holder deleted its tail on seeing a paired register.

Fix: holders answer the requests of a repair from their tails. Their refusals alone start no salvage, since an absent peer may have the block.
A retained tail is deleted [only with its leader's consent](../../protocol/deletion-of-tails.md), so a holder that returns after the pairing still restores the lost range.
Cost: two messages of format version 6, and a salvage waits two more rounds for each holder.

Test: `tail_repairs_a_corrupt_survivor`. Script: `salvage_ignores_intact_tail.py`.
