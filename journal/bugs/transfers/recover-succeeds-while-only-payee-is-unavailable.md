# `recover` exited with 0 while the only group with a transfer was unavailable

Left open by the fix of [the skipped repair](recover-skips-credit-repair.md), and shown by a model tester. The trial balance was 100.

Cause: only the leaders of available groups told the command whether the cluster has transfers.

Fix: each node that has a replica with a transfer sets `has_transfers` in the metadata, and the command reads that after its recovery. To fail beside any unavailable group needs no state,
but breaks the scripts of users without transfers.

Cost: format version 6, and one edit of the metadata. No credit waits for that edit, because paired groups must not depend on the witness. So the old behavior remains if all nodes that know
of a cluster's first transfer fail before one has reached the witness, which takes about 250 ms, and before `finalize-upgrade`. The alert then starts when their groups return.

`recover_misses_first_transfer_of_witness_outage` shows that, and is expected to fail. In it, the command sees exactly what it sees in a cluster without transfers: the witness has had no write since before
the transfer, and every disk that knows of it is lost or stopped. So a fix must fail in both clusters, or make the first credit of paired groups wait for the witness. The first breaks programs
that follow the documents of 0.5.0, and the second the promise that paired groups need no witness. Neither was built.

Test: `recovery_fails_while_the_only_group_with_a_transfer_is_unavailable`. Script: `recover_succeeds_while_only_payee_is_unavailable.py`.
