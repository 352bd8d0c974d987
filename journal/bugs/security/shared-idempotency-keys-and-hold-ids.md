# One name took the idempotency key and the hold ID of another

- **Found by:** A model tester that reproduced the known bugs.
- **Symptom:** A name with grants on `loyalty/` used `order-1` first, and a payment of `card/` got `IDEMPOTENCY_MISMATCH` for the whole window. A hold got `HOLD_EXISTS`.
- **Cause:** A group has one namespace for each, and no grant limited it.
- **Fix:** From format version 6, a restricted name may use only the IDs with the prefixes of its grants of `id`. `finalize-upgrade` refuses while a name that writes has no such grant,
  so that the upgrade denies no payment unnoticed. At first the restriction began only with a name's first grant of `id`, which [left the default open](../../ledger/shared-ids.md).
- **Cost:** One upgrade step, and one more command for each new list. Before `finalize-upgrade`, a name may use any ID, as on a node of 0.5.0.
  A restore names the missing grant for each list of an older backup.
- **Tests:** `name_with_a_grant_of_ids_uses_no_other_idempotency_key_or_hold_id`, `finalization_requires_a_grant_of_ids_for_each_name_that_writes`, and the scripts
  `shared_idempotency_keys_and_hold_ids` and `upgrade_requires_id_grants`.
- **Changed tests:** Each test in which a restricted name uses IDs now grants it `id`. In the script of this bug, `payments` has no list any more, and `points` has the same as before.
