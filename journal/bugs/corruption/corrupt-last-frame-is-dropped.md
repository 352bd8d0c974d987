# One corrupt entry lost all entries of the WAL's last frame

- **Found by:** a model tester, on 0.5.0.
- **Symptom:** After a power loss, the loss of the peer's disk and one flipped bit, a forced recovery lacked 20 payments instead of 1.
- **Cause:** Without a restart marker, recovery dropped a defective last frame as a whole, also when the sector checksums showed corruption.
- **Fix:** Where recovery reports a gap at the end of the WAL anyway, which makes every replica old, it first applies the frame's intact records.
  A later start recognizes that frame by the gap of one write before the next file. Such a frame may be torn as well, so only records whose
  checksums are bound to it count, which leaves out format version 4.
- **Cost:** None, and no change of a format. If 0.5.0 opens the directory before the next checkpoint, it refills these replicas from their peers.
- **Tests:** `corrupt_entry_of_the_last_frame_costs_no_earlier_entry_after_any_restart`, and the reproduction of this name.
- **A corrupt header:** The bound checksums need the frame's last sequence and length. Recovery finds both by walking the records by their body checksums, until the
  first record's bound checksum fits (`corrupt_header_of_the_last_frame_costs_no_entry`). If a record of that last frame is corrupt too, the frame is still lost.
