# A hold that continued a rejected credit dropped its headers

- **Found by:** A model, by reading the code. 0.5.0 has the bug.
- **Symptom:** After its expiry the amount was a rejected credit again, without the header that names the payer.
- **Cause:** Every new hold had no headers.
- **Fix:** It keeps those of the hold that funds it. A batch of expiries ends at 1 MiB, since 200 such holds could exceed the size of an entry.
- **Cost:** None for other holds.
- **Test:** `hold_from_a_rejected_credit_keeps_its_headers_and_its_expiry_fits_into_an_entry`. The simulator's model expects the headers.
