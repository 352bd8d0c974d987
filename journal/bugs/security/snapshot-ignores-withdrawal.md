# A snapshot had a wrong trial balance after a withdrawal of its caller's grant

- **Found by:** A model tester of transfers and access lists.
- **Symptom:** `scan --all --prefix eur/` exited with 0 and a total of 3 to 5.
- **Cause:** `Read` and `ListCredits` need only some grant. The snapshot skipped their hidden records like those of other prefixes.
- **Fix:** After each such reply, it gets the key that equals its prefix, which needs the same grant as its scan. A check only at the end would miss a withdrawal that is undone during the snapshot.
- **Cost:** For a restricted caller, one `Get` per group and per page with a hidden record. A withdrawal that is undone within that round trip is still missed.
- **Test:** `snapshot_fails_only_if_the_grant_on_its_prefix_is_withdrawn_after_its_scans`.
