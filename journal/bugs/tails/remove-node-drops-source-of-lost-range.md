# `remove-node` removed the holder with the only intact copy of a payment

- **Found by:** A model tester of the core.
- **Symptom:** After a pairing with a lost range and a change of the leader, the command printed `done` for the stopped holder.
- **Cause:** Only the memory of the former survivor named the holders of epochs that had two copies.
- **Fix:** A leader also reports [the holders of its lost ranges](silent-holder-makes-repairable-loss-final.md).
- **Cost:** Such a node can be removed only after its answer, or after `accept-loss`.
- **Test:** `holder_that_returns_after_the_pairing_restores_the_lost_records_before_it_deletes_its_tail`, and the script of this name.
