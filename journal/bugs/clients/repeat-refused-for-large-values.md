# The repeat of an applied append was refused once its keys held large values

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The repeat of 1,000 `add`s got a final `INVALID_ARGUMENT` after their keys had got values of over 32 MiB in all.
- **Cause:** One lookup read the idempotency key and the balances, and its error preceded the check for a repeat. A lost balance
  had the same effect.
- **Fix:** After any failed lookup except an overloaded one, in memory or on disk, the idempotency key is looked up alone. A first
  attempt gets the original error, after a proof of leadership. The limit is now documented.
- **Tests:** `repeat_has_its_result_although_the_values_of_its_keys_exceed_the_lookup_limit`, which failed before, and the scripts
  `repeat_refused_for_large_values` and `repeat_refused_as_invalid`.
