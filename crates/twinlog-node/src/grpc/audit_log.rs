//! Logs each administrative action with the name of its caller.

use std::collections::BTreeMap;
use std::fmt::Display;

use twinlog_net::{ConnectionInfo, Role};
use twinlog_proto::v1::{Access, ClusterMetadata, LogState, RestoreStep, call::Request};

/// Logs that the client of `connection` has requested `action`.
pub(super) fn log_action(connection: &ConnectionInfo, action: impl Display) {
    tracing::info!(
        caller = connection.certificate_name.as_deref().unwrap_or_default(),
        role = connection.role.map(|role| role.to_string()).unwrap_or_default(),
        address = %connection.remote_address,
        action = action.to_string(),
        "administrative action"
    );
}

/// Logs `request` if it is administrative. A node that forwards it has done so already.
#[inline]
pub(super) fn log_request(connection: &ConnectionInfo, log_name: &str, request: &Request) {
    let (action, group) = match request {
        Request::Trim(trim) if trim.force => (format!("forced trim before offset {}", trim.before_offset), trim.group),
        Request::Trim(trim) => (format!("trim before offset {}", trim.before_offset), trim.group),
        Request::DeleteCursor(deletion) if deletion.holding => {
            (format!("deletion of the holding cursor {:.64}", deletion.name), deletion.group)
        }
        Request::Restore(restore) if restore.step() == RestoreStep::Begin => ("restore".to_owned(), restore.group),
        _ => return,
    };
    if connection.role != Some(Role::Node) {
        log_action(connection, format_args!("{action} in group {group} of log {log_name}"));
    }
}

/// Returns what `metadata` changes in `previous`.
pub(super) fn describe_metadata_update(previous: &ClusterMetadata, metadata: &ClusterMetadata) -> String {
    let mut changes = vec![format!("metadata version {}", metadata.version)];
    if previous.version > 0 && previous.version < metadata.version {
        let mut previous_settings = list_settings(previous);
        for (name, value) in list_settings(metadata) {
            if previous_settings.remove(&name).as_ref() != Some(&value) {
                changes.push(format!("{name}: {value}"));
            }
        }
        changes.extend(previous_settings.into_keys().map(|name| format!("{name}: removed")));
        let is_changed = |(group_id, new): &_| previous.get_placement(*group_id).is_some_and(|old| old != *new);
        match metadata.list_placements().filter(is_changed).count() {
            0 => {}
            group_count => changes.push(format!("placement of {group_count} groups")),
        }
    }
    changes.join("; ")
}

/// Returns the value of each setting of `metadata` by its name, apart from the placement.
fn list_settings(metadata: &ClusterMetadata) -> BTreeMap<String, String> {
    let mut settings = BTreeMap::new();
    settings.insert("format version".to_owned(), metadata.format_version.to_string());
    settings.insert("store ID".to_owned(), format!("{:016x}", metadata.store_id));
    for node in &metadata.nodes {
        settings.insert(format!("node {}", node.node_id), format!("{:?} at {}", node.state(), node.client_address));
    }
    let named_logs = metadata.logs.iter().map(|log| (log.get_view(), log.state()));
    for (log, state) in named_logs.chain([(metadata.get_default_log(), LogState::Active)]) {
        let name = format!("log {} (ID {})", log.name, log.log_id);
        for (certificate_name, access) in log.get_access_list().grants {
            let access = Access::try_from(access).unwrap_or_default().get_short_name();
            settings.insert(format!("grant of {certificate_name} for {name}"), access.to_owned());
        }
        settings.insert(format!("retention of {name}"), format!("{:?}", log.retention));
        settings.insert(name, format!("{state:?}"));
    }
    settings
}
