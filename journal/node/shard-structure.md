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
