# A node's former machine with a wrong store prefix took over

- **Found by:** A model tester of pass 1.
- **Symptom:** After the listed machine failed, it led the group, which was then unavailable.
- **Cause:** A store without this cluster ended the poll of the other nodes in `address_check.rs`.
- **Fix:** The poll goes on until the store returns the cluster's metadata.
- **Tests:** The script of this name.
