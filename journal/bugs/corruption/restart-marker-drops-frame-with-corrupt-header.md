# A last WAL frame with a corrupt header was kept after a reboot, but not after a restart

- **Found by:** a model tester of the fixes of 0.6.0.
- **Symptom:** A forced recovery lacked a payment whose records were all intact.
- **Cause:** The restart marker accepts a frame by its boot ID and sequence, and a [rebuilt header](corrupt-last-frame-is-dropped.md) has no boot ID.
- **Fix:** For such a header the sequence suffices, and the disk is unverified. The search for records also stops at an empty body, whose checksum is 0 like the unused part of the file.
- **Tests:** `corrupt_header_of_the_last_frame_costs_no_entry_beside_a_restart_marker`, and the reproduction.
