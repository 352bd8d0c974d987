# Repairable damage rejected credits and dropped timers

Found by a model tester of the ledger. A leader gave up a corrupt block while its intact peer was down. It rejected the credits to those accounts and deleted a hold's timer, although the peer later restored every record.

Each lost record counted as destroyed. It now does only once the peer and all other reachable sources have answered that they lack it. Until then, deliveries, corrections and expiries that need it wait (`hold_expires_into_its_account_after_the_repair_of_its_timer_record_or_balance`).

Cost: while the peer is down, a lost record stops the channels that need it, and slows the others to that group. A lost timer delays its queue.

Test: `credits_wait_for_a_peer_that_has_the_lost_balances`.
