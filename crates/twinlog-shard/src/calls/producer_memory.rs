//! Keeps the producers of all replicas of a node within their share of its memory budget.

use twinlog_state_machine::{ProducerId, ProducerLimits};

use crate::group::Group;
use crate::host::Host;

/// The most memory of one group's producers. Their encoding is smaller, and must fit into a frame.
const MAX_GROUP_BYTES: usize = 16 << 20;

impl Group {
    /// Returns the limits on the group's producers.
    pub(super) fn get_producer_limits(&self, host: &Host) -> ProducerLimits {
        ProducerLimits {
            max_producer_count: host.config.max_producers_per_group,
            soft_limit_bytes: MAX_GROUP_BYTES / 2,
            hard_limit_bytes: MAX_GROUP_BYTES,
        }
    }

    /// Logs the expiry of the producers that exceed the group's limits once `requester` is among them.
    pub(crate) fn expire_excess_producers(&mut self, host: &mut Host, requester: Option<ProducerId>) {
        let Some(tail) = &self.tail else { return };
        let producer_ids = self.get_producer_limits(host).select_excess_producers(&tail.state, requester);
        if !producer_ids.is_empty() {
            let command = host.calls.encoder.encode_producer_expiry(&producer_ids);
            self.append_command(host, command);
        }
    }
}
