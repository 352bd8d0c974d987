//! The edits of the metadata that take a log through its states, and change its settings (R18).

use twinlog_consensus::{GroupId, Register};
use twinlog_proto::format::FormatVersion;
use twinlog_proto::limits::MAX_WRITER_BYTES;
use twinlog_proto::v1::{Access, ClusterMetadata, Error, LogDescriptor, LogRouting, LogState, RetentionPolicy};
use twinlog_proto::validate_log_name;

use super::placement::place_groups;
use crate::init::{build_registers, check_group_count};
use crate::{ClusterError, LogError, MAX_GROUP_COUNT, NodeReports};

/// A request that names its log without the ID compares that many names.
pub(super) const MAX_LOG_COUNT: usize = 1000;
/// The groups that a cluster can create in its lifetime. A node's table of groups takes 8 bytes for each.
pub(super) const MAX_GROUP_ID_COUNT: usize = 4_000_000;
/// With this and the other limits, the metadata fits in one gRPC message of the default size.
pub(super) const MAX_GRANT_COUNT: usize = 5000;

/// The settings of a new log.
#[derive(Clone, Debug)]
pub struct NewLog {
    pub name: String,
    pub group_count: u32,
    pub routing: LogRouting,
    pub retention: RetentionPolicy,
}

fn check_limit(subject: &'static str, value: usize, limit: usize) -> Result<(), LogError> {
    if value <= limit { Ok(()) } else { Err(LogError::LimitExceeded { subject, value, limit }) }
}

/// Allocates group IDs and nodes for `new_log`, and returns its ID. An incomplete log of that name is deleted: it has
/// accepted no call.
pub fn reserve_log(
    metadata: &mut ClusterMetadata,
    reports: &NodeReports,
    new_log: &NewLog,
) -> Result<u32, ClusterError> {
    let (name, group_count) = (&new_log.name, new_log.group_count);
    validate_log_name(name)?;
    check_group_count(group_count)?;
    require_version_3(metadata, "a named log")?;
    if let Ok(log) = metadata.find_log(name) {
        return Err(LogError::AlreadyExists { name: name.clone(), group_count: log.get_group_count() }.into());
    }
    if let Some(log) = metadata.logs.iter().find(|log| log.name == *name && log.state() < LogState::Active) {
        mark_log_deleted(metadata, log.log_id);
    }
    let log_id = metadata.next_group_id.max(metadata.groups.len() as u32);
    let kept_logs = metadata.logs.iter().filter(|log| log.state() != LogState::Deleting);
    let kept_group_count = metadata.groups.len() + kept_logs.clone().map(|log| log.groups.len()).sum::<usize>();
    check_limit("the number of named logs", kept_logs.count() + 1, MAX_LOG_COUNT)?;
    check_limit("the number of groups of all logs", kept_group_count + group_count as usize, MAX_GROUP_COUNT as usize)?;
    check_limit("the number of groups ever created", (log_id + group_count) as usize, MAX_GROUP_ID_COUNT)?;

    let groups = place_groups(metadata, reports, group_count)?;
    let get_storage_id = |node_id| Some((node_id, reports.get(&node_id)?.as_ref().ok()?.info.as_ref()?.storage_id));
    let node_ids = groups.iter().flat_map(|placement| placement.list_node_ids());
    metadata.logs.push(LogDescriptor {
        name: name.clone(),
        log_id,
        state: LogState::Reserved.into(),
        routing: new_log.routing.into(),
        initial_storage_ids: node_ids.filter_map(get_storage_id).collect(),
        groups,
        retention: Some(new_log.retention),
        access_list: None,
    });
    metadata.next_group_id = log_id + group_count;
    Ok(log_id)
}

fn require_version_3(metadata: &ClusterMetadata, feature: &str) -> Result<(), Error> {
    let is_allowed = metadata.allows_format_version(FormatVersion::V3);
    if is_allowed { Ok(()) } else { Err(Error::upgrade_not_finalized(feature, FormatVersion::V3)) }
}

/// Returns the first register of each group of the reserved log `log_id`.
pub fn build_log_registers(metadata: &ClusterMetadata, log_id: u32) -> Vec<(GroupId, Register)> {
    metadata.find_log_descriptor(log_id).map(|log| build_registers(metadata, &log.get_view())).unwrap_or_default()
}

/// Makes the nodes create the replicas of the log `log_id`, whose registers exist under the identity `store_id`.
pub fn start_log(metadata: &mut ClusterMetadata, log_id: u32, store_id: u64) -> Result<(), LogError> {
    if metadata.store_id != store_id {
        return Err(LogError::CreationInterrupted { cause: "the witness store was rebuilt" });
    }
    let node_ids: Vec<u32> = find_undeleted_log(metadata, log_id)?.initial_storage_ids.keys().copied().collect();
    if node_ids.into_iter().any(|node_id| metadata.find_node(node_id).is_none()) {
        return Err(LogError::CreationInterrupted { cause: "one of its nodes was removed" });
    }
    let log = find_undeleted_log(metadata, log_id)?;
    log.set_state(log.state().max(LogState::Starting));
    Ok(())
}

/// Lets the log `log_id` accept calls. [`super::count_unready_groups`] must have returned 0, because from now on a
/// node that lacks a replica has lost it.
pub fn activate_log(metadata: &mut ClusterMetadata, log_id: u32) -> Result<(), LogError> {
    let log = find_undeleted_log(metadata, log_id)?;
    log.set_state(LogState::Active);
    log.initial_storage_ids.clear();
    Ok(())
}

pub(super) fn find_undeleted_log(metadata: &mut ClusterMetadata, log_id: u32) -> Result<&mut LogDescriptor, LogError> {
    let log = metadata.find_log_descriptor_mut(log_id).filter(|log| log.state() != LogState::Deleting);
    log.ok_or(LogError::CreationInterrupted { cause: "another command deleted or replaced it" })
}

/// Makes the nodes remove the replicas of the log `log_id`. The log stays listed until its registers are deleted.
pub fn mark_log_deleted(metadata: &mut ClusterMetadata, log_id: u32) {
    let Some(log) = metadata.find_log_descriptor_mut(log_id) else { return };
    log.set_state(LogState::Deleting);
    log.access_list = None;
    let group_ids = log.get_view().get_group_ids();
    metadata.generations.retain(|group_id, _| !group_ids.contains(group_id));
}

/// Sets the `access` of `certificate_name` to the log `selector`. [`Access::None`] removes its grant.
pub(super) fn set_grant(
    metadata: &mut ClusterMetadata,
    selector: &str,
    certificate_name: &str,
    access: Access,
) -> Result<(), ClusterError> {
    require_version_3(metadata, "an access list")?;
    let is_valid = (1..=MAX_WRITER_BYTES).contains(&certificate_name.len())
        && certificate_name.trim() == certificate_name
        && !certificate_name.contains(char::is_control);
    if !is_valid {
        let certificate_name = certificate_name.to_owned();
        return Err(LogError::InvalidCertificateName { certificate_name, max_bytes: MAX_WRITER_BYTES }.into());
    }
    let log = metadata.find_log(selector)?;
    let (log_id, mut access_list) = (log.log_id, log.get_access_list());
    access_list.grants.remove(certificate_name);
    if access != Access::None {
        access_list.grants.insert(certificate_name.to_owned(), access.into());
    }
    match metadata.find_log_descriptor_mut(log_id) {
        Some(log) => log.access_list = Some(access_list),
        None => metadata.access_list = Some(access_list),
    }
    let grant_count = metadata.list_logs().map(|log| log.get_access_list().grants.len()).sum();
    Ok(check_limit("the number of grants of all logs", grant_count, MAX_GRANT_COUNT)?)
}
