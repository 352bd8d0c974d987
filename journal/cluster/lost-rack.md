# Both copies in one rack while the other is lost

## Problem

The controller treated the failure of a rack as temporary and moved nothing, and every move stayed within a rack. So after a fire
all 4,000 groups stayed on one disk each until new machines arrived. With 300 surviving nodes, a disk fails within days.

## Design

The protocol does not know racks, so nothing in it changes: a group is *colocated* by an ordinary move (R11).

- **No new state.** A colocated placement is its own record. It makes every planner move a copy back once half of the other rack's
  nodes work, and it shortens the controller's timeout, so that a controller continues after an interrupted command or its own restart.
- **The planner chose the staying replica by rack.** It now uses the leader's pair and the placement, which gives the same result for a pair that spans both racks.
- **A quarter of each disk stays free.** A full disk stops payments, and no operation drops a second copy.
- **`replace-rack` renames the old nodes' rack** and drains them, in the edit that adds the new nodes.
- **Four hours** is longer than a planned power cut. The evacuation copies everything, where a returning rack would have caught up.

## Options that were rejected

- **A field `lost_rack` in the metadata.** Someone must clear it, it needs a merge rule, and two controllers on either side of a cut would set it differently.
- **A third rack during the replacement.** The failure detector, the clock and the controller all divide nodes into "my rack" and "the other".
- **Colocating whenever the own rack has no destination.** One dead node in a full rack would give up rack redundancy that a new node restores at once.

## What assumed that a pair spans both racks

| Place | Effect | Now |
|---|---|---|
| `restart-waves` | A wave stopped both replicas. | It separates the nodes of each group. |
| `record_recoveries` | A recovered leader outside the placement stayed unreachable. | It replaces a placed node. |
| The merge of a cache | It dropped a colocated placement as a conflict. | It keeps what the placing history had. |
| The inbound connectivity check | A leader that only sends fenced its peer. | It includes colocated peers. |
| Readiness | All nodes were unready during a witness outage. | The same |
| The limit on moves per node | Moves toward a rack that had failed again used up the capacity for their own reversal. The simulator found that deadlock. | They do not count. |
| `--safe-to-stop` | None: it uses the pairs. | |
| Detection of a rack cut | None: a colocated peer is fenced after 100 ms, like any single peer. | |
| The clock | It stays unconfirmed, as during any outage of a rack. | |

700 seeds of `lost_rack.rs` pass, in which the rack fails, returns and fails again during kills, pauses and cuts.

## What remains

- A tail's holder can be the node of the fenced replica, if the rack has only two nodes.
