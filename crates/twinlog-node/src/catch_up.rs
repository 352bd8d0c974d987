//! Decides whether a restarted node has caught up, so that a rolling restart may stop its peers.
//!
//! Only a leader knows whether its group is paired, so each check asks the other nodes of the pending groups.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};
use twinlog_cluster::AdminClient;
use twinlog_net::Network;
use twinlog_proto::v1::{ClusterMetadata, GetNodeStatusRequest, GroupState, NodeStatus, ReplicaRole, ReplicaStatus};

use crate::{metadata::MetadataCache, status::StatusReporter};

/// Half of the default timeout of a Kubernetes probe.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// A group without a leader keeps the node unready for this long, since it may never have one again.
const LEADER_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct CatchUpCheck {
    metadata: Arc<MetadataCache>,
    status: Arc<StatusReporter>,
    network: Network,
    had_metadata_at_start: bool,
    state: Mutex<CheckState>,
}

struct CheckState {
    /// A group never returns to this set, so a later failover does not make both of its nodes unready.
    pending_groups: Option<BTreeSet<u32>>,
    /// The first check since which no group was seen to lag.
    leaderless_since: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ReplicaProgress {
    /// The group stays available if its other node stops gracefully.
    CaughtUp,
    /// The other node has, or may have, a leader with writes that this replica lacks.
    Lagging,
    NoLeader,
}

/// What one check has learned from the other nodes of the pending groups.
struct RemoteReports {
    /// The current leader of each group that one of these nodes leads.
    leaders: BTreeMap<u32, ReplicaStatus>,
    silent_node_ids: BTreeSet<u32>,
}

/// What is known of the other nodes of one group.
#[derive(Clone, Copy, Debug, Default)]
struct PeerState<'a> {
    leader: Option<&'a ReplicaStatus>,
    /// One of them has not answered, and so may lead.
    is_silent: bool,
    /// One of them has a healthy peer link to this node.
    is_linked: bool,
}

impl CatchUpCheck {
    pub fn new(metadata: Arc<MetadataCache>, status: Arc<StatusReporter>, network: Network) -> Self {
        let state = Mutex::new(CheckState { pending_groups: None, leaderless_since: None });
        Self { had_metadata_at_start: metadata.get_current().is_some(), metadata, status, network, state }
    }

    /// Fails until each group of the node has caught up once.
    pub async fn check_groups(&self) -> Result<(), String> {
        let metadata = self.metadata.get_usable().map_err(|error| error.message)?;
        let CheckState { pending_groups, leaderless_since } = &mut *self.state.lock().await;
        let groups = pending_groups.get_or_insert_with(|| self.list_groups_to_check(&metadata));
        if groups.is_empty() {
            return Ok(());
        }
        let remote = self.fetch_remote_reports(&metadata, groups).await;
        let own_status = timeout(STATUS_TIMEOUT, self.status.get_node_status(GetNodeStatusRequest::default())).await;
        let own_status = own_status.map_err(|_| format!("the shard did not answer within {STATUS_TIMEOUT:?}"))?;
        let own_status = own_status.map_err(|error| error.message)?;
        let own_replicas: BTreeMap<_, _> = own_status.replicas.iter().map(|replica| (replica.group, replica)).collect();
        let linked_node_ids: BTreeSet<_> =
            own_status.peers.iter().filter(|peer| peer.healthy).map(|peer| peer.node_id).collect();
        let (own_node_id, mut lagging_group) = (self.metadata.get_node_id(), None);
        groups.retain(|&group| {
            if !metadata.list_placed_nodes(group).any(|node_id| node_id == own_node_id) {
                return false;
            }
            let has_node_in =
                |node_ids: &BTreeSet<u32>| metadata.list_placed_nodes(group).any(|id| node_ids.contains(&id));
            let peer = PeerState {
                leader: remote.leaders.get(&group),
                is_silent: has_node_in(&remote.silent_node_ids),
                is_linked: has_node_in(&linked_node_ids),
            };
            let progress = classify_replica(own_node_id, own_replicas.get(&group).copied(), peer);
            if progress == ReplicaProgress::Lagging {
                lagging_group.get_or_insert(group);
            }
            progress != ReplicaProgress::CaughtUp
        });
        *leaderless_since = lagging_group.is_none().then(|| leaderless_since.unwrap_or_else(Instant::now));
        let is_waiting = leaderless_since.is_none_or(|time| time.elapsed() < LEADER_TIMEOUT);
        let Some(group) = lagging_group.or(groups.first().copied()).filter(|_| is_waiting) else { return Ok(()) };
        let mut reason =
            format!("{} groups have not caught up since the node's start, such as group {group}", groups.len());
        if let Some(node_id) = metadata.list_placed_nodes(group).find(|id| remote.silent_node_ids.contains(id)) {
            reason += &format!(", whose node {node_id} does not answer at its client address");
        }
        Err(reason)
    }

    /// The first process of a node of `cluster init` has missed nothing.
    fn list_groups_to_check(&self, metadata: &ClusterMetadata) -> BTreeSet<u32> {
        let info = self.status.get_node_info();
        let is_initial =
            metadata.find_node(info.node_id).is_some_and(|node| node.initial_storage_id == info.storage_id);
        if is_initial && !self.had_metadata_at_start {
            return BTreeSet::new();
        }
        let placements = metadata.list_placements();
        placements
            .filter(|(_, placement)| placement.list_node_ids().any(|node_id| node_id == info.node_id))
            .map(|(group, _)| group)
            .collect()
    }

    async fn fetch_remote_reports(&self, metadata: &ClusterMetadata, groups: &BTreeSet<u32>) -> RemoteReports {
        let mut node_ids: BTreeSet<u32> = groups.iter().flat_map(|group| metadata.list_placed_nodes(*group)).collect();
        node_ids.remove(&self.metadata.get_node_id());
        let admin = AdminClient::new(self.network.clone());
        let nodes: Vec<_> = node_ids.into_iter().filter_map(|node_id| metadata.find_node(node_id)).collect();
        let requests = nodes.iter().map(|node| timeout(STATUS_TIMEOUT, admin.get_node_status(&node.client_address)));
        let (mut leaders, mut silent_node_ids) = (Vec::new(), BTreeSet::new());
        for (node, result) in nodes.iter().zip(join_all(requests).await) {
            match result {
                Ok(Ok(NodeStatus { replicas, .. })) => {
                    leaders.extend(replicas.into_iter().filter(|replica| replica.role() == ReplicaRole::Leader));
                }
                _ => silent_node_ids.extend([node.node_id]),
            }
        }
        leaders.sort_by_key(|leader| (leader.generation, leader.term));
        RemoteReports { leaders: leaders.into_iter().map(|leader| (leader.group, leader)).collect(), silent_node_ids }
    }
}

/// `own` is the replica of `node_id`.
fn classify_replica(node_id: u32, own: Option<&ReplicaStatus>, peer: PeerState) -> ReplicaProgress {
    if own.is_some_and(|own| own.role() == ReplicaRole::Leader && own.state() != GroupState::Unavailable) {
        return ReplicaProgress::CaughtUp;
    }
    let Some(leader) = peer.leader.filter(|leader| leader.state() != GroupState::Unavailable) else {
        let may_have_leader = peer.leader.is_some() || peer.is_silent;
        let lacks_writes =
            own.is_none_or(|own| own.old || own.role() == ReplicaRole::Learner || !own.fencing_node_ids.is_empty());
        let may_lag = may_have_leader && (lacks_writes || peer.is_linked);
        return if may_lag { ReplicaProgress::Lagging } else { ReplicaProgress::NoLeader };
    };
    // An idle leader may still report its pair with the node's previous process.
    let is_following = own.is_some_and(|own| {
        !own.unverified && !own.old && (own.generation, own.term) == (leader.generation, leader.term)
    });
    if leader.state() == GroupState::Paired && (is_following || !leader.pair_node_ids.contains(&node_id)) {
        ReplicaProgress::CaughtUp
    } else {
        ReplicaProgress::Lagging
    }
}

#[cfg(test)]
mod tests {
    use super::{ReplicaProgress::*, *};

    fn create_leader(state: GroupState) -> Option<ReplicaStatus> {
        Some(ReplicaStatus {
            role: ReplicaRole::Leader.into(),
            state: state.into(),
            pair_node_ids: vec![0, 1],
            ..Default::default()
        })
    }

    #[test]
    fn replica_has_caught_up_once_it_leads_or_its_leader_is_paired_with_it() {
        let follower = Some(ReplicaStatus::default());
        let cases = [
            (follower.clone(), create_leader(GroupState::Paired), CaughtUp),
            (follower.clone(), create_leader(GroupState::CatchingUp), Lagging),
            (follower.clone(), create_leader(GroupState::Solo), Lagging),
            (follower.clone(), create_leader(GroupState::Unavailable), NoLeader),
            (follower, None, NoLeader),
            (None, create_leader(GroupState::Paired), Lagging),
            (
                Some(ReplicaStatus { unverified: true, ..Default::default() }),
                create_leader(GroupState::Paired),
                Lagging,
            ),
            (create_leader(GroupState::Solo), None, CaughtUp),
            (create_leader(GroupState::Unavailable), None, NoLeader),
        ];
        for (own, leader, expected) in cases {
            let peer = PeerState { leader: leader.as_ref(), ..Default::default() };
            assert_eq!(classify_replica(0, own.as_ref(), peer), expected, "{own:?}, {leader:?}");
        }
        let leader = create_leader(GroupState::Paired);
        let peer = PeerState { leader: leader.as_ref(), ..Default::default() };
        assert_eq!(classify_replica(2, None, peer), CaughtUp, "a future member");
    }

    #[test]
    fn replica_that_lacks_writes_lags_while_its_other_node_may_lead() {
        let silent_peer = PeerState { is_silent: true, ..Default::default() };
        let stalled_leader = create_leader(GroupState::Unavailable);
        let stalled_peer = PeerState { leader: stalled_leader.as_ref(), ..Default::default() };
        let incomplete_replicas = [
            None,
            Some(ReplicaStatus { fencing_node_ids: vec![1], ..Default::default() }),
            Some(ReplicaStatus { old: true, ..Default::default() }),
            Some(ReplicaStatus { role: ReplicaRole::Learner.into(), ..Default::default() }),
        ];
        for own in incomplete_replicas {
            let results =
                [silent_peer, stalled_peer, PeerState::default()].map(|peer| classify_replica(0, own.as_ref(), peer));
            assert_eq!(results, [Lagging, Lagging, NoLeader], "{own:?}");
        }
        let follower = ReplicaStatus::default();
        assert_eq!(classify_replica(0, Some(&follower), silent_peer), NoLeader);
        assert_eq!(classify_replica(0, Some(&follower), PeerState { is_linked: true, ..silent_peer }), Lagging);
    }
}
