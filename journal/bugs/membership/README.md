# Membership and placement: what the bugs taught

## Invariants

- The placement is only a plan, and the pair that the replicas report can differ. A node is [not removed while it is in the latest reported pair](remove-node-deletes-member.md).
- In the epoch of a move, [only the witness elects a replica](crash-during-move.md), so the register decides which pair holds.
- A node that does not answer [is not safe to stop](silent-node-safe-to-stop.md), since it may lead alone.
- The limits of a drain [are stored in the metadata](controller-ignores-move-limit.md), because the command and the controller both plan moves.
- A command verifies that [its store and its endpoints belong to one cluster](cluster-command-ignores-endpoints.md).
- The two replicas of a group are [on different machines](evacuation-puts-both-copies-on-one-machine.md) whenever another machine exists.

## Recurring causes

- A command reported its plan instead of the result, for [moves that never happened](add-node-reports-unmade-moves.md) and for [a cancelled drain](drain-reports-done-after-cancellation.md).
- Activity counted as progress, so [a started move](stall-timeout-ignores-started-move.md) or [client writes](client-writes-defeat-stall-timeout.md) defeated the stall timeout.
- A controller [mistook its own isolation for a failure of other nodes](controller-prefers-unreachable-node.md), or [forgot its changes at a restart](controller-restart-forgets-leaders.md).
- Slow flushes used up the timeout of [every move](slow-leader-cancels-every-move.md) or [every leadership transfer](slow-flushes-prevent-drain.md).
- Moving groups were exempt from other remedies, such as the handover of [a full or damaged leader](no-handover-during-move.md) or of [an unreachable one](client-port-blocked-during-move.md).

## Rejected fixes

- [Giving the learner the new pair before the fence](crash-during-move.md) lets it and the leader elect each other while the witness elects the old peer.
- [Ending a move on the follower's report](client-port-blocked-during-move.md) is unsafe, because only a leader knows whether both copies count.
- [Making readiness depend on pairing permanently](ready-before-catch-up.md) would remove both nodes from the load balancer after a cut.
- [Writing the old pair when a move is withdrawn](withdrawn-move-waits-for-leader.md) would keep a move from ever completing on a slow witness.
