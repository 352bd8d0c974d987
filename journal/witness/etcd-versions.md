# Which versions of etcd twinlog accepts

0.4.0 accepted every version, and was tested on 3.4.16, which lost a confirmed put in a crash. etcd's changelog has these fixes:

| Defect | Fixed in |
|---|---|
| A member lacks committed transactions after a kill | 3.5.3 |
| A single member loses a confirmed write | 3.4.21, 3.5.5 |
| Corruption if a snapshot arrives during a defragmentation | 3.4.38, 3.5.23, 3.6.5 |
| A stale read after a pause | 3.4.42, 3.5.28, 3.6.9 |
| A stale read from a leader that has removed itself, and left one voter | 3.5.36 |

## Stale reads

A stale read lets a forgotten leader answer. A read in a nested transaction passes through etcd's log, and so is immune. But it costs a flush on a majority for each read
and probe, and would admit only four or five more patch releases per minor version. It was not measured. So the fourth row is the minimum, which also covers
a single member. For the last row, [reads pass through the log](../bugs/witness/etcd-member-removal-serves-stale-read.md) while etcd has two voters.

## The check

Any member can lead or send its snapshot, so a client checks all: the one that it connects to before the first call, and every 10 s each endpoint and advertised URL.
A silent member passes, since the store must tolerate its failure. So a member that appears later can take part for 10 s. With three members, 600 nodes add 240 calls/s.

The first design read the version from `Status` alone, and failed four tests with authentication. By etcd's source, `Status` needs the role `root` in 3.4.42 and later, 3.5.28 to 3.5.31 and
3.6.0 to 3.6.11. Of those, only 3.6.0 to 3.6.8 are too old, and only they let any user call `Compact`. So after a denial, a compaction at a future revision decides.
That rejection was read in the source, and not run. `GET /version` needs no permission, but a gRPC port may not serve it.

The same replies show endpoints of different clusters. Only etcd's HTTP port [shows `--unsafe-no-fsync`](../bugs/witness/unsafe-no-fsync-is-accepted.md).
