# The documented archives could not be imported with whole appends

- **Found by:** A model tester of pass 3.
- **Symptom:** If `--to` was inside an append, the concatenated parts needed `--allow-partial-appends`.
- **Cause:** The recipe gave the second export no `--from`, so its trimmed keys came between the two halves of that append.
- **Fix:** The recipe has `--from`. The programs are unchanged: refusing such a `--to` would stop the trims of existing scripts.
  Parts that were written by the former recipe still need the flag, which restores every key.
- **Test:** The script of this name, which follows the new recipe.
