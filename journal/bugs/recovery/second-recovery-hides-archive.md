# A second recovery hid the first one's archive from `dump --archived`

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The command printed only the newest archive, without the dropped write.
- **Cause:** It had no selector.
- **Fix:** `--archived NUMBER` selects one, and is required if there are several. Archives do not store their generation, so they
  are numbered by age.
- **Tests:** `one_of_several_archives_must_be_named`, and the script of this name.
