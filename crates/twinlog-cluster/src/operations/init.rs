//! Creates the registers and the metadata of a new cluster.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use twinlog_consensus::{GroupId, NodeId, Pair, Register, ReplicaId, StorageId, StoreId};
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{ClusterMetadata, EditHistory, HashRangeMap, NodeDescriptor, NodeInfo, RetentionPolicy};
use twinlog_witness::Witness;
use xxhash_rust::xxh3::Xxh3;

use crate::paced_calls::join_paced;
use crate::{
    AdminClient, ClusterError, MAX_GROUP_COUNT, create_placement,
    metadata::{
        addresses::check_initial_addresses,
        changes::{describe_node, record_mount},
        check_format_support,
        leader_rack::{choose_default_leader_rack, set_leader_rack},
        write::install_metadata,
    },
};

const NODE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The parameters of [`initialize_cluster`].
#[derive(Clone, Debug)]
pub struct InitOptions {
    /// The client address of every node.
    pub node_addresses: Vec<String>,
    pub group_count: u32,
    pub retention: RetentionPolicy,
    /// The rack of all preferred leaders, or [`twinlog_proto::BOTH_RACKS`]. The default depends on the cluster's shape.
    pub leader_rack: Option<String>,
    /// Makes the groups reject clients until a restore has opened them.
    pub is_for_restore: bool,
    /// How long to wait for nodes that are still starting.
    pub node_start_timeout: Duration,
}

impl InitOptions {
    /// Returns options without retention that wait 30 s for the nodes.
    pub fn new(node_addresses: Vec<String>, group_count: u32) -> Self {
        let node_start_timeout = Duration::from_secs(30);
        Self {
            node_addresses,
            group_count,
            retention: RetentionPolicy::default(),
            leader_rack: None,
            is_for_restore: false,
            node_start_timeout,
        }
    }
}

/// Creates a cluster, and returns its metadata once every node has it. Elections follow after that.
///
/// A repeated call with the same nodes and options completes an interrupted one, and otherwise
/// changes nothing.
pub async fn initialize_cluster(
    admin: &AdminClient,
    witness: &Witness,
    options: &InitOptions,
) -> Result<ClusterMetadata, ClusterError> {
    check_group_count(options.group_count)?;
    let deadline = Instant::now() + options.node_start_timeout;
    let infos = join_paced(options.node_addresses.iter().map(|address| wait_for_node(admin, address, deadline))).await;
    let infos = infos.into_iter().collect::<Result<Vec<_>, _>>()?;
    let metadata = initialize_store(witness, &infos, options).await?;
    match admin.distribute_metadata(&metadata, |_| true).await.pop() {
        Some(error) => Err(error),
        None => Ok(metadata),
    }
}

async fn wait_for_node(admin: &AdminClient, address: &str, deadline: Instant) -> Result<NodeInfo, ClusterError> {
    loop {
        match admin.get_node_info(address).await {
            Err(_) if Instant::now() < deadline => sleep(NODE_POLL_INTERVAL).await,
            result => return result,
        }
    }
}

async fn initialize_store(
    witness: &Witness,
    infos: &[NodeInfo],
    options: &InitOptions,
) -> Result<ClusterMetadata, ClusterError> {
    let mut metadata = build_initial_metadata(infos, options.group_count, rand::random_range(1..=u64::MAX))?;
    check_initial_addresses(&metadata.nodes)?;
    metadata.retention = Some(options.retention);
    metadata.created_for_restore = options.is_for_restore;
    let format_version = ClusterVersion::OLDEST.get_number();
    for info in infos {
        check_format_support(info, format_version)
            .map_err(|reason| ClusterError::NodeTooOld { reason, format_version })?;
    }
    metadata.format_version =
        infos.iter().map(|info| info.newest_format_version).fold(metadata.format_version, u32::min);
    metadata.edit_history = Some(EditHistory::default());
    let leader_rack = options.leader_rack.clone().unwrap_or_else(|| choose_default_leader_rack(&metadata, infos));
    set_leader_rack(&mut metadata, &leader_rack)?;
    infos.iter().for_each(|info| record_mount(&mut metadata, info));
    let mut stored = witness.get_metadata().await?;
    let stored_cluster_id = stored.as_ref().map_or(0, |stored| stored.metadata.cluster_id);
    // New registers would erase the fences of a cluster whose store was lost (R13).
    if let Some(info) = infos.iter().find(|info| ![0, stored_cluster_id].contains(&info.cluster_id)) {
        return Err(ClusterError::ForeignNode { node_id: info.node_id, cluster_id: info.cluster_id });
    }
    if stored.is_none() {
        witness.check_conditional_writes().await?;
        witness.check_prefix().await?;
        witness.check_durability().await?;
        // Nodes start as soon as they find the metadata, so the registers come first.
        create_registers(witness, &metadata).await?;
        install_metadata(witness, None, metadata.clone()).await?;
        stored = witness.get_metadata().await?;
    }
    let stored_metadata = stored.ok_or(ClusterError::StoreEmpty)?.metadata;
    metadata.cluster_id = stored_metadata.cluster_id;
    if stored_metadata != metadata {
        return Err(ClusterError::new_store_initialized(&stored_metadata));
    }
    Ok(metadata)
}

async fn create_registers(witness: &Witness, metadata: &ClusterMetadata) -> Result<(), ClusterError> {
    let registers = build_initial_registers(metadata);
    let creations = witness.create_registers(&registers).await?;
    let existing: Vec<_> = registers.iter().zip(creations).filter(|(_, is_created)| !is_created).collect();
    let group_ids: Vec<GroupId> = existing.iter().map(|((group_id, _), _)| *group_id).collect();
    for (((group_id, expected), _), stored) in existing.iter().zip(witness.read_registers(&group_ids).await?) {
        if stored.is_none_or(|stored| stored.register != *expected) {
            return Err(ClusterError::ForeignRegister { group: group_id.0 });
        }
    }
    Ok(())
}

fn check_group_count(group_count: u32) -> Result<(), ClusterError> {
    if (1..=MAX_GROUP_COUNT).contains(&group_count) { Ok(()) } else { Err(ClusterError::GroupCount { group_count }) }
}

/// Returns version 1 of the metadata of a cluster of the nodes `infos`, without retention.
pub fn build_initial_metadata(
    infos: &[NodeInfo],
    group_count: u32,
    cluster_id: u64,
) -> Result<ClusterMetadata, ClusterError> {
    check_group_count(group_count)?;
    let mut nodes: Vec<_> = infos
        .iter()
        .map(|info| NodeDescriptor { initial_storage_id: info.storage_id, ..describe_node(info) })
        .collect();
    nodes.sort_by_key(|node| node.node_id);
    if let Some([first, second]) = nodes.array_windows().find(|[first, second]| first.node_id == second.node_id) {
        return Err(ClusterError::DuplicateNode {
            node_id: first.node_id,
            first_address: first.client_address.clone(),
            second_address: second.client_address.clone(),
        });
    }
    // The store identity derives from the random storage IDs, so that a repeated initialization
    // recognizes the registers of an interrupted one.
    let mut store_id_hasher = Xxh3::with_seed(group_count.into());
    nodes.iter().for_each(|node| store_id_hasher.update(&node.initial_storage_id.to_le_bytes()));
    Ok(ClusterMetadata {
        generations: Default::default(),
        format_version: ClusterVersion::NEWEST.get_number(),
        cluster_id,
        store_id: store_id_hasher.digest(),
        version: 1,
        groups: create_placement(&nodes, group_count)?,
        nodes,
        hash_ranges: Some(HashRangeMap::create_even(group_count)),
        retention: Some(RetentionPolicy::default()),
        ..ClusterMetadata::default()
    })
}

/// Returns the first register of each group of `metadata`, which [`build_initial_metadata`] built.
pub fn build_initial_registers(metadata: &ClusterMetadata) -> Vec<(GroupId, Register)> {
    let get_replica_id = |node_id| ReplicaId {
        node_id: NodeId(node_id),
        storage_id: StorageId(metadata.find_node(node_id).map_or(0, |node| node.initial_storage_id)),
    };
    let registers = metadata.list_placements().map(|(group, placement)| {
        let pair = Pair::new(get_replica_id(placement.primary_node_id), get_replica_id(placement.secondary_node_id));
        (GroupId(group), Register::new_initial(StoreId(metadata.store_id), pair))
    });
    registers.collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use twinlog_witness::MemoryStore;

    use super::*;

    fn create_info(node_id: u32) -> NodeInfo {
        NodeInfo {
            node_id,
            client_address: format!("node-{node_id}:7400"),
            peer_address: format!("node-{node_id}:7401"),
            rack: format!("rack-{}", node_id % 2),
            storage_id: 100 + u64::from(node_id),
            newest_format_version: ClusterVersion::NEWEST.get_number(),
            ..NodeInfo::default()
        }
    }

    fn create_infos() -> Vec<NodeInfo> {
        (0..4).map(create_info).collect()
    }

    #[tokio::test]
    async fn only_many_sparse_nodes_get_a_leader_rack_by_default() {
        for case @ (node_count, group_count, format_version, preferred_rack, option, expected) in [
            (32, 1024, 7, "", None, Some("rack-0")),
            (32, 1024, 7, "rack-1", None, Some("rack-1")),
            (32, 1024, 7, "rack-9", None, Some("rack-0")),
            (32, 1025, 7, "", None, None),
            (30, 100, 7, "", None, None),
            (32, 100, 6, "", None, None),
            (32, 100, 7, "", Some("both"), None),
            (4, 100, 7, "rack-0", Some("rack-1"), Some("rack-1")),
        ] {
            let create_info = |node_id| NodeInfo {
                newest_format_version: format_version,
                preferred_rack: preferred_rack.to_owned(),
                ..create_info(node_id)
            };
            let infos = Vec::from_iter((0..node_count).map(create_info));
            let options =
                InitOptions { leader_rack: option.map(str::to_owned), ..InitOptions::new(Vec::new(), group_count) };
            let witness = Witness::new(Arc::new(MemoryStore::default()));
            let metadata = initialize_store(&witness, &infos, &options).await.unwrap();
            assert_eq!(metadata.get_leader_rack(), expected, "{case:?}");
            let is_in_rack =
                |rack| metadata.groups.iter().any(|group| infos[group.primary_node_id as usize].rack == rack);
            assert_eq!(["rack-0", "rack-1"].map(is_in_rack), ["rack-1", "rack-0"].map(|other| expected != Some(other)));
            assert_eq!(initialize_store(&witness, &infos, &options).await.unwrap(), metadata);
        }
    }

    async fn initialize(
        witness: &Witness,
        infos: &[NodeInfo],
        group_count: u32,
    ) -> Result<ClusterMetadata, ClusterError> {
        initialize_store(witness, infos, &InitOptions::new(Vec::new(), group_count)).await
    }

    fn create_witness() -> Witness {
        Witness::new(Arc::new(MemoryStore::default()))
    }

    #[tokio::test]
    async fn repeated_initialization_completes_an_interrupted_one() {
        let (witness, infos) = (create_witness(), create_infos());
        let registers = build_initial_registers(&build_initial_metadata(&infos, 10, 1).unwrap());
        witness.create_registers(&registers[..4]).await.unwrap();
        let metadata = initialize(&witness, &infos, 10).await.unwrap();
        assert_eq!(witness.read_registers(&[GroupId(9)]).await.unwrap()[0].as_ref().unwrap().register, registers[9].1);
        assert_eq!(initialize(&witness, &infos, 10).await.unwrap(), metadata);
    }

    #[tokio::test]
    async fn initialized_store_is_not_overwritten() {
        let (witness, infos) = (create_witness(), create_infos());
        let metadata = initialize(&witness, &infos, 10).await.unwrap();
        let error = initialize(&witness, &infos, 11).await.unwrap_err();
        assert!(matches!(error, ClusterError::StoreInitialized { group_count: 10, .. }), "{error}");
        assert_eq!(witness.get_metadata().await.unwrap().unwrap().metadata, metadata);
    }

    #[tokio::test]
    async fn empty_store_gets_no_registers_for_nodes_of_a_cluster() {
        let (witness, mut infos) = (create_witness(), create_infos());
        infos[2].cluster_id = 7;
        let error = initialize(&witness, &infos, 10).await.unwrap_err();
        assert!(matches!(error, ClusterError::ForeignNode { node_id: 2, cluster_id: 7 }), "{error}");
        assert_eq!(witness.read_registers(&[GroupId(0)]).await.unwrap(), [None]);
    }

    #[tokio::test]
    async fn registers_of_other_nodes_are_refused() {
        let (witness, infos) = (create_witness(), create_infos());
        let other_registers = build_initial_registers(&build_initial_metadata(&infos[..2], 10, 1).unwrap());
        witness.create_registers(&other_registers).await.unwrap();
        let error = initialize(&witness, &infos, 10).await.unwrap_err();
        assert!(matches!(error, ClusterError::ForeignRegister { group: 0 }), "{error}");
    }

    #[test]
    fn duplicate_node_id_is_refused() {
        let mut infos = create_infos();
        infos[3].node_id = 1;
        assert!(matches!(build_initial_metadata(&infos, 1, 1), Err(ClusterError::DuplicateNode { node_id: 1, .. })));
    }
}
