# An outside check of tail replicas

A model that wrote none of the code ran 54 recorded histories on `f3d1865f`: 4 nodes, 1 group, the CAS service, both nodes of the other rack killed, and about 200 payments/s.
Each copy of the survivor was taken directly after it wrote its record. The driver is not in the repository.

| Fault | Runs | Result |
|---|---|---|
| Survivor restored from a copy of 50 ms or 2 s, with and without its marker | 8 | Unavailable |
| 50 ms with its marker, while the holder is paused or killed | 3 | **Payments lost, offsets reused, stale reads** |
| 400 ms or 2 s with its marker, holder paused | 3 | Unavailable |
| 50 ms, with the holder restarted, rebooted or (without a marker) paused, or the peer returning | 8 | Unavailable |
| Holder killed, paused, wiped or restored | 10 | Resumes within 120 ms |
| Survivor cut off from the witness | 2 | No acknowledgement and no read |
| Power loss of both | 2 | Resumes in 2 s |
| Clone of 50 ms with its marker, holder running | 4 | **6 to 12 payments lost, offsets reused, stale reads** |
| Clone of 400 ms or 2 s with its marker, or any clone without | 14 | The clone does not serve |

- Neither the logs nor the status report those losses. The holder has the lost entries, but a verified survivor skips the seal if it cannot connect to it.
  The holder probably keeps its link to the original, which would explain why a clone needs no second fault.
- In 3 of 3 runs, a clone of 50 ms without a marker, started while the original was cut off from the witness, left the original `incomplete`, also after its restart.
- One clone reconnected to the holder 460 times in 5.5 s.

Not tested: more than one group, full disks, corruption, drains, `recover`, `rebuild-store`, the upgrade during a cut, etcd and S3.

## Retained tails, repair and takeover

Another model that wrote none of the code read it, and ran about 140 histories with a driver (`scripts/tail-faults/run.py` at 5ea4e595): 6 nodes, 12 groups, the CAS service, a debug build and a busy machine.
Each replica of the survivor's 4 groups had its own writer and reader, for 200 to 1,600 payments per run. Two of those groups got only reads from the cut until the fault, so that T9 applied.
The check requires each acknowledged payment once at its offset, no reply older than one that preceded its call, and paired groups at the end.

| Promise | Faults | Result |
|---|---|---|
| No single fault in a cut loses a write or gives a stale read | Survivor or holder killed, rebooted, stopped, paused, cut from nodes, witness or both, full, wiped, restored or cloned with and without its marker, or with a corrupt WAL record | Held |
| A protected write survives the survivor's disk | A wipe after restarts, restores and corruption of either node, also with tail files | Held |
| The same | A wipe, and then a full disk of the holder | **118 payments lost**, [fixed](../bugs/tails/holder-trims-only-copy.md) |
| A lossless plan is lossless | Survivor wiped, or paused, killed or rebooted and back later | Held |
| A complete tail needs no forced recovery | Holder killed or wiped, the next one filled, survivor wiped | **Broken**, [fixed](../bugs/tails/fenced-peer-checks-former-holder.md) |
| A restored survivor repairs itself | With and without its marker | Held |
| The peer takes over by default only without a write, and otherwise with `shard.tail_takeover` | Survivor killed, paused, isolated or wiped | Held. The time was not measured. |
| T9 shows a copy of the holder from before the first command | Holder restored with its marker beside a dead survivor, or cloned | No takeover. In 3 runs the clone was seen to reach the peers. |

`recover --group` also advised `--accept-data-loss` for a group that had just taken over by itself. It now skips that group.

After these fixes, 50 of 51 runs passed. In the other, a group without clients waited for a lossless `recover` after the wipe of its survivor, and 8 repeats did not show that again.
By the code its tail had a command, probably a timestamp entry from between the cut and the idle fence. That is not fixed, and the driver still fails on it.

One earlier run lost unprotected writes in a forced recovery, because the driver had discarded the disk of a clone that led. It now keeps that disk.
Its first 60 runs cut only the connections that a node dials, so those with cuts within the rack were repeated.

Still open:

- `tail_protected` can be revoked. A survivor that loses its holder fences with another or with none, and the old tail is then deleted. Keeping it would need a register that names both.
- A survivor that is cut off from all nodes and the witness, but answers the operator, counts as the leader. `recover` refuses until it is stopped.

Not tested: reverts with memory, corrupt tail files, an exceeded budget, large tails, peak load, drains and moves during a cut, transfers, `rebuild-store`, the upgrade, etcd and S3.

### Changed tests

| Test | Finding |
|---|---|
| `work_per_node_is_constant_*` | Allows 4 register calls per group instead of 3 by default, a real cost of the takeover by one rack. The old limit holds without that setting, up to 100 nodes. |
| `leaders_stay_without_the_setting_or_on_a_slow_witness` | Was loosened to 3 changed leaders. `every_busy_leader_stays_without_the_setting` now requires 0 under load. The slow witness keeps the loose limit. |
| The client's routing tests | As strict, for the new delays. |
| The model's and the simulator's tail tests | As strict on safety. They no longer require a restarted survivor to resume without its holder, which the fix for clones gave up. |
