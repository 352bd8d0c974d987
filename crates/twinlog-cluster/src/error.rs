//! The errors of operator procedures.

use std::time::Duration;

use twinlog_proto::format::UnsupportedFormatVersion;
use twinlog_proto::v1::ClusterMetadata;

/// Why a procedure was refused or did not complete. A procedure can be run again after any of them.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error(transparent)]
    Witness(#[from] twinlog_witness::WitnessError),
    #[error("the node at {address} failed: {reason}")]
    Node { address: String, reason: String },
    #[error("none of the {endpoint_count} endpoints returned the cluster metadata; last error: {reason}")]
    NoEndpoint { endpoint_count: usize, reason: String },
    #[error("the nodes are in the racks {rack_names:?}, expected exactly two racks")]
    RackCount { rack_names: Vec<String> },
    #[error("group_count {group_count} is outside the range 1 to {}", crate::MAX_GROUP_COUNT)]
    GroupCount { group_count: u32 },
    #[error("the nodes at {first_address} and {second_address} both have node_id {node_id}")]
    DuplicateNode { node_id: u32, first_address: String, second_address: String },
    #[error("the cluster has no node with node_id {node_id}")]
    UnknownNode { node_id: u32 },
    #[error(
        "the witness store already holds cluster {cluster_id:016x}, with {node_count} nodes and {group_count} groups; \
         to create another cluster, use another --witness-prefix"
    )]
    StoreInitialized { cluster_id: u64, node_count: usize, group_count: usize },
    #[error(
        "the witness store holds a register for group {group} that this initialization did not create; \
         use an empty store or another --witness-prefix"
    )]
    ForeignRegister { group: u32 },
    #[error(
        "node {node_id} belongs to cluster {cluster_id:016x}, which the witness store does not hold; check the \
         witness settings, and if the store's data is lost, run `twinlog cluster rebuild-store`"
    )]
    ForeignNode { node_id: u32, cluster_id: u64 },
    #[error(
        "the witness store holds no cluster metadata; check that --witness-prefix and the other witness settings are \
         those of the nodes, and only if the store's data is lost, run `twinlog cluster rebuild-store`"
    )]
    StoreEmpty,
    #[error(
        "node {node_id} uses another witness store than this command, and that store holds the cluster, so nothing was \
         changed; pass the node's --witness-prefix and other witness settings, or its --node-config"
    )]
    OtherStore { node_id: u32 },
    #[error(
        "node {node_id} does not see this command's write, so the store is not its own and was not rebuilt; pass the \
         node's --witness-prefix and other witness settings, or its --node-config"
    )]
    WriteNotVisible { node_id: u32 },
    #[error(
        "the witness store has metadata version {store_version}, but node {node_id} has version {node_version}; a \
         store that was restored from a backup is lost, so run `twinlog cluster rebuild-store`"
    )]
    StoreBehind { store_version: u64, node_id: u32, node_version: u64 },
    #[error("the cluster's {0}; use the release that the nodes run")]
    UnsupportedFormat(#[from] UnsupportedFormatVersion),
    #[error(
        "the cluster has format version {format_version}, and this release needs at least {}; run `twinlog \
         cluster finalize-upgrade` with release 0.6, or stop every node and run `twinlog migrate --data-dir DIR` for each",
        twinlog_proto::format::ClusterVersion::OLDEST
    )]
    ClusterTooOld { format_version: u32 },
    #[error("{reason}, but the cluster has format version {format_version}; upgrade the node first")]
    NodeTooOld { reason: String, format_version: u32 },
    #[error(
        "the format version is unchanged, because not every node is known to support version {format_version}: {}; \
         upgrade or start these nodes, or remove a node that is lost with `twinlog cluster remove-node`",
        reasons.join("; ")
    )]
    UpgradeBlocked { format_version: u32, reasons: Vec<String> },
    #[error(
        "the cluster has format version {format_version}, but not every node has confirmed it: {}; these nodes adopt \
         it by themselves when they run the new release",
        reasons.join("; ")
    )]
    UpgradeNotConfirmed { format_version: u32, reasons: Vec<String> },
    #[error("{rack:?} is neither a node ID nor a rack of the cluster")]
    UnknownRack { rack: String },
    #[error("the leader rack {rack:?} is neither `both` nor one of the cluster's racks {rack_names:?}")]
    UnknownLeaderRack { rack: String, rack_names: Vec<String> },
    #[error(
        "a leader rack needs format version 7, but the cluster has version {format_version}; upgrade every node, and run \
         `twinlog cluster finalize-upgrade`"
    )]
    LeaderRackNeedsUpgrade { format_version: u32 },
    #[error(
        "node {node_id} cannot lead group {group}, which is placed on the nodes {placed_node_ids:?}; use move-group first"
    )]
    NoReplicaOnNode { node_id: u32, group: u32, placed_node_ids: [u32; 2] },
    #[error("group {group} is moving; run this command again when the move has ended")]
    GroupIsMoving { group: u32 },
    #[error("node {node_id} is draining, and takes no replica until add-node has activated it again")]
    DestinationIsDraining { node_id: u32 },
    #[error("the metadata changed concurrently in each of {attempt_count} attempts to edit it")]
    EditConflict { attempt_count: usize },
    #[error("nothing was changed: another command has just changed the retention policy; run this one again")]
    RetentionChanged,
    #[error(
        "the limits are stored, but the nodes {node_ids:?} have not confirmed them, and can delete by the previous limits \
         until they reach the witness store or a peer; start, reconnect or remove these nodes, then run this command again"
    )]
    RetentionNotConfirmed { node_ids: Vec<u32> },
    #[error("nothing was changed: {reason}")]
    InvalidAccessChange { reason: String },
    #[error(
        "the access list is stored, but the nodes {node_ids:?} have not confirmed that they have saved it, and may apply the \
         previous one; start or reconnect these nodes, free space on their disks, or remove them, then run this command again"
    )]
    AccessNotConfirmed { node_ids: Vec<u32> },
    #[error(
        "the endpoint {address} is not part of cluster {cluster_id:016x}: {reason}; check \
         --endpoints and the witness settings"
    )]
    ForeignEndpoint { address: String, cluster_id: u64, reason: String },
    #[error(
        "node {node_id} advertises {setting} {address}, but {reason}; restart it with a {setting} that the other nodes can dial"
    )]
    UnreachableAddress { node_id: u32, setting: &'static str, address: String, reason: String },
    #[error("node {node_id} is in rack {rack:?}, expected one of {expected_racks:?}")]
    WrongRack { node_id: u32, rack: String, expected_racks: Vec<String> },
    #[error("node {node_id} is in rack {rack:?}, which remains; expected the name of the replaced rack or a new name")]
    ReplacementInRemainingRack { node_id: u32, rack: String },
    #[error("rack {rack:?} is not lost: at least half of its nodes work; see `twinlog cluster status`")]
    RackNotLost { rack: String },
    #[error("node {node_id} is the last active node of rack {rack:?}; add another node to that rack first")]
    LastNodeOfRack { node_id: u32, rack: String },
    #[error("{group_count} groups still have a replica on node {node_id}; drain it first")]
    NodeNotEmpty { node_id: u32, group_count: usize },
    #[error("{group_count} groups may still need a tail on node {node_id}; see `twinlog cluster status`")]
    NodeHoldsTails { node_id: u32, group_count: usize },
    #[error("group {group} does not exist; the cluster has {group_count} groups, numbered from 0")]
    UnknownGroup { group: u32, group_count: usize },
    #[error("group {group} is available on node {leader_node_id}, so it needs no forced recovery")]
    GroupAvailable { group: u32, leader_node_id: u32 },
    #[error(
        "group {group} needs no forced recovery: its leader on node {leader_node_id} only waits for the witness store; \
         restore that node's access to the store, or see `twinlog cluster status`"
    )]
    LeaderAwaitsStore { group: u32, leader_node_id: u32 },
    #[error("node {node_id} has no entries of group {group} that can be kept")]
    NoReplica { group: u32, node_id: u32 },
    #[error(
        "node {node_id} does not answer, and may still lead group {group}; start it so that its replica can be \
         retired, or stop it for good and attest that with --stopped-node {node_id}"
    )]
    ReplicaNotRetired { group: u32, node_id: u32 },
    #[error(
        "the nodes {node_ids:?} are unreachable or inactive, and a tail there may have the only copy of acknowledged writes \
         of group {group}; start them, or give those writes up by adding each node that is stopped for good to --stopped-node"
    )]
    HoldersUnavailable { group: u32, node_ids: Vec<u32> },
    #[error("node {node_id} is attested to be stopped, but it answers")]
    NodeNotStopped { node_id: u32 },
    #[error(
        "a log of group {group} names node {node_id}, which the metadata does not list; if it still has its disk, add it \
         with `twinlog cluster add-node HOST:PORT --no-rebalance`, and otherwise attest it with --stopped-node {node_id}"
    )]
    MemberNotListed { group: u32, node_id: u32 },
    #[error(
        "nothing was changed, because node {node_id} is attested to be stopped, but still writes to the witness store \
         and may acknowledge writes; reconnect it or power it off"
    )]
    NodeWritesRecord { node_id: u32 },
    #[error(
        "node {node_id} may have a replica of group {group} and does not report it, because it is inactive: {reason}; \
         correct that, or stop the node for good and attest that with --stopped-node {node_id}"
    )]
    ReplicaUnknown { group: u32, node_id: u32, reason: String },
    #[error(
        "both replicas of group {group} are intact and connected, so it needs no forced recovery; see `twinlog cluster status`"
    )]
    GroupIsElecting { group: u32 },
    #[error("nothing was changed, because node {node_id} cannot recover a group now: {reason}")]
    KeptNodeNotReady { node_id: u32, reason: String },
    #[error(
        "nothing was changed, because node {node_id} is still restoring entries of group {group}; run the command again"
    )]
    ReplicaRestoring { group: u32, node_id: u32 },
    #[error("the takeover of group {group} from its tail has made no progress for {timeout:?}: {reason}")]
    TailFailoverTimeout { group: u32, timeout: std::time::Duration, reason: String },
    #[error(
        "nothing was changed, because the plan of group {group} no longer holds; run the command again with --dry-run"
    )]
    RecoveryPlanChanged { group: u32 },
    #[error(
        "nothing was changed, because the kept replica of group {group} is damaged, and node {node_id} may have the only \
         intact copy; let the two nodes connect until the repair has ended, or keep node {node_id}, or stop it for good \
         and attest that with --stopped-node {node_id}"
    )]
    KeptReplicaDamaged { group: u32, node_id: u32 },
    #[error(
        "group {group} does not continue from node {node_id}, because another forced recovery has superseded that \
         replica; see `twinlog cluster status`"
    )]
    RecoverySuperseded { group: u32, node_id: u32 },
    #[error(
        "the recovery of group {group} is not complete after {timeout:?}, and the node has abandoned it unless it had \
         written the register ({reason}); see `twinlog cluster status`, then run this command again"
    )]
    RecoveryTimeout { group: u32, timeout: Duration, reason: String },
}

impl ClusterError {
    pub(crate) fn new_store_initialized(stored_metadata: &ClusterMetadata) -> Self {
        Self::StoreInitialized {
            cluster_id: stored_metadata.cluster_id,
            node_count: stored_metadata.nodes.len(),
            group_count: stored_metadata.get_group_count(),
        }
    }
}
