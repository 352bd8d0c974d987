# A restricted name's scan ended with a closed hold

- **Found by:** A model tester of the clients and of security.
- **Symptom:** A hold was voided during the scan, and an unreadable account reused its ID. The scan reported the first hold as open.
- **Cause:** A page has only the last record of each hold ID, and the filter then dropped that one.
- **Fix:** While a scan catches up, a page ends before it would replace the end of a hold. A redacted tombstone would reveal hidden IDs.
- **Cost:** One more page for each such reuse.
- **Test:** `scan_returns_the_end_of_a_hold_whose_id_is_reused`, and the script of this name.
