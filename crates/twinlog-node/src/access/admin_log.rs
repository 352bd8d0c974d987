//! Describes administrative actions for the log. No description contains a key.

use twinlog_net::{ConnectionInfo, Role};
use twinlog_proto::v1::{AccessList, ClusterMetadata, ReconcileRequest, RestoreStep, call::Request};
use twinlog_shard::AdminRequest;

/// Returns the description of `request` if it is administrative.
#[inline]
pub(crate) fn describe_call(request: &Request) -> Option<String> {
    match request {
        Request::Trim(trim) => Some(format!("trim group {} before offset {}", trim.group, trim.before_offset)),
        Request::Reconcile(ReconcileRequest { group, accepted_loss: Some(range), .. }) => {
            Some(format!("accept the loss of offsets {}..{} of group {group}", range.start_offset, range.end_offset))
        }
        Request::Reconcile(reconcile) => Some(match &reconcile.correction {
            Some(correction) => format!(
                "reverse {} and replay {} credits of group {}",
                correction.reversals.len(),
                correction.replays.len(),
                reconcile.group
            ),
            None if reconcile.min_generation_sum > 0 => {
                format!("fence the ended generations in group {}", reconcile.group)
            }
            None => format!("mark the channels of group {} as checked", reconcile.group),
        }),
        Request::Restore(restore) if restore.step() == RestoreStep::Begin => {
            Some(format!("restore group {}", restore.group))
        }
        Request::CommitCursor(commit) if commit.rewind => {
            Some(format!("set cursor {:.64} of group {} to offset {}", commit.name, commit.group, commit.offset))
        }
        Request::DeleteCursor(deletion) => {
            Some(format!("delete cursor {:.64} of group {}", deletion.name, deletion.group))
        }
        _ => None,
    }
}

/// Returns the description of `request`, unless it only reads the status.
pub(crate) fn describe_admin_request(request: &AdminRequest) -> Option<String> {
    let (action, group) = match request {
        AdminRequest::GetNodeStatus(_) => return None,
        AdminRequest::ReadReplica(request) => ("read the replica", request.group),
        AdminRequest::VerifyReplica(request) => ("verify the replica", request.group),
        AdminRequest::RetireReplica(request) => ("retire the replica", request.group),
        AdminRequest::RecoverReplica(request) => ("force the recovery", request.group),
        AdminRequest::TakeOverFromTail(request) => ("take over from the tail", request.group),
        AdminRequest::DeleteArchives(request) => ("delete the archives", request.group),
    };
    Some(format!("{action} of group {group}"))
}

/// Logs the last edit of `metadata`, which is whole or a delta, unless a controller has sent it.
pub(crate) fn log_metadata_edit(connection: &ConnectionInfo, metadata: &ClusterMetadata) {
    if connection.role == Some(Role::Node) {
        return;
    }
    let ClusterMetadata { version, format_version, store_id, .. } = *metadata;
    let mut parts = vec![format!("metadata version {version} of format {format_version} in store {store_id:016x}")];
    if let Some(history) = &metadata.edit_history {
        for (&node_id, _) in history.node_versions.iter().filter(|(_, node_version)| **node_version == version) {
            parts.push(match metadata.find_node(node_id) {
                Some(node) => format!("node {node_id}: {:?} at {}", node.state(), node.client_address),
                None => format!("node {node_id}: removed"),
            });
        }
        let group_count = history.group_versions.iter().filter(|group_version| **group_version == version).count();
        parts.extend((group_count > 0).then(|| format!("placement of {group_count} groups")));
    }
    let limit_versions = metadata.retention_versions.unwrap_or_default();
    if [limit_versions.max_age, limit_versions.max_bytes, limit_versions.idempotency_window].contains(&version) {
        parts.push(format!("{:?}", metadata.get_retention()));
    }
    let edited_lists = metadata.access_lists.iter().filter(|(_, list)| list.version == version);
    parts.extend(edited_lists.map(|(name, list)| format!("access of {name}: {}", describe_list(list))));
    connection.log_admin_action(&parts.join("; "));
}

fn describe_list(list: &AccessList) -> String {
    if list.removed {
        return "reset".into();
    }
    let grants = list
        .grants
        .iter()
        .map(|grant| format!("{} '{}'", grant.operation().get_short_name(), grant.prefix.escape_ascii()));
    format!("[{}]", Vec::from_iter(grants).join(", "))
}
