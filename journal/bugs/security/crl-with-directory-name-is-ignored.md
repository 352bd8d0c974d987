# A revocation list with a directory name revoked nothing

- **Found by:** A model tester that compared the code with outside documentation.
- **Symptom:** A revoked certificate appended payments, while the gauge counted it.
- **Cause:** webpki matches only distribution points that are URIs, and skips any other list.
- **Fix:** twinlog compares each chain with the entries itself ([design](../../cluster/revocation.md#who-checks-the-lists)). A list with only `onlyContainsUserCerts`, which webpki rejected, now applies too.
- **Cost:** Each handshake parses its chain once more, if the CA file has a list.
- **Test:** `entry_applies_whatever_the_distribution_point_of_its_list`, `list_of_any_scope_is_loaded_but_no_delta_or_indirect_one`
