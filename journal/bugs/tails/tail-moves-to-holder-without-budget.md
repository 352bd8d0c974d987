# A tail moved to a holder without the budget for it

A lead of a model second reader, which a simulator test then showed. After a rack cut beside a dead node, a complete tail moved to a node of the other rack whose budget was smaller. The group then had no protection, and its credits stopped.

Cause: a holder drops a prefill without an answer once its budget is used, and the leader knew only whether the holder's disk was full.

Fix: each frame reports the sender's spare budget. A leader chooses a node of the other rack only if that has had the tail, or has space for the entries that the peer lacks. So `--safe-to-stop` needs to check only the leader's rack.

Cost: about 6 bytes per frame. Such a tail stays in the leader's rack, whose loss then reverses credits. Two leaders can still count on the same space, and the choice between the two nodes of the own rack ignores their budgets.

Test: `tail_stays_complete_if_the_holders_of_the_other_rack_have_no_budget_for_it`.
