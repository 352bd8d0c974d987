//! Finds the tails that a forced recovery must append. The register names only the latest (T8).

use std::collections::BTreeSet;

use twinlog_proto::v1::{ClusterMetadata, NodeStatus, RetainedTail};

use crate::{
    NodeReports,
    reports::{GroupReplicas, list_possible_holders},
};

/// An inactive process answers no seal, because its disk may be a copy.
fn can_send_tails(status: &NodeStatus) -> bool {
    status.inactive_reason.is_empty()
}

pub(super) fn list_retained_tails(reports: &NodeReports, group: u32) -> Vec<RetainedTail> {
    let tails = reports.values().flatten().filter(|status| can_send_tails(status)).flat_map(|status| {
        let start_index = status.retained_tails.partition_point(|tail| tail.group < group);
        status.retained_tails[start_index..].iter().take_while(move |tail| tail.group == group)
    });
    tails.copied().collect()
}

/// Returns the holder candidates of the nodes of `group` whose tails a recovery cannot get.
pub(super) fn list_unavailable_holders(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    group: u32,
    replicas: &GroupReplicas,
) -> Vec<u32> {
    let member_ids = list_possible_holders(metadata, group, replicas);
    let candidate_ids: BTreeSet<u32> =
        member_ids.into_iter().flat_map(|node_id| metadata.list_holder_candidates(node_id)).collect();
    let is_available = |node_id: &u32| reports.get(node_id).into_iter().flatten().any(can_send_tails);
    candidate_ids.into_iter().filter(|node_id| !is_available(node_id)).collect()
}
