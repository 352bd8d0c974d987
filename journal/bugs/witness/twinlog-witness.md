# Bugs in twinlog-witness

| Found by | Bug | Fix | Regression test |
|---|---|---|---|
| `rack-cut-limited-witness.toml` | Reordering among batches that were sent together was taken as a loss. | A reordering window. | `batches_that_were_sent_together_may_be_answered_in_any_order` |
| The scheduler's store model | 600 nodes outpaced a store of 100 operations/s with loss checks and repeated calls. | Both intervals stretch after a timeout. | `store_with_a_queue_beyond_the_timeout_still_drains` |
| The probe tests | With a silent store and a steady stream of writes, the probe interval never grew. | Every probe that is not pipelined counts as a retry. | `unanswered_probes_are_repeated_slowly_until_no_write_waits` |
| The conformance suite on MinIO | A create could not replace an invalid register, because the conflict carried no value. | The value is read after the conflict, on every backend. | `minio_conforms` |
