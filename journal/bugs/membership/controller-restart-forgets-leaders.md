# A restarted controller did not return the leaders that it had moved

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** After a blocked client port, the node led no group until `rebalance`.
- **Cause:** The moved groups were only in the controller's memory.
- **Fix:** The same edit records them in the metadata, with the controller's node. Another controller returns them only if that one
  is gone, since it may never have seen the failure.
- **Tests:** `only_the_controller_that_took_the_leaders_returns_them_also_after_its_restart`, and the script of this name.
- **Cost:** A field of the metadata at format version 4. Before `finalize-upgrade` a restart still forgets them.
