# The ledger of 0.3.0 credited a pending transfer of the new one again

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** The payee had 60, not 30.
- **Cause:** The two versions name the credit record differently.
- **Fix:** The new pending record has a form that 0.3.0 refuses.
- **Test:** `credited_transfer_is_not_credited_again_after_its_pending_record_gets_another_offset` in `tests/api/ledger.rs`.
