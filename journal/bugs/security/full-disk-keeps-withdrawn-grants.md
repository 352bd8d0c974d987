# A node with a full disk kept a withdrawn grant

- **Found by:** A model tester of access lists and limits.
- **Symptom:** 36 of 36 payments in 35 s were applied through that node after the withdrawal.
- **Cause:** Calls were checked against the saved metadata only, and forwarding needs no disk.
- **Fix:** A node applies the newest lists that it has seen ([design](../../cluster/outdated-access-lists.md)). The command still fails, and now also names the disk.
- **Cost:** Two atomic loads per call.
- **Test:** `node_with_a_full_disk_applies_a_withdrawal`
