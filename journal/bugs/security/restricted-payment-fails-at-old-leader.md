# A leader of 0.5.0 rejected the payments of a restricted name

- **Found by:** A model tester of the fixes of 0.6.0.
- **Symptom:** During the upgrade, a payment that a new node forwarded got `INVALID_ARGUMENT` for the field number 40.
- **Cause:** The node set [`balance_limit`](../../ledger/hidden-balances.md) at every format version, on the wrong assumption that an old leader ignores unknown fields.
- **Fix:** The field is removed below format version 6.
- **Cost:** The limit protects no balance before `finalize-upgrade`.
- **Tests:** `append_has_no_balance_limit_while_its_leader_may_be_of_release_0_5`, and the script `restricted_payment_fails_at_old_leader`.
