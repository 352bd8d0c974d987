//! Placement, status and operator procedures of a twinlog cluster. Nothing here is on the data path.
//!
//! The placement in the cluster metadata is the desired state. Procedures and the controller only
//! edit it, with a compare-and-swap, and each group's leader moves its pair toward it.

mod admin_client;
mod controller;
mod dead_nodes;
mod disk_space;
mod editor;
mod error;
mod init;
mod membership;
mod move_planner;
mod node_health;
mod placement;
mod recovery;
mod restarts;
mod retention;
mod slow_nodes;
mod status;
mod store_rebuild;
mod unreachable_leaders;
mod upgrade;

pub use admin_client::AdminClient;
pub use controller::{ControllerConfig, run_controller};
pub use editor::{ClusterEditor, read_command_write};
pub use error::ClusterError;
pub use init::{InitOptions, MAX_GROUP_COUNT, build_initial_metadata, build_initial_registers, initialize_cluster};
pub use membership::MetadataChange;
pub use move_planner::{Move, MoveGoal, MoveLimits, MovePlan, RequestedMove, plan_moves};
pub use node_health::NodeFault;
pub use placement::create_placement;
pub use recovery::{
    GroupSelection, RecoveryPlan, RecoveryRequest, ReplicaExtent, execute_recovery, plan_recovery, record_recoveries,
    select_remaining_groups, select_unavailable_groups,
};
pub use restarts::{plan_restart_waves, select_nodes};
pub use retention::{RetentionImpact, restore_dropped_limits};
pub use slow_nodes::{SlowNodeGoal, SlowStage, Slowness};
pub use status::{
    AvailableGroup, ClusterStatus, GroupCounts, LostRecords, NodeReports, NodeSummary, SingleCopyGroup,
    UnavailableGroup, summarize_reports,
};
pub use store_rebuild::{StoreCondition, build_rebuilt_metadata, is_cached_form, restore_dropped_placement};
pub use upgrade::Finalization;
