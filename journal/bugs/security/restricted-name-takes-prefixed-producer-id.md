# A restricted name took a producer ID under another name's prefix

- **Found by:** A model tester of [the fix for shared IDs](shared-idempotency-keys-and-hold-ids.md).
- **Symptom:** The owner's first payment with the producer ID `payments-UUID` got `RESULT_DISCARDED`.
- **Cause:** Any ID with 32 hexadecimal digits needed no grant, also with other text.
- **Fix:** Only the forms that twinlog draws or recommends are exempt: a bare UUID, with or without dashes, also after `import-`. The libraries of 0.5.0 draw those, so a grant cannot be required for them.
- **Cost:** A restricted name with another prefix before its UUID needs a grant of that prefix.
- **Tests:** `name_with_a_grant_of_ids_uses_no_other_predictable_producer_id`, and the script of this name.
