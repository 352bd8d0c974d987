# After a rebuild from an outdated cache, a late mount loses writes

- **Found by:** a model tester of pass 3.
- **Symptom:** A node ran on the copy below its mount point, and `--disks-are-current` resumed that copy.
- **Cause:** Only the lost store and the unmounted disk knew the new mount.
- **Fix:** Open, and not tried.
- **Test:** The script, which is expected to fail.
