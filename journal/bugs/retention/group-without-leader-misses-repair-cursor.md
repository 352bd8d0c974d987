# A group without a leader at a forced recovery could be trimmed before the repair

A lead of a model second reader, which a simulator test then showed.

Cause: only the groups that had a leader when their node learned of the recovery set `credits-repair`.

Fix: a new leader sets it too, if its log has no generation fence for that recovery and no sweep of its node has ended since. A leader whose node has not learned of the recovery yet can still trim.

Test: `group_without_a_leader_at_a_forced_recovery_holds_its_trims_after_its_election`.
