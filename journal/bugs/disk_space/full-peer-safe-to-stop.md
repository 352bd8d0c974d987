# `--safe-to-stop` passed for a node whose peer was full

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After the stop, the group refused every append with `DISK_FULL`.
- **Cause:** The check ignored the peer's disk space.
- **Fix:** A full peer replaces a node only if that node is full too.
- **Tests:** `node_is_not_safe_to_stop_if_only_its_peer_is_full`, and the script of this name.
