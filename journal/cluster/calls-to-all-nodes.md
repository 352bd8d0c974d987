# The metadata and the status at 2,000 nodes

## Problem

With 1,950 endpoints, `cluster status` and `bench` never got the metadata. With one endpoint, the status listed 10 running nodes as unreachable, and so their 210 groups as unavailable.

`twinlog-cluster/tests/large_cluster.rs` has 2,000 mock nodes behind one link, on which a copy of the metadata takes 0.3 s. It gave the same error, "no answer within 1.2s".
A command asked four times as many endpoints every 100 ms, whether or not data was arriving. So all 1,950 downloads shared the link after 500 ms, and none ended. The client library doubled in the same way.

The cause of the 10 unreachable nodes was not isolated on the machines. By the code, all 1,950 handshakes and replies came at once, each node had one attempt, and the wait ended 400 ms after the last answer.
A lost SYN is repeated only after 1 s. The mock drops replies when too many are queued, and the first reply of two nodes.

## The metadata

| Option | Verdict |
|---|---|
| Ask only a few endpoints | Rejected. One endpoint that answers must be enough, also behind a silent rack. |
| Stop adding endpoints while data arrives | Not enough. Behind 1,000 silent endpoints, the last doubling starts hundreds of downloads. |
| **Connections double, and downloads take turns** | Chosen. After a stall, a source gets a turn only once it has answered a ping. Commands and the library share this code. |
| One more download for every 100 ms without data | Built. With four tests on one core, 4 of 20 made 9 downloads. Now they follow after 1, 3, 9 and 27 such intervals, and 20 of 20 pass. |

A second download also starts after 1 s of progress, because the first source may have the slow link. A download that makes progress outlasts the timeout.
More than eight endpoints are shuffled, or their first node would serve every client of a deployment. The check for a second cluster among unlisted endpoints now reads only the settings.

## The status

Every call to all nodes now has a window of 128, and its timeout starts when it enters that. Calls to silent nodes leave the window after 100 ms without any answer, and every 400 ms.
On virtual time, 2,000 calls of 10 ms take 160 ms, and under 1.5 s if half of the nodes are silent. A node counts as unreachable only after a second call, on a new connection, once the others have answered.
The controller polls in the same way. Data commands and the backup now raise their limit on open files, as the `cluster` commands did.

The first version counted silence by the clock. At a load average of 240 it listed a running node as unreachable. A test with a pause of the caller gave that result too, so silence is now counted in ticks.

None of this has run against 2,000 real nodes. A hard limit on open files below the node count still makes nodes unreachable, with that error as the cause.

## Where features meet

| Feature | Effect |
|---|---|
| Failover | A hung node costs a small cluster's status 1.2 s, as before. A silent rack of 1,000 adds about 1.6 s. |
| One copy with a tail; move or rebuild; retention; full disk | None. The reports are the same. |
| Forced recovery and repair | A node is less often missing by mistake. The search for relocated nodes keeps only the newest cache in memory. |
| Backup and restore | They connect like any client. |
| Access lists | The encodings with and without the lists are cached apart. |
| Wrong clock | Only monotonic time is used. |
| Rolling upgrade | The calls are those of 0.6.0. Commands still get the metadata of an older cluster, to name its version. |
