# The grant `id` did not cover producer IDs

- **Found by:** A model tester of the clients and of security, by reading. No release had the grant.
- **Symptom:** A name with that grant could use the `--producer-id` of another name's job, and so take or confirm its sequences.
- **Cause:** Only idempotency keys and hold IDs were checked.
- **Fix:** A producer ID needs the grant too, unless it has the 32 digits of a UUID, as those of the client libraries do.
- **Cost:** A predictable ID of that form stays unprotected.
- **Test:** `name_with_a_grant_of_ids_uses_no_other_predictable_producer_id`.
