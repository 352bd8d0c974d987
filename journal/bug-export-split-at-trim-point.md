# Two exports that meet at a trim point inside an append are refused

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** The import reports a missing first record, and needs `--allow-partial-appends`.
- **Cause:** The trimmed keys end their append, and an export with `--from` marks its start as inside one.
- **Fix:** Open. Marking that start as whole would let the second export alone import a part of a transfer.
- **Test:** The reproduction of this name, which is expected to fail.
