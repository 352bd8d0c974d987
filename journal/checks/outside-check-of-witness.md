# An outside check of the witness, the metadata deltas and lost racks

A model that wrote none of the code read it, and recorded clients' calls on real processes under faults. It used development builds of `bde755c2`, of that with the fix below,
and of `262d2da7`, on a busy machine at up to about 1,000 calls/s. The drivers are not in the repository. **It found no loss and no wrong answer.**

## The one bug

No cluster switched the CAS service to its WAL, or deferred a record write. `DelayedStore`, which wraps a node's store until its mount check, inherited the default
`execute_deferrable`. Every test of the switch called the store directly. The check noticed it because it counted the WAL files after each run.
`nodes_of_a_new_cluster_switch_the_service_to_its_wal` fails without the fix, and a lint now requires both wrappers to implement every method.

## Promises and results

The first row calls the service directly. Each other row has runs from before and after the fix.

| Promise | Faults | Result |
|---|---|---|
| A confirmed CAS write stays, one writer wins, and reads are current | Kills, reboots and pauses of up to three processes; power cuts on ext4 images; full disks; one process's WAL with a flipped bit, zeroed, truncated or deleted; a mix with 0.4.0 and then the format switch | Holds for 60,000 writes and 293,000 reads |
| A survivor without the witness acknowledges nothing (4) | 24 cuts or pauses of a majority, on two nodes | No acknowledgement and no read |
| A restored two-node survivor is detected (1, 3) | 6 copies from just before its last acknowledgements, with and without the marker | It serves nothing |
| So is a cloned one (2, 3) | 8 current or slightly older clones, with pauses of either copy | One copy serves, and no offset repeats |
| A returning rack serves nothing stale (3, 5) | 24 kills, pauses and cuts of a rack with `evacuate-rack`, of which 12 colocated groups | No violation, and all groups move back |
| `replace-rack` loses nothing | 6 runs: a dead, paused or running rack, a new name, returning old nodes, `rebuild-store` | The new rack alone has every payment |
| The upgrade from 0.4.0 has a step back | 4 runs with moves, 2 of them on a CAS service of 0.4.0 | It works. No WAL or delta file exists before it |
| `rebuild-store` keeps the placement | After those: a power loss, a lost store, and half of the delta files corrupt | Unchanged |
| All five | 19 histories with 690,000 calls: the lost racks above, random faults, power cuts, lost and restored stores and disks | No loss or wrong answer |

## Failures of the history checker

- It compared the new `logical_time` with records from which it omits that field. It now compares the field where both have it.
- It took two copies during the outage of a rack as false. That rule is now off during an evacuation, so the count of copies is not checked there. No second tester reviewed either change.
- All 5 histories with 600 groups failed for `Batch` calls without a reply 4 s after their deadline. A proxy in the last saw every reply within 0.34 s of its deadline,
  while the Python load generator missed 460. So the generator was behind.

## The weaker detection of pipelined writes

By reading only: the case in `pipelined-record.md` is a window that 0.4.0 lacks. A restore of the CAS service ends its connections, and no client resends a write.
So the late pipeline must come from a buffering proxy, from a memory image, or from uncommitted entries of the backup that an election has discarded. A loss then also needs
a revert of that node's disk, a restore within its next eight records, and the other conditions of the documented window of a restored store.

## Changed tests

None of the changed integration tests of these parts is weaker. The two that force a snapshot exceed the new size threshold, `newer_metadata_does_not_lower_the_format_version`
also checks the store, and the random faults run on both storage formats. The admission tests of the CAS service run only on format 1.

## Not tested

etcd, S3, TLS, peak load, more than 8 nodes, clones with their memory, failed flushes of the WAL, an evacuation onto nearly full disks, transfers and holds,
and the two new fuzz targets. Clients' deltas were covered only by the correctness of their replies.
