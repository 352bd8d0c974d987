//! The cluster metadata: how it is built, edited, merged and written.

pub(crate) mod access;
pub(crate) mod addresses;
pub(crate) mod changes;
mod history;
pub(crate) mod leader_rack;
pub(crate) mod limits;
pub(crate) mod merge;
pub(crate) mod placement;
pub(crate) mod rebuild;
pub(crate) mod write;

use twinlog_proto::format::{ClusterVersion, UnsupportedFormatVersion};
use twinlog_proto::v1::{ClusterMetadata, NodeInfo};

use crate::ClusterError;

/// Fails unless the node of `info` can run in a cluster of `format_version`.
pub(crate) fn check_format_support(info: &NodeInfo, format_version: u32) -> Result<(), String> {
    let newest_version = info.newest_format_version;
    if newest_version >= format_version {
        return Ok(());
    }
    Err(format!(
        "node {} runs twinlog {}, which supports format versions up to {newest_version}",
        info.node_id, info.release
    ))
}

/// Fails if `metadata` is of a later release. An edit would drop the fields that this release does not know.
pub(crate) fn check_editable(metadata: &ClusterMetadata) -> Result<(), ClusterError> {
    if metadata.format_version > ClusterVersion::NEWEST.get_number() {
        return Err(UnsupportedFormatVersion(metadata.format_version).into());
    }
    Ok(())
}

/// Fails if the nodes run at `format_version`, and that is older than this release supports.
pub(crate) fn check_supported(format_version: u32) -> Result<(), ClusterError> {
    if format_version < ClusterVersion::OLDEST.get_number() {
        return Err(ClusterError::ClusterTooOld { format_version });
    }
    Ok(())
}
