//! Placement, status and operator procedures of a twinlog cluster. Nothing here is on the data path.
//!
//! The placement in the cluster metadata is the desired state. Procedures and the controller only
//! edit it, with a compare-and-swap, and each group's leader moves its pair toward it.

mod admin_client;
mod channel_repair;
mod controller;
mod error;
mod metadata;
mod operations;
mod paced_calls;
mod planner;
mod reports;
mod status;
#[cfg(test)]
mod test_support;
mod wal_position_calls;

pub use admin_client::AdminClient;
pub use channel_repair::{
    ChannelRepair, GroupCaller, RepairMode, RepairPlan, RepairScope, execute_repair, is_repair_conflict, plan_repair,
};
pub use controller::{ControllerConfig, is_controller, run_controller};
pub use error::ClusterError;
pub use metadata::access::AccessChange;
pub use metadata::changes::MetadataChange;
pub use metadata::merge::{CachedMetadata, merge_metadata};
pub use metadata::placement::create_placement;
pub use metadata::rebuild::{build_rebuilt_metadata, is_cached_form};
pub use metadata::write::{MetadataUpdate, update_metadata};
pub use operations::editor::{ClusterEditor, read_command_write};
pub use operations::init::{InitOptions, build_initial_metadata, build_initial_registers, initialize_cluster};
pub use operations::recovery::{
    GroupSelection, RecoveryPlan, RecoveryRequest, ReplicaExtent, TailFailoverPlan, check_store_waits,
    execute_recovery, execute_tail_failovers, index_leaders, plan_recovery, plan_tail_failovers, record_recoveries,
    select_remaining_groups, select_unavailable_groups, wait_for_tail_checks,
};
pub use operations::retention::RetentionImpact;
pub use operations::store_rebuild::{AwaitedRegister, StoreCondition, build_awaited_registers};
pub use operations::upgrade::Finalization;
pub use planner::{Move, MoveGoal, MoveLimits, MovePlan, RequestedMove, SlowNodeGoal, plan_moves};
pub use reports::NodeReports;
pub use reports::node_health::NodeFault;
pub use reports::slowness::{SlowStage, Slowness};
pub use status::cursors::{CursorLag, CursorLags};
pub use status::holders::find_needed_holder;
pub use status::rack_outage::RackOutage;
pub use status::restarts::{plan_restart_waves, select_nodes};
pub use status::transfers::TransferSummary;
pub use status::{
    AvailableGroup, ClusterStatus, GroupCounts, LostRecords, NodeSummary, SingleCopyGroup, UnavailableGroup,
    summarize_reports,
};

/// The most groups in one cluster. Their metadata fits in one gRPC message of the default size.
pub const MAX_GROUP_COUNT: u32 = 100_000;
