# A result of format version 1 hid another amount after a trim, or behind many records

- **Found by:** models in pass 2.
- **Symptom:** A request for 999 under the sequence of one for 100 got that one's success.
- **Cause:** Version 1 logs only the resulting balance. [The check](../clients/old-producer-result-hides-other-amount.md) passed a request if it could not read the key's previous balance.
- **Fix:** Such a repeat gets `RESULT_DISCARDED` with an unknown outcome, and a message with the offset of the append. A mismatch would say "not applied", after which a correct retry pays twice.
  The search now covers 64 pages instead of 4, since its end costs a correct retry its result. Without any bound, 200 of 200 retries behind a million records had timed out.
- **Cost:** A correct retry of such an append gets no balances. Only results that 0.1.0 has logged, or a later release before its first `finalize-upgrade`, are affected.
- **Tests:** `repeat_counts_as_the_same_request_only_if_its_amount_was_compared`, and the reproductions `trimmed_old_result_hides_other_amount` and `distant_old_result_hides_other_amount`.
