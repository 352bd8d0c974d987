# Entries that the holder had not confirmed blocked a rejoin

Found by a model tester of tails and elections. In a witness outage, a survivor with over 4 MiB of new entries never paired with its returned peer.

Cause: a holder withholds the acknowledgement of a tail's first command until the witness answers (T9), and the peer gets only confirmed entries (T2).
`is_nearly_caught_up` measured the peer's lag up to the end of the log, so it never fell below the limit.

Fix: the lag ends at the last entry that the leader may send. Cost: the first paired commit waits for the rest, which the limit on unconfirmed entries bounds (R9).

Test: `entries_that_the_holder_has_not_confirmed_do_not_block_the_rejoin`. Script: `unconfirmed_tail_entries_block_rejoin.py`.
