# Deadlines that moved back failed the history check

- **Found by:** the run of 0.6.0 on 600 nodes with transfers. Its checker reported 114 violations in 26 groups, and a failover had moved deadlines 88 ms back.
- **Method:** Two nodes with 2,000 transfers and holds per second, of which each is killed once. A preloaded library changes their wall clocks.

| Clocks | Violations with 0.6.0 | Now | Wrong was |
|---|---|---|---|
| Equal | 0 | 0 | |
| 100 ms apart (`failover_to_slower_clock_fails_check`) | 610 | 0 | The checker |
| Equal, with a pause of 88 ms after a read of the wall clock (`pause_between_clock_reads_moves_deadlines`) | 15,880 | 0 | The product |

The first cause fits the large run better, since it had the groups of all four nodes of one machine. Its clocks were not measured, so that is not proven.

## The checker

A successor whose clock is behind logs a step back, which moves each deadline back and keeps its true time. Its first timestamps wait for its clock. The checker had assumed equal clocks.

It now measures each node's offset from the history, as the lowest difference between a call's timestamp and its start. If the leaders of a group differ by over 30 ms, a deadline may move back by that
difference plus 20 ms in total, and the first timestamp of a leadership may be as far ahead of a deadline. Otherwise the rules are those of 0.6.0. A fixed tolerance was rejected, because it would hide the third row.

A new rule uses no clock of a node: from the start of a hold's call to the end of the first acknowledged call after its expiry, the timeout must have passed, less 50 ms.
It found no early expiry in either case. `hold_tests.rs` breaks each rule.

## The product

A node read its wall clock and then its monotonic clock. A pause between them looked like a step back, and made the tick due that adopts it. So each group logged two steps, and all its open holds twice.
The node's lowest confirmed time stayed behind by that pause. By the code, no hold expired early, because steps are measured against the monotonic clock.

The node now reads the monotonic clock on both sides, and repeats the reading if they differ by over 1 ms. That is one more read per iteration (`pause_between_the_reads_of_both_clocks_is_no_offset`).
