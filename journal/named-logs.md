# Named logs

A cluster had one key space, a number of groups that could never change, and roles that applied to all of it: another team's certificate
could overwrite a balance. Logs had to be added without changing anything for a program that names none.

## Where a log's groups are listed

| Option | Verdict |
|---|---|
| Append them to `groups`, and leave tombstones | Rejected. Programs of 0.2.0 take the length of `groups` for their group count, and would scan other teams' groups. The tombstones would grow for ever. |
| A group ID made of a log number and an index | Rejected. It needs no lookup, but the shard's table of groups would need a second level on the commit path. |
| Each log lists its own placements, from a consecutive range of group IDs | Chosen. The first ID also identifies the log, and a deleted log leaves only a counter. |

The compiler cannot find code that still reads `groups` or `retention` as if they covered the cluster. A search found one such place late:
the interval of time marks followed the default log's retention. The planner's vectors became maps, which made its cases type errors.

A request keeps its log and its group number down to the shard, so forwarding translates nothing. The client reduces the metadata to its log,
and the dispatcher is otherwise unchanged. For `default` the field is empty, which needs no allocation and no lookup. That cost was not timed
by itself. Storage names group IDs in its errors, so the shard replaces that text in the one function that sends replies.

## Creation

At `cluster init`, a node creates any missing replica that the initial register names. Doing the same for a log would be unsafe: a node that
returns with a disk from before the log learns of it after its start, and would create an empty voting replica of a group that has
committed. Recording each node's boot ID would prevent that, but a restart during the creation would then leave a usable name with groups that
never elect. So replicas are created only while the log accepts no call, and it becomes active once all are paired and verified (R18).
An interrupted creation is replaced instead of resumed, so no leftover register has to be judged.

The time of `twinlog log create --groups 1000`, on a 32-core machine with a load average of 50 to 80 from builds:

| Cluster | Three runs, in s |
|---|---|
| 8 nodes, 4,000 groups at 150,000 writes/s, CAS service, including the first append | 0.40, 0.47, 0.44 |
| 4 idle nodes, CAS service | 0.59, 0.56, 0.59 |
| 4 idle nodes, etcd | 0.50, 0.46, 0.54 |
| 4 idle nodes, MinIO, twice | 1.2, 1.2, 3.6 and 1.6, 2.2, 5.1 |

S3 has no batches, so it takes 1,000 writes and 2,000 reads, besides MinIO's guarding reads. Its time was not broken down.

In the first row no write of the default log failed or had one copy, and no group was fenced. Its p99 in the second of the creation was
17.2, 21.7 and 26.1 ms, and the median second had 19.0, 17.4 and 18.5 ms. Other seconds reached 217 ms, so an effect of a few ms is neither
shown nor excluded.

A node creates or removes 64 replicas per tick, so that a large log cannot stall its loop. That had two side effects:

- In the order of IDs, the two nodes of a group reached it at different times, and 1,900 of 20,000 groups elected the other replica. Nodes now
  take the order of a hash. That was not measured again.
- A node that had removed a replica answered `Unavailable`, so its peer tried to fence and logged a missing register. It now stays silent.

## A name that is used again

Starting the new log at a higher generation would have caught old offsets without any new field. But a generation of 0 means 1 for a
producer, so simple clients would fail on every recreated log. A second field in each request was the alternative to `NAME@ID`, and each new
call could forget it. A generated client that sends only the name reaches the new log, and learns that only from `header.log_id`.

## Access

The first grant could have closed `default`, but that one command would then lock out every other service. An explicit grant to `*` makes
closing a step of its own. Only the node that a client calls checks it, because the leader sees that node's certificate. A waiting read is
checked again when it ends: otherwise a subscription would deliver one more batch after a revocation.

## Simulation

3,000 seeds of the schedule for logs pass. An earlier campaign failed at seed 254 with an acknowledged append that "is not committed". One step had
committed, replied and then removed the replica of a deleted log, and the checkers observe storage only after a step. The simulator now
drops the replies of such a step. The schedule has no loss of the store, damage or forced recovery, and the model check has no logs.
