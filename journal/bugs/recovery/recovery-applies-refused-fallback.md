# A forced recovery applied an append whose repeat was refused with `logged`

- **Found by:** a model tester of pass 2.
- **Symptom:** A request for two copies got `INSUFFICIENT_COPIES` without `logged`, and its repeat with `min_copies = 1` got it with `logged`. The recovery kept the former leader, which had the first attempt.
- **Cause:** Whether that refusal counted as final depended on the `min_copies` of the repeat, and not on that of the request which it had refused.
- **Fix:** It lacks `logged` for every repeat, while the peer may have an entry that the leader lacks.
- **Cost:** After an unknown attempt, such a repeat has an unknown outcome until the peer returns.
- **Tests:** `lack_of_copies_is_final_only_if_the_peer_can_have_no_other_attempt`, and the reproduction.

## Declines

An `OVERDRAFT` with `min_copies = 1` had `logged` on one copy, and a forced recovery from the former leader applied the first attempt. The kept log cannot drop that attempt:
the same disk results if the peer had flushed and acknowledged it.

| Option | Assessment |
|---|---|
| The decline waits for the peer | No answer for the whole of a rack cut. |
| It only lacks `logged` | A caller cannot tell it from a refusal that binds nothing, and the three history checkers could no longer require the flag. |
| **It has `logged_on_one_copy` instead** | Chosen. Old programs see a decline without `logged`, which is safe. |

The flag is withheld only from a leader that has not been paired in its term, and only until `LogSafety` shows the entry in the other rack. So the leader that stays in a cut, and a group with a tail in the other rack, lose nothing.

- **Cost:** A call that was retried through a takeover and is then declined has an unknown outcome in the clients. `twinlog bench` counts it as a decline, because it counts a success on one copy as a success.
- **Tests:** `decline_is_final_only_if_the_peer_can_have_no_other_attempt`, and `recovery_applies_payment_declined_on_one_copy.py`, which fails on 0.6.0.
- **What remains:** A mismatch with `min_copies = 1` has no flag to withhold. It needs two requests under one key.
