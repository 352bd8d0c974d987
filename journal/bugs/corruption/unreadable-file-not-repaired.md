# A data file that could not be opened was never repaired

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Reads failed with `DATA_DAMAGED` while the group was `paired` and the intact peer was safe to stop.
- **Cause:** Only a raw EIO counted as damage, and a failed open lost its error number.
- **Fix:** Every error of a file or its device starts a repair. A lack of descriptors or memory does not. A data file whose
  `stat` fails no longer fails the listing, and one that cannot be opened can be deleted.
- **Tests:** The reproduction `unreadable_file_not_repaired`, with and without `--open`.
