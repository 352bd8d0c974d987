//! Which nodes of a large rack call the key `takeover`.
//!
//! The calls of hundreds of nodes on one key would delay the fences. So a few *delegates* make them, and pass each result on in a
//! notice. Any other node calls the key only if no notice arrives in time.

use std::time::Duration;

use twinlog_consensus::NodeId;
use twinlog_proto::v1::ClusterMetadata;

/// In a rack of up to this many nodes, each is a delegate.
const DELEGATE_COUNT: usize = 24;
/// The time between the register reads of two consecutive nodes of a losing rack. It bounds their requests to 2,000 per second.
const CHECK_SPACING: Duration = Duration::from_micros(500);

/// Where a node is on the ring that the links to the holders form in its rack.
#[derive(Clone, Copy, Debug)]
pub(super) struct RingPosition {
    machine_index: usize,
    machine_count: usize,
    node_count: usize,
}

impl RingPosition {
    pub fn new(metadata: &ClusterMetadata, node_id: NodeId) -> Self {
        let node = metadata.find_node(node_id.0);
        let machines = node.map_or_else(Vec::new, |node| metadata.group_rack_by_machine(node));
        Self {
            machine_index: machines.iter().position(|machine| machine.contains(&node_id.0)).unwrap_or(0),
            machine_count: machines.len().max(1),
            node_count: machines.iter().map(Vec::len).sum(),
        }
    }

    /// Returns the number of machines from one with delegates to the next. All nodes of such a machine are delegates, because
    /// each is linked to other nodes of the next machines.
    fn get_spacing(self) -> usize {
        self.node_count.div_ceil(DELEGATE_COUNT).max(1)
    }

    pub fn is_delegate(self) -> bool {
        self.machine_index.is_multiple_of(self.get_spacing())
    }

    /// Returns the hop limit with which a notice reaches the nodes up to the next delegates, or 0 if the rack has only delegates.
    pub fn get_hop_limit(self) -> u32 {
        self.get_spacing() as u32 - 1
    }

    /// Returns the time from the expiry of the other rack's claim until this node reads its registers.
    pub fn get_check_delay(self) -> Duration {
        self.get_max_check_delay() * self.machine_index as u32 / self.machine_count as u32
    }

    pub fn get_max_check_delay(self) -> Duration {
        CHECK_SPACING * self.node_count as u32
    }
}
