# Before `finalize-upgrade`, a returning holder deleted the last intact copy

Left open by the change to the [deletion of tails](../../protocol/deletion-of-tails.md), and shown by a model tester. The pair had lost a protected record to corruption while the holder was down.

Cause: the holder's query needs format version 6, so at version 5 it still deleted a retained tail when the register named a pair.

Fix: at version 5 it asks with a rejection of its earlier tail, which release 0.5 ignores. A leader of this release takes that as the query, repairs from the tail, and answers with the request for a deletion that version 5 has.

Cost: while the leader runs 0.5.0, a holder that has missed its request keeps the tail.

Test: `holder_that_returns_before_the_finalization_restores_the_lost_records_before_it_deletes_its_tail`. Script: `returning_holder_deletes_copy_before_finalization.py`.
