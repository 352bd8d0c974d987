# A kept orphaned file is deleted when its group moves away

- **Found by:** a model tester of pass 1.
- **Symptom:** It held the only intact copy of a range that the status lists as lost.
- **Cause:** `file_check.rs` takes the lost ranges from the node's current logs and offers.
- **Fix:** Open, not tried. Make the decision to keep a file durable.
- **Test:** The reproduction of this name, which is expected to fail.
