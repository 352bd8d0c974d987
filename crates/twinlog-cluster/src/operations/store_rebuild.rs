//! Rebuilds the metadata of a lost store from the caches of the nodes (R13).
//!
//! Each leader creates its own register, once both replicas have committed a paired subterm that names the new store
//! identity. A replica that has rebooted does nothing before it has read the register, so the operator's side creates
//! that of its group.

use std::collections::BTreeSet;

use twinlog_consensus::{
    Epoch, Generation, GroupId, LogIndex, LogPosition, LogReport, NodeId, Register, ReplicaId, ReplicationSet,
    StorageId, StoreId, Subterm, TailBinding, Term,
};
use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor, NodeInfo, ReplicaRole, ReplicaStatus};
use twinlog_witness::{StoredMetadata, WitnessError};

use crate::metadata::{
    check_editable, check_supported,
    rebuild::{build_rebuilt_metadata, is_cached_form},
    write::install_metadata,
};
use crate::reports::{
    GroupReplicas, NodeReports, find_format_version, get_node_info, index_replicas, list_active_nodes,
    list_possible_holders, lists_replicas,
};
use crate::{ClusterEditor, ClusterError};

/// What [`ClusterEditor::rebuild_store`] has to do.
#[derive(Debug)]
pub enum StoreCondition {
    /// The store is empty, or holds this outdated metadata. It needs a new identity.
    Lost(Option<StoredMetadata>),
    /// Nothing shows a loss, or an earlier rebuild has stored this metadata already.
    Current(ClusterMetadata),
}

impl ClusterEditor {
    /// Compares the store with `cached_metadata`, the newest copy on any node. A backup with current
    /// metadata can hold outdated registers. A node that detects that deletes the store's identity (R17), and the
    /// operator can state it with `is_restored`.
    pub async fn check_store(
        &self,
        cached_metadata: &ClusterMetadata,
        is_restored: bool,
    ) -> Result<StoreCondition, ClusterError> {
        check_editable(cached_metadata)?;
        let reports = self.admin.collect_reports(cached_metadata).await;
        self.require_store_of_nodes(list_active_nodes(cached_metadata, &reports).map(|(node, _)| node)).await?;
        if let Some(stored) = self.witness.find_damaged_metadata(cached_metadata).await? {
            return Ok(StoreCondition::Lost(Some(stored)));
        }
        match self.witness.get_metadata().await? {
            Some(stored) if stored.metadata.cluster_id != cached_metadata.cluster_id => {
                Err(ClusterError::new_store_initialized(&stored.metadata))
            }
            Some(stored)
                if !is_restored
                    && (stored.metadata.version > cached_metadata.version
                        || is_cached_form(cached_metadata, &stored.metadata))
                    && self.witness.has_identity(StoreId(stored.metadata.store_id)).await? =>
            {
                Ok(StoreCondition::Current(stored.metadata))
            }
            Some(stored) => {
                self.check_other_installation(cached_metadata, &stored.metadata).await?;
                Ok(StoreCondition::Lost(Some(stored)))
            }
            None => Ok(StoreCondition::Lost(None)),
        }
    }

    /// Fails if a node is active at its address in `stored`, and also answers at another one in `cached`. The store then
    /// belongs to a copy of this cluster, or to its original.
    async fn check_other_installation(
        &self,
        cached: &ClusterMetadata,
        stored: &ClusterMetadata,
    ) -> Result<(), ClusterError> {
        let find_other_address = |node: &NodeDescriptor| {
            Some(cached.find_node(node.node_id)?.client_address.clone())
                .filter(|address| *address != node.client_address)
        };
        let (nodes, addresses): (Vec<_>, Vec<_>) =
            stored.nodes.iter().filter_map(|node| Some((node, find_other_address(node)?))).unzip();
        let mut reports = self.admin.collect_health_reports(stored.cluster_id, &nodes).await;
        reports.retain(|_, report| report.as_ref().is_ok_and(|status| status.inactive_reason.is_empty()));
        self.admin.check_endpoints(&addresses, stored.cluster_id, &reports).await.map(drop)
    }

    /// Creates the register of each group that has a rebooted or tail-bound replica, once both replicas have the rebuilt
    /// `metadata`.
    ///
    /// After a reboot that would hide an old disk, so it needs `are_disks_current`. A register that is left in the
    /// lost store must also admit the replicas.
    pub async fn create_awaited_registers(
        &self,
        metadata: &ClusterMetadata,
        are_disks_current: bool,
    ) -> Result<(), ClusterError> {
        let mut registers = build_awaited_registers(metadata, &self.admin.collect_reports(metadata).await);
        registers.retain(|awaited| awaited.is_pair_verified || are_disks_current);
        for is_epoch_shared in [false, true] {
            let selected = registers.iter().filter(|awaited| awaited.is_epoch_shared == is_epoch_shared);
            let selected: Vec<_> = selected.map(|awaited| (awaited.group_id, awaited.register.clone())).collect();
            let may_replace = |previous: Option<Register>, register: &Register| {
                previous.is_none_or(|previous| is_successor(&previous, register, is_epoch_shared))
            };
            self.witness.replace_registers(&selected, may_replace).await?;
        }
        Ok(())
    }

    /// Stores `cached_metadata` under a new identity if the store is lost, which invalidates every
    /// register. Then sends the stored metadata to the nodes, and returns it.
    pub async fn rebuild_store(
        &self,
        cached_metadata: &ClusterMetadata,
        condition: StoreCondition,
    ) -> Result<ClusterMetadata, ClusterError> {
        let metadata = match condition {
            StoreCondition::Current(metadata) => metadata,
            StoreCondition::Lost(stored) => self.store_new_identity(cached_metadata, stored).await?,
        };
        // A node that misses it reads it from the store later, but none does if the witness settings are wrong.
        let mut errors = self.admin.distribute_metadata(&metadata, |_| true).await;
        if errors.len() == metadata.nodes.len()
            && let Some(error) = errors.pop()
        {
            return Err(error);
        }
        errors.iter().for_each(|error| tracing::warn!(%error, "a node has not adopted the rebuilt metadata yet"));
        Ok(metadata)
    }

    async fn store_new_identity(
        &self,
        cached_metadata: &ClusterMetadata,
        stored: Option<StoredMetadata>,
    ) -> Result<ClusterMetadata, ClusterError> {
        self.witness.check_conditional_writes().await?;
        let stored_metadata = stored.as_ref().map(|stored| &stored.metadata);
        let newest =
            stored_metadata.filter(|stored| stored.version > cached_metadata.version).unwrap_or(cached_metadata);
        let mut metadata = build_rebuilt_metadata(newest, rand::random());
        let reports = self.admin.collect_reports(&metadata).await;
        let stored_format_version = stored_metadata.map_or(0, |stored| stored.format_version);
        metadata.format_version = find_format_version(cached_metadata, &reports).max(stored_format_version);
        check_editable(&metadata)?;
        check_supported(metadata.format_version)?;
        if stored.is_some() {
            self.require_visible_write(cached_metadata, &self.admin.collect_reports(cached_metadata).await).await?;
        }
        // A node that misses the rebuild would go on using the registers of its identity, and the others forget the
        // records with which they could detect the rollback. A second run would skip any step after the next write.
        let predecessors = [cached_metadata].into_iter().chain(stored_metadata);
        let revoked_store_ids: BTreeSet<u64> = predecessors
            .flat_map(|previous| previous.revoked_store_ids.iter().copied().chain([previous.store_id]))
            .collect();
        self.witness.revoke_identities(revoked_store_ids.iter().copied().map(StoreId)).await?;
        metadata.revoked_store_ids = revoked_store_ids.into_iter().collect();
        // The record of a former mount in a backup would take precedence over the metadata.
        for stored_node in stored_metadata.iter().flat_map(|stored| &stored.nodes) {
            let mount = metadata.find_node(stored_node.node_id).and_then(|node| node.mount);
            if mount.is_some() && mount != stored_node.mount {
                self.witness.delete_directory_record(stored_node.node_id).await.map_err(WitnessError::from)?;
            }
        }
        let is_written = install_metadata(&self.witness, stored.as_ref(), metadata.clone()).await?;
        is_written.then_some(metadata).ok_or(ClusterError::EditConflict { attempt_count: 1 })
    }
}

/// The register that a rebuild creates for a group whose replicas cannot.
pub struct AwaitedRegister {
    pub group_id: GroupId,
    pub register: Register,
    /// Whether the logs of both replicas end in the register's epoch.
    is_epoch_shared: bool,
    is_pair_verified: bool,
}

impl AwaitedRegister {
    /// Returns whether the register may replace the `previous` one of the lost store.
    pub fn may_replace(&self, previous: &Register) -> bool {
        is_successor(previous, &self.register, self.is_epoch_shared)
    }
}

/// Returns a register for each group whose best log, and the peer that it names, are reported and wait for one.
/// Any other replica has left the group.
pub fn build_awaited_registers(metadata: &ClusterMetadata, reports: &NodeReports) -> Vec<AwaitedRegister> {
    let build_register = |(group, replicas): (u32, GroupReplicas)| {
        let get_report = |node_id: &u32| {
            let report = decode_log_report(get_node_info(*node_id, reports)?, replicas.get(node_id)?);
            report.filter(|report| report.store_id.0 == metadata.store_id)
        };
        let best =
            replicas.keys().filter_map(get_report).max_by_key(|report| (report.generation, report.last_position))?;
        // A replica that is old or has seen a register sends no log report, and can still show that this pair is outdated.
        let has_later_epoch = |replica: &&ReplicaStatus| {
            let epoch = replica.last_epoch.unwrap_or_default();
            let epoch = Epoch { term: Term(epoch.term), subterm: Subterm(epoch.subterm) };
            (Generation(replica.generation), epoch) > (best.generation, best.last_position.epoch)
        };
        if best.generation.0 < metadata.get_generation(group) || replicas.values().any(has_later_epoch) {
            return None;
        }
        if best.is_move && !is_every_log_reported(metadata, reports, group, &replicas) {
            return None;
        }
        let pair = [get_report(&best.peer.node_id.0)?, best];
        let is_epoch_shared = pair[0].last_position.epoch == best.last_position.epoch;
        let is_pair_verified = pair.iter().all(|report| report.is_verified);
        Some(AwaitedRegister {
            group_id: GroupId(group),
            register: Register::from_log_reports(pair)?,
            is_epoch_shared,
            is_pair_verified,
        })
    };
    (0..).zip(index_replicas(metadata, reports)).filter_map(build_register).collect()
}

/// Returns whether the reports include the log of the learner of a move, which the lost store may have elected (R11).
/// No other log names that learner, and a later edit may have removed it from the placement.
fn is_every_log_reported(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    group: u32,
    replicas: &GroupReplicas,
) -> bool {
    let has_switched = |node: &NodeDescriptor| {
        matches!(reports.get(&node.node_id), Some(Ok(status)) if lists_replicas(status))
            && get_node_info(node.node_id, reports).is_some_and(|info| info.metadata_version >= metadata.version)
    };
    let is_intact = |node_id| replicas.get(&node_id).is_some_and(|replica| !replica.old);
    metadata.nodes.iter().all(has_switched)
        && list_possible_holders(metadata, group, replicas).into_iter().all(is_intact)
}

fn get_replica_id(info: &NodeInfo) -> ReplicaId {
    ReplicaId { node_id: NodeId(info.node_id), storage_id: StorageId(info.storage_id) }
}

fn decode_log_report(info: &NodeInfo, replica: &ReplicaStatus) -> Option<LogReport> {
    let report = replica.log_report?;
    let epoch = Epoch { term: Term(report.last_term), subterm: Subterm(report.last_subterm) };
    Some(LogReport {
        store_id: StoreId(report.store_id),
        replica_id: get_replica_id(info),
        peer: ReplicaId { node_id: NodeId(report.peer_node_id), storage_id: StorageId(report.peer_storage_id) },
        generation: Generation(replica.generation),
        term: Term(replica.term),
        last_position: LogPosition { epoch, index: LogIndex(replica.last_index) },
        is_solo: report.solo,
        is_move: report.moving,
        tail: match report.holder_node_id {
            Some(node_id) => TailBinding::Holder(ReplicaId {
                node_id: NodeId(node_id),
                storage_id: StorageId(report.holder_storage_id),
            }),
            None if report.tail_bound => TailBinding::Inherited,
            None => TailBinding::Unbound,
        },
        is_leader: replica.role() == ReplicaRole::Leader,
        is_verified: !replica.unverified,
    })
}

/// Returns whether `previous` is of an earlier store identity, and is of an earlier generation or admits the replicas
/// that `register` names. If both logs end in the epoch of a fence, the named one contains that of the fence's leader.
fn is_successor(previous: &Register, register: &Register, is_epoch_shared: bool) -> bool {
    let members = match register.replication_set {
        ReplicationSet::Alone(replica_id) => [replica_id; 2],
        ReplicationSet::Both(pair) => pair.get_members(),
    };
    let admits_members = previous.generation == register.generation
        && ((is_epoch_shared && previous.last_epoch == register.last_epoch)
            || members.into_iter().all(|member| previous.admits_candidate(member, register.last_epoch)));
    previous.store_id != register.store_id && (previous.generation < register.generation || admits_members)
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1 as api;

    use super::*;
    use crate::test_support::{create_editor, create_metadata};

    #[test]
    fn remaining_register_refuses_logs_that_lack_its_fence_and_is_kept_if_it_is_of_the_new_store() {
        let create_register = |store_id, node_id, subterm| Register {
            store_id: StoreId(store_id),
            generation: Generation(1),
            term: Term(1),
            voted_for: None,
            last_epoch: Epoch { term: Term(1), subterm: Subterm(subterm) },
            replication_set: ReplicationSet::Alone(ReplicaId { node_id: NodeId(node_id), storage_id: StorageId(1) }),
            holder: None,
        };
        let fence = create_register(1, 0, 1);
        // A follower that has caught up in the solo epoch.
        assert_eq!([0, 1].map(|subterm| is_successor(&fence, &create_register(2, 1, subterm), true)), [false, true]);
        let is_successor = |previous: &Register, register: &Register| is_successor(previous, register, false);
        assert!(is_successor(&fence, &create_register(2, 0, 1)) && is_successor(&fence, &create_register(2, 1, 2)));
        let recovered = |store_id| Register { generation: Generation(2), ..create_register(store_id, 1, 0) };
        assert!(is_successor(&fence, &recovered(2)) && !is_successor(&recovered(1), &create_register(2, 1, 9)));
        for (store_id, node_id, subterm) in [(2, 0, 0), (2, 1, 1), (1, 0, 2)] {
            assert!(!is_successor(&fence, &create_register(store_id, node_id, subterm)));
        }
    }

    #[tokio::test]
    async fn store_is_lost_only_if_it_is_empty_outdated_or_declared_restored() {
        let editor = create_editor();
        let is_lost = async |version, is_restored| {
            let cached_metadata = ClusterMetadata { version, ..ClusterMetadata::default() };
            matches!(editor.check_store(&cached_metadata, is_restored).await.unwrap(), StoreCondition::Lost(_))
        };
        assert!(is_lost(2, false).await);
        editor.witness.create_metadata(ClusterMetadata { version: 2, ..ClusterMetadata::default() }).await.unwrap();
        assert!(!is_lost(1, false).await && !is_lost(2, false).await);
        assert!(is_lost(3, false).await && is_lost(2, true).await);
    }

    #[tokio::test]
    async fn rebuild_revokes_the_restored_identity() {
        let editor = create_editor();
        let metadata = ClusterMetadata { store_id: 7, format_version: 6, ..ClusterMetadata::default() };
        editor.witness.create_metadata(metadata.clone()).await.unwrap();
        let condition = editor.check_store(&metadata, true).await.unwrap();
        let rebuilt = editor.rebuild_store(&metadata, condition).await.unwrap();
        assert!(!editor.witness.has_identity(StoreId(7)).await.unwrap());
        assert!(editor.witness.has_identity(StoreId(rebuilt.store_id)).await.unwrap());
    }

    /// Returns the nodes that group 0's new register names, for rebooted `replicas` of a node, its peer and its last term.
    fn list_resumed_nodes(metadata: &ClusterMetadata, replicas: &[(u32, u32, u64)]) -> BTreeSet<u32> {
        let create_report = |&(node_id, peer_node_id, last_term)| {
            let log_report = Some(api::LogReport { peer_node_id, last_term, ..Default::default() });
            let replica = ReplicaStatus { generation: 1, unverified: true, log_report, ..Default::default() };
            let info = Some(NodeInfo { node_id, ..Default::default() });
            (node_id, Ok(api::NodeStatus { info, replicas: vec![replica], ..Default::default() }))
        };
        let reports = replicas.iter().map(create_report).collect();
        match build_awaited_registers(metadata, &reports).pop().map(|awaited| awaited.register.replication_set) {
            Some(ReplicationSet::Both(pair)) => pair.get_members().map(|id| id.node_id.0).into(),
            _ => BTreeSet::new(),
        }
    }

    #[test]
    fn only_the_pair_of_the_best_log_and_of_the_recorded_generation_resumes() {
        let mut metadata = create_metadata(2, 1);
        assert_eq!(list_resumed_nodes(&metadata, &[(0, 3, 2), (2, 0, 1), (3, 0, 2)]), [0, 3].into());
        assert_eq!(list_resumed_nodes(&metadata, &[(0, 2, 1), (2, 0, 1), (3, 1, 2)]), [].into());
        metadata.generations.insert(0, 2);
        assert_eq!(list_resumed_nodes(&metadata, &[(0, 3, 2), (3, 0, 2)]), [].into());
    }

    #[test]
    fn log_in_a_move_epoch_resumes_only_if_every_node_answers() {
        let metadata = create_metadata(2, 1);
        let create_report = |node_id| {
            let log_report =
                Some(api::LogReport { peer_node_id: node_id ^ 2, solo: true, moving: true, ..Default::default() });
            let replica = ReplicaStatus { generation: 1, unverified: true, log_report, ..Default::default() };
            let info = Some(NodeInfo { node_id, metadata_version: metadata.version, ..Default::default() });
            let replicas = Vec::from_iter((node_id % 2 == 0).then_some(replica));
            (node_id, Ok(api::NodeStatus { info, replicas, ..Default::default() }))
        };
        for (node_count, expected_count) in [(4, 1), (3, 0)] {
            let reports = (0..node_count).map(create_report).collect();
            assert_eq!(build_awaited_registers(&metadata, &reports).len(), expected_count);
        }
    }

    #[tokio::test]
    async fn store_with_other_contents_under_the_cached_version_is_lost() {
        let editor = create_editor();
        editor.witness.create_metadata(ClusterMetadata::default()).await.unwrap();
        let retention = Some(api::RetentionPolicy { max_age_ms: 1, ..Default::default() });
        let condition = editor.check_store(&ClusterMetadata { retention, ..Default::default() }, false).await;
        assert!(matches!(condition, Ok(StoreCondition::Lost(Some(_)))), "{condition:?}");
    }
}
