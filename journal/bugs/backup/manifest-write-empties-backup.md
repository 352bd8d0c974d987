# A new manifest emptied a hard link to the previous one

- **Found by:** A model tester of pass 1, by reading.
- **Symptom:** The manifest of a copy made with `cp -l` would become empty.
- **Cause:** A replaced file is shortened in steps unless it has a second link, but the rename had already removed the first.
- **Fix:** The links are also counted when the file is opened.
- **Tests:** `replaced_file_keeps_its_contents_for_another_link`.
