# A restart of the only holder ended the protection of a large tail

- **Found by:** A model tester of storage.
- **Symptom:** With a tail at 57% of its budget, no write was protected and no credit was sent after the holder's restart, until the peer returned.
- **Cause:** The leader committed without a holder meanwhile, so the new tail could not adopt the retained one. A backfill stored everything a second time, until the holder trimmed the new tail.
- **Fix:** A leader without a holder remembers how far each former one has protected its log. It sends a returned holder the later entries as a prefill, and fences only then.
  A prefill adopts an earlier tail, and ignores the parts that this has. So a tail that moves back to a former holder takes no second copy either.
- **Rejected:** To let a backfill join two tails, which needs a new kind of link on the disk. To exceed the budget during a backfill, which also sends the whole tail again.
- **Cost:** The leader commits without a holder until the prefill ends. No format changes, and a holder of 0.5.0 gets the backfill as before.
- **What stays:** The second copy, if the leader has restarted too, or goes directly from a failed holder to a former one. Each takes a third fault.
- **Tests:** `restarted_holder_gets_only_the_entries_that_it_has_missed`, `prefill_of_a_returned_holder_continues_its_earlier_tail`, and the model's `tail-returned-holder`.
