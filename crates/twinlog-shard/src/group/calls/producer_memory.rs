//! Keeps the producers of all replicas of a node within their share of its memory budget.
//!
//! A follower cannot refuse what its leader has logged. So each node reports the limits that its memory allows, and a
//! leader applies the lower of its own and its peer's.

use twinlog_state_machine::{ProducerId, ProducerLimits};
use twinlog_storage::ProducerMemory;

use crate::context::ShardContext;
use crate::group::Group;

/// The most memory of one group's producers. Their encoding is smaller, and must fit into a frame.
const MAX_GROUP_BYTES: u32 = 12 << 20;
/// Once half of the node's share is used, a producer may hold this fraction of the rest in each group.
const FREE_MEMORY_DIVISOR: u64 = 1024;

/// What a node's memory allows in each of its groups. `None` leaves only the limits that always apply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct NodeLimits {
    pub max_group_bytes: Option<u32>,
    pub max_producer_bytes: Option<u32>,
}

impl From<ProducerMemory> for NodeLimits {
    fn from(ProducerMemory { used_bytes, budget_bytes, replica_count }: ProducerMemory) -> Self {
        let convert_limit = |limit: u64| u32::try_from(limit).ok().filter(|limit| *limit < MAX_GROUP_BYTES);
        // Expiring the producers beyond an equal share of half the budget frees at least the other half.
        let group_bytes =
            if used_bytes > budget_bytes { budget_bytes / 2 / replica_count.max(1) } else { budget_bytes / 4 };
        let mut limits = Self { max_group_bytes: convert_limit(group_bytes), max_producer_bytes: None };
        if used_bytes >= budget_bytes / 2 {
            limits.max_producer_bytes = convert_limit(budget_bytes.saturating_sub(used_bytes) / FREE_MEMORY_DIVISOR);
        }
        limits
    }
}

impl ShardContext {
    /// Returns the limits that this node's memory sets on the producers of its groups.
    pub(crate) fn get_node_producer_limits(&self) -> NodeLimits {
        self.storage.get_producer_memory().into()
    }
}

impl Group {
    /// Returns the limits on the group's producers.
    pub(crate) fn get_producer_limits(&self, context: &ShardContext) -> ProducerLimits {
        let own_limits = context.get_node_producer_limits();
        let report = self.get_peer_report(context).extension;
        let select_lower = |own: Option<u32>, peer: Option<u32>| {
            own.unwrap_or(MAX_GROUP_BYTES).min(peer.unwrap_or(MAX_GROUP_BYTES)) as usize
        };
        ProducerLimits {
            max_producer_count: context.config.max_producers_per_group,
            max_group_bytes: select_lower(own_limits.max_group_bytes, report.max_group_producer_bytes),
            max_producer_bytes: select_lower(own_limits.max_producer_bytes, report.max_producer_bytes),
        }
    }

    /// Logs the expiry of the producers that exceed `limits` once `requester` is among them.
    pub(crate) fn expire_excess_producers(
        &mut self,
        context: &mut ShardContext,
        limits: &ProducerLimits,
        requester: Option<ProducerId>,
    ) {
        let Some(leader) = &self.leader_state else { return };
        let producer_ids = limits.select_excess_producers(&leader.state, requester);
        if producer_ids.is_empty() {
            return;
        }
        let producer_bytes = leader.state.get_producer_bytes();
        if producer_bytes > limits.max_group_bytes {
            tracing::warn!(
                group = self.id.0,
                count = producer_ids.len(),
                producer_bytes,
                limit_bytes = limits.max_group_bytes,
                "expiring producers whose results exceed the group's share of memory_budget_mb"
            );
        }
        let command = context.encoder.encode_producer_expiry(&leader.state.list_expiry_ids(&producer_ids));
        self.append_untimed_command(context, command);
    }

    /// Returns whether the group has more producer state than a transfer may carry.
    /// Only release 0.1 can have written such a state, which the leader's maintenance then reduces.
    pub(crate) fn has_oversized_state(&self, context: &ShardContext) -> bool {
        context.get_log(self.id).get_state().get_producer_bytes() > 2 * MAX_GROUP_BYTES as usize
    }
}
