# No export with a credit between groups can be imported

- **Found by:** a model tester that followed earlier leads.
- **Symptom:** The import stopped at the first `received` record, left an outdated balance, and advised a repeat.
- **Cause:** It refused every line with `system`, also those without money.
- **Fix:** It skips system records, and tracks the holds and credits that they open and close. An export now prints `settled`. A regular file is checked before the first append.
- **Cost:** A regular file is read twice. A pipe cannot be checked in advance, so it fails after its keys are appended. An older export with an `outbox` record is still refused.
- **Test:** `export_is_imported_once_its_holds_and_credits_have_ended`, and the reproduction.
