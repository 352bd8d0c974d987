# A backup from before a rebuild made the revoked identity valid again

- **Found by:** A lead of pass 2, shown in a test with nodes in one process.
- **Symptom:** The restored store kept the former identity, so a node that had missed the rebuild could trust its registers.
- **Cause:** The other nodes revoke only their own identity, which that store does not have.
- **Fix:** The metadata lists the revoked identities. A node that finds one in its store deletes it, unless the store lists the node at
  another address, as that of a staging copy's original does. Each rebuild deletes all of them.
- **Test:** `identity_that_a_backup_brings_back_after_a_rebuild_is_revoked_again`.
- **Cost:** A field of the metadata at format version 4. Until such a node polls, `restored-store-elects-fenced-replica.md` applies.
