# Open: the metadata keeps a node's former mount until the next edit

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** A node whose data had moved to a mounted disk, and that then missed a rebuild, ran on the bare mount point.
- **Cause:** Only another edit records mounts.
- **Fix:** Not tried. The controller could make an edit when a reported mount differs.
- **Tests:** The script of this name, which is expected to fail.
