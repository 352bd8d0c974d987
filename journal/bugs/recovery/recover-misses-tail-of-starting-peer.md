# `recover` missed the tail of a starting node

- **Found by:** A model tester of the operator's tools.
- **Symptom:** It advised `--accept-data-loss` for a group that it recovered without a loss 10 s later.
- **Cause:** It waited 5 s for the register, and a rebooted node can be inactive for 10 s on S3.
- **Fix:** It waits up to `--timeout` while the kept node is inactive or has not read a register, and then fails with that reason. The 5 s for the campaign start afterwards.
- **Cost:** Without the witness, `--dry-run` on a rebooted node fails instead of printing a plan that may be wrong.
- **Test:** `recover_advises_no_loss_while_the_kept_node_cannot_read_its_register`.
