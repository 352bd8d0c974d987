# Old disks, clones and restored stores: what the bugs taught

## Invariants

- A commit on one copy must leave a trace outside its disk. Without a tail, it [waits for the node's record in the store](recent-snapshot-loses-write.md), and [a read needs a later call on that record](replaced-machine-serves-stale-reads.md).
- By default, a restarted node [opens no peer link until the store has answered a read of its record](reverted-solo-disk-wins-vote.md).
- A node that starts after a restart of the store [waits until another node has confirmed its own record](restored-store-elects-fenced-replica.md).
- A write [has two copies only once the register no longer names the leader alone](restored-disk-loses-two-copy-writes.md).
- A pair commits without the witness, so [copies of both disks](unrecorded-windows.md) and [a follower's memory image](reverted-follower-wins-alone.md) can go undetected. Those entries prove which requirement a fix must give up.

## Recurring causes

- A restore also restored the evidence, such as [the restart marker](reverted-follower-wins-alone.md) or [a process's boot ID](resumed-cas-process-elects-fenced-replica.md).
- A value that was assumed unique repeated, as [etcd's term](etcdutl-restore-repeats-term.md) and [a generation](attested-node-repeats-generation.md) did.
- A check gave up after [a timeout](directory-from-before-rebuild-votes.md) or [failed writes](clone-pairs-beside-solo-reads.md), and the node went on unchecked.
- A node ran on the wrong directory, because its disk was [mounted late](late-mount-over-leftover-copy.md) or [hidden by another mount](parent-mount-hides-data-disk.md).
- Evidence from a wrong disk [made the right disk count as old](right-disk-behind-wrong-disks-marker.md).

## Rejected fixes

- [Waiting for another node after every start](restored-store-elects-fenced-replica.md) would keep a survivor from restarting while its peer is dead.
- [Allowing no paired commit before the register has the rejoin](unrecorded-windows.md) would stop a rejoined pair in a witness outage.
- [Writing the holder's record before each acknowledgement](memory-image-of-holder-elects-peer.md) would restore the write per batch that tails replace, which had a p99 of 19 ms.
- [Refusing every other file system](wrong-volume-counts-as-replaced-disk.md) would need an operator for each replaced disk.
