# The shape of the consensus core

## Problem

A node has up to 10,000 replicas, and about 1.5 µs per write and replica for all of its logic. The same code has to run
under a model checker, so it must be small to clone and hash. Witness calls are asynchronous, and most published races
are about a reply that meets a state other than the one that made the call.

## Decisions

The alternatives below were compared on paper. Only the chosen ones were built.

| Question | Rejected | Chosen, and why |
|---|---|---|
| Who holds entries? | The replica, as in etcd's `raft`. | Storage. The replica has only the runs of epochs, so its size does not depend on the log, and the shard can batch and pace by pulling. |
| How are losses repaired? | Heartbeats and retransmission timers per group. | One `Synchronize` per group after a link changes. An idle group costs nothing. The price is that liveness needs ordered links. |
| How is the common prefix found? | Raft's probing, one index or term per round trip. | The follower lists the ends of its uncommitted epochs. One round trip, always. |
| What does a witness reply do? | It resumes the operation that made the call, after a check of its tag. | It only records the register. `run_enabled_actions` then derives the next step from the current state. A late success has the wrong epoch and matches nothing, so there is no list of reply handlers in which to forget the check. A lost reply and a conflict with one's own write need no code of their own. |
| How does a learner avoid voting from an old pair in its log? | A learner flag with a join index. | It starts *old* (R10). One mechanism covers a new replica, a group that moves back, and a disk from before the replica existed. |

The steady state skips `run_enabled_actions` and the comparison of statuses (`is_settled`). The model checks that this
shortcut hides nothing: it fails if a status or a read ticket changes without an output.

## Where the rules differ from their first wording

Each was model-checked as it is now ([model-check.md](../checks/model-check.md)). The checks found no unsafe rule.

| Rule | First wording | Now | Reason |
|---|---|---|---|
| R2 | Any entry of the term commits on two copies. | Only from the subterm's first entry on. | One condition serves both modes, and promise 5 holds by construction. |
| R6 | No election while any own witness call is in flight. | Only an own *vote* blocks it. | With the witness down, a hanging background read would delay an election between two healthy replicas by the call's timeout. |
| R7 | Write the pair if the register "may still name one replica". | Also if the log has a solo epoch above `last_epoch`. | A fence that timed out can land after the rejoin, also after a restart. Only a write invalidates its version. |
| R10 | New members are verified. | They start unverified. | A disk that was rolled back to before `cluster init` looks the same. It costs one register read per replica at the first start. |
| R10.1 | No vote in the register's term. | No vote in the replica's term after that read, which may be higher. | Peer votes never touch the register, so the lost vote can be of a later term. |
| R11 | A planned move holds commits for one witness round trip. | It returns to the old peer if the witness fails, and retries only after R7's write. | Otherwise a move during a witness outage stops a healthy group. |
| R12 | The operator's command writes the register. | The kept replica writes it, and its pair becomes itself alone. | Its last epoch cannot change between the decision and the write, and it never talks to the retired replica. |
| R12 | A retired replica never serves again. | It can be kept if no recovery followed its retirement. | If the chosen replica dies halfway, the retired one has the only copy. |
| R13 | The operator's command rebuilds each register. | It changes the store identity. Each leader then creates its register, once per fresh paired subterm. | The proof (a commit on both replicas) and the write are in one state machine, with no window in a command-line process. |
