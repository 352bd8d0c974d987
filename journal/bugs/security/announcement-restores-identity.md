# A delayed announcement of a forced recovery restored a revoked identity on MinIO

- **Found by:** A lead of pass 2, shown on a test store with MinIO's behavior and not on processes.
- **Symptom:** The identity was valid again after its deletion, so nodes could trust the registers of a lost store.
- **Cause:** The announcement is a compare-and-swap of the identity key, which such a store also applies to an absent key.
- **Fix:** There it writes a marked value, which counts only beside an anchor key. A revocation deletes both.
- **Test:** `delayed_announcement_of_a_recovery_does_not_restore_a_revoked_identity`.
- **Cost:** On such a store, one more read per record call and batch, from a forced recovery until the next rebuild. Nodes of 0.3.0
  do not know the anchor. If two announcements are delayed across one deletion, the identity can still count.
