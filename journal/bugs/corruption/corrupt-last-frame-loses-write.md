# After a reboot, one flipped bit in the last WAL frame silently returns an older balance

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** After a reboot, one flipped bit in the last WAL frame drops an acknowledged write, and reads return the older
  balance.
- **Cause:** In 0.3.0: twinlog-storage/src/wal/reader.rs:149-156 keeps a defective last frame only if the restart marker names it.
- **Fix:** [Sector checksums](../../storage/wal-sector-checksums.md) at format version 4. An invalid sector at the end of the WAL makes the disk old.
- **Tests:** `corruption_in_the_last_frame_makes_the_disk_old`, and the reproduction of this name. The scripts now skip the
  trailers of the sectors when they search the WAL, and flip the same bit as before.
- **Cost:** See that page.
