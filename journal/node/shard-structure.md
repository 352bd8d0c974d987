# The layers of the shard

`Shard` and `Group` had methods in the same 30 files, so the crate was one import cycle. A script moved each `impl` block into `shard/` or
`group/`, and the types that they share below `context/`.

The seven queues of a group's calls were edited in eight files. They are now private to `RequestQueues`. Nine queues and budgets of
`ShardContext` became `GroupScheduler`, and the readiness left `NodeCalls`. That removed 440 lines and added 260 in the existing files, besides
the two new ones. The simulator's statistics for 60 seeds were identical before and after it.

The other fields of `ShardContext` stay visible in the crate: a method borrows several of them at once, which accessors would forbid.

Five methods of `Shard` became a field of the setup, two inputs and two outputs. That broke every real node while all simulations passed:
the node ignored `open_links` until its address check had ended, and had relied on a call in each iteration.

The encoder of version 1 commands stays. Compaction and inline index rows rewrite a stored command in its own version, on which the
meaning of its timestamp depends.

## The ledger's components

`LedgerLeader` was a bag of fields that 27 methods of `Group` changed, and `NodeChannels` had 13 public fields. Now the first has its logic and sees only a `LeaderLog`, and the second has `RepairCursors` inside.

- **The group lends its log by taking the ledger out of itself.** A trait or split borrows were the alternatives, but an append steps the replica, which needs the whole group.
  So a step-down during a step cannot end the ledger. Each method that logs returns `Option`, and `step_ledger` ends the state in one place, where three callers did.
- **The marks of a repair and its cursor stay methods of `Group`.** They also run in a group without a ledger.
- **The transfer branches of `decide_append` stay there.** They share its lookup with the idempotency key, and use the ledger through three checks.

## One meaning for each word

A script renamed the identifiers and comments of these components, and left strings alone, so that settings, metrics and log messages stay. The bulk copy became `state_sync`, a change of leader `handover`, and the end of a tail `close`.
The takeover from a tail became `tail_failover`, and that of a node's record `adoption`. `TrimHold` and `RegisterHold` became `TrimLimit` and `RegisterPause`. Earlier journal entries keep the old words.
`holder` stays, because it is public in the status, the metrics and the API, and a second word for the same node would be worse. The uses of `record` for the node's key in the witness were not renamed.
