# A holder with a gap in its WAL protected writes

A model tester found it by reading. Between the loss of a WAL file and the next checkpoint, a crash would cut the holder's tails off at the gap, but replies said `tail_protected`.

Cause: `get_replication_state` used that report only for the peer.

Fix: it uses it for the holder too. Cost: credits wait for that checkpoint.

Test: `tail_protects_nothing_while_the_wal_of_its_holder_has_a_gap`.
