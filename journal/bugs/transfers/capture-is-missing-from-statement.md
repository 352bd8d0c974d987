# The statement of a closed account lacks the capture of its hold

- **Found by:** a model tester that reproduced the project's known bugs.
- **Symptom:** The history showed 50 reserved, and never that it was paid or to whom.
- **Cause:** A history consists of the records of its key, and the end of a hold logged none for an absent key.
- **Fix:** The capture, void or expiry logs another tombstone, to which the history attaches the hold and the credits. Refusing the deletion would need an index of the holds by key.
- **Cost:** One record, which consumers see as a second deletion. No format changes. A key whose value is no balance still gets no change, because a record would replace that value.
- **Open, and not attempted:** That remainder. Logging the value again needs all of it, up to 1 MiB for each of 200 holds in one entry, and a lookup returns 16 KiB. A change without
  a record of the key needs a new form in the API, because existing clients would show it as a put. The hold's end is in the log, in `Read` and in backups.
  `statement_of_a_key_without_a_balance_has_the_capture_of_its_hold` is expected to fail.
- **Test:** `statement_of_a_closed_account_has_the_ends_of_its_holds`, and the reproduction.
