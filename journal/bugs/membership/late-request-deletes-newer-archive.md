# A late `DeleteArchives` deleted a newer archive

- **Found by:** A model tester of pass 3, in a fix of that pass.
- **Symptom:** After a deletion and a second recovery, a delayed copy of the request deleted the new archive.
- **Cause:** The request named only the number of archives, which was 1 again.
- **Fix:** It names a hash of the disk's ID, and of each archive's write sequence and last index.
- **Test:** `deletion_of_an_archive_frees_a_full_disk_and_keeps_other_archives`.
