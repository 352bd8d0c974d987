# One name took the idempotency key and the hold ID of another

- **Found by:** A model tester that reproduced the known bugs.
- **Symptom:** A name with grants on `loyalty/` used `order-1` first, and a payment of `card/` got `IDEMPOTENCY_MISMATCH` for the whole window. A hold got `HOLD_EXISTS`.
- **Cause:** A group has one namespace for each, and no grant limited it.
- **Fix:** The grant `id` confines a name to prefixes of both. A merge keeps that restriction if a rebuilt store has lost it, unless every grant of the name is newer. The lost grants of `id` must be repeated.
- **Still open:** A name without that grant may use any ID. [No default can close that](../ledger/shared-ids.md) without paying twice or denying existing programs.
- **Tests:** `name_with_a_grant_of_ids_uses_no_other_idempotency_key_or_hold_id`, `ids_stay_restricted_until_the_list_is_removed`, and the script `id_grant_protects_other_names`. `shared_idempotency_keys_and_hold_ids` is an expected failure.
