# A replayed copy of a deleted tail made later tails old

A model tester of storage found it by reading. After a restart, a holder took the intact tail of a group for rolled back, which prevents a takeover and the survivor's restart.

Cause: a manifest without tails stored no sequence, so the WAL's changes of tails were replayed from its start. A `Copy` whose source preceded that start counted as a lost write of its group.

Fix: once a node has had a tail, its manifest keeps the sequence. Release 0.5.0 reads that form too. No cost.

Test: `replay_of_the_copy_of_a_deleted_tail_makes_no_later_tail_old`.
