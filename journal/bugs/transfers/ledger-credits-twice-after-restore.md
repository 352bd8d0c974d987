# The example ledger credited a transfer twice after an import

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** `recover` created 30 after an export and an import of trimmed groups.
- **Cause:** The credit record was named after the offset of the pending record, which an import changes.
- **Fix:** The debit also increments a counter for its source and ID, whose value names the credit record. A pending record of
  0.3.0 has no counter, and keeps its offset.
- **Test:** `credited_transfer_is_not_credited_again_after_its_pending_record_gets_another_offset` in `tests/api/ledger.rs`.
- **Cost:** One more permanent key per transfer across groups. Repeating such a transfer of the earlier example is refused as
  another transfer.
