# A lost hold made every snapshot fail for good

- **Found by:** A model tester of the ledger, on 0.5.0.
- **Symptom:** After the only copy of a block with a hold was corrupt, `scan --all`, `hold list` and `credits rejected` failed with `DATA_DAMAGED`, and no command ended that.
- **Cause:** A scan fails while any key of the group is lost. The remedy was to put or delete each, which reaches neither a system record nor a key whose name nobody knows.
- **Fix:** `twinlog accept-loss` logs the offsets of one final loss, and scans then omit its keys. Gets, captures and deliveries still see the loss.
- **Rejected:** A tombstone from the expiry or from a void decides on unreadable data, and drops the amount silently. It also needs the ID, which a rejected credit, a rejection
  or a range with unknown keys lacks. Ignoring lost system rows needs their kind in the key index, and would still omit a hold silently. A cursor as the marker
  could be set by any reader.
- **Cost:** A command and a field of the state in format version 6. The lost hold stays in `open_holds`, its timer repeats each minute, and its group gets no periodic base.
- **Tests:** `accepted_loss_lets_scans_omit_only_its_keys`, `accepted_losses_are_encoded_but_not_restored`, and the reproduction. That now runs `accept-loss`, and asserts that nothing else ends the failure.
