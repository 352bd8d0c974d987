# A forced recovery applied an append whose repeat was refused with `logged`

- **Found by:** a model tester of pass 2.
- **Symptom:** A request for two copies got `INSUFFICIENT_COPIES` without `logged`, and its repeat with `min_copies = 1` got it with `logged`. The recovery kept the former leader, which had the first attempt.
- **Cause:** Whether that refusal counted as final depended on the `min_copies` of the repeat, and not on that of the request which it had refused.
- **Fix:** It lacks `logged` for every repeat, while the peer may have an entry that the leader lacks.
- **Cost:** After an unknown attempt, such a repeat has an unknown outcome until the peer returns.
- **Tests:** `lack_of_copies_is_final_only_if_the_peer_can_have_no_other_attempt`, and the reproduction.
- **What remains:** A decline such as `OVERDRAFT` with `min_copies = 1` is a write on one copy, and `logged` holds for its generation, as a success does. The kept log cannot drop the first attempt:
  the same disk results if the peer had flushed and acknowledged it. Withholding `logged` from all declines on one copy would leave each retried decline without a result for the whole of a rack cut, against the
  promise that a repeat gets the first error after any failover. `min_copies = 2` selects that for a request. That option was not built.
