# A forced recovery omitted a stopped holder in the other rack

Found by a model tester of tails. The recovery succeeded without a stopped former holder, and lost `tail_protected` transfers.

Cause: it guessed the holders in the other rack from today's candidates, and only if a leader reported transfers. A draining node is no candidate, and the only group with transfers may be the lost one.

Fix: from format version 6, every silent node counts.

Cost: a recovery needs each node of both racks to run or to be named in `--stopped-node`, also without transfers.

Test: `silent_nodes_of_the_other_rack_count_as_holders_from_format_version_6`.
