# A large outbox blocked the trim of a full disk

- **Found by:** A model tester of storage.
- **Symptom:** A trim of 150 MB freed nothing on a disk that another program had filled, also after 20 MiB were freed by hand.
- **Cause:** The estimate of a checkpoint's growth of the manifest ignored the states, and `reserve` did not grow with them. So
  the checkpoint was released, and no later manifest fit.
- **Fix:** A checkpoint checks the space for the growth of all states. `reserve` grows by the outboxes of one manifest, if the
  disk has that to spare.
- **Cost:** `reserve` takes up to twice the size of the outboxes more.
- **Tests:** `trim_frees_a_disk_that_another_program_has_filled_beside_a_large_outbox`, and the reproduction
  `outbox_blocks_trim_on_full_disk`.
