# A slow `recover` of the example ledger deleted a newer pending transfer

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** With a reused ID, 30 vanished.
- **Cause:** The deletion of the pending record had no condition.
- **Fix:** It requires the offset and the generation of the record that was read.
- **Test:** The reproduction of this name.
