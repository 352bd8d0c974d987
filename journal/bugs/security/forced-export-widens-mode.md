# `export --force` made a private file readable by everyone

- **Found by:** A model tester of pass 3.
- **Symptom:** A file of mode 0600 had 0644 afterwards, and a symbolic link was replaced.
- **Cause:** The export renamed a new file with the default mode to that name.
- **Fix:** It follows the link, and gives the new file the old one's mode before the first write, and its group and owner if permitted.
  Another group gets no access. Access control lists are not copied. The owner may write until the rename: in the first fix, a killed
  run left a read-only file that blocked the next one (`killed_export_blocks_rerun`).
- **Test:** `forced_export_keeps_the_mode_and_the_symbolic_link_of_its_output`.
