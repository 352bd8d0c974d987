# While a lost range waits for a stopped node, later credits and expiries wait too (open)

- **Found by:** A model tester of [that wait](silent-holder-makes-repairable-loss-final.md), which has caused it.
- **Symptom:** After corruption on a survivor whose holder was down, one credit to a lost key stopped its channel, and one lost timer the expiries of its queue.
- **Cause:** A channel has one position, and a queue of timers one head.
- **State:** It takes a failed peer, a corrupt block and a stopped holder. To pass an item needs a second position in the stored state, and the earlier bug rejected valid credits. The holder's return ends it, and so does `accept-loss`.
- **Options, compared on paper:** The destination could park the credit in a hold and apply it later, but the source would then show it as rejected, and a refund could precede that. New timers could avoid the blocked queue,
  which would not help the earlier ones. Neither was built.
- **Test:** The script of this name, which is expected to fail.
