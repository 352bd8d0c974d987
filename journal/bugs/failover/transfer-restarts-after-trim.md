# A transfer started again at its first byte if the receiver's reboot took over 30 s

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After 240 of 300 MB, a reboot and a trim, 304 MB followed.
- **Cause:** The sender's hold on compaction ended 30 s after the link was lost. Any compaction changes the ID of the compacted
  prefix, and staged data was continued only under the same ID.
- **Fix:** Staged data continues under another prefix of the same generation if the sender has dropped no later tombstone. Since a
  full pass may drop one, a transfer that is cancelled within the prefix also holds compaction for ten minutes.
- **Tests:** `interrupted_state_sync_resumes_after_a_trim_unless_a_later_tombstone_is_dropped`, and the reproduction
  `transfer_restarts_after_trim`.
- **Cost:** Such a group frees trimmed records up to ten minutes later, unless the disk is full.
