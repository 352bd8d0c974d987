# An import ignores progress that 0.3.0 left in the temporary directory

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** After an upgrade between an interruption and its rerun, 4,096 lines were appended twice.
- **Cause:** Only the state directory is searched.
- **Fix:** Open. The changelog has an upgrade step, and a refusal is not built.
- **Test:** The reproduction of this name, which is expected to fail.
