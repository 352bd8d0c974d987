# The list of an old CA rejected all certificates of its successor

- **Found by:** A model tester that compared the code with outside documentation.
- **Symptom:** After a CA with a new key and the same subject was added, its certificates failed with `DecryptError`.
- **Cause:** webpki selects a list by name, and fails if the signature is another key's.
- **Fix:** Each list is bound to the key that has signed it ([design](../../cluster/revocation.md#who-checks-the-lists)).
- **Cost:** A file is rejected if it has a list with the name of one of its CAs that none of them has signed.
- **Test:** `list_applies_only_to_the_key_that_has_signed_it`
