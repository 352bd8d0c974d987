# One unavailable group stopped the ledger's `recover`

- **Found by:** Model testers of passes 2 and 3.
- **Symptom:** No transfer of any other group was completed.
- **Cause:** The first failed scan or get ended the command.
- **Fix:** It collects those failures, completes the other transfers, and then fails.
- **Test:** The script of this name.
