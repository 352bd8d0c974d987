//! The metadata as each role sees it.

use std::sync::{Arc, Mutex, PoisonError};

use twinlog_net::{ConnectionInfo, Permission};
use twinlog_proto::v1::ClusterMetadata;

/// The latest metadata without its access lists, which only operators and nodes may read, and the checksum of that.
#[derive(Default)]
pub(crate) struct VisibleMetadata(Mutex<(Arc<ClusterMetadata>, u64)>);

impl VisibleMetadata {
    /// Returns what the client of `connection` gets instead of `metadata` and its checksum, if that differs.
    pub fn find_replacement(
        &self,
        connection: &ConnectionInfo,
        metadata: &ClusterMetadata,
    ) -> Option<(Arc<ClusterMetadata>, u64)> {
        if metadata.access_lists.is_empty() || connection.check_permission(Permission::Inspect).is_ok() {
            return None;
        }
        let mut latest = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if latest.0.version != metadata.version {
            let visible_metadata = ClusterMetadata { access_lists: Default::default(), ..metadata.clone() };
            (latest.1, latest.0) = (visible_metadata.compute_checksum(), Arc::new(visible_metadata));
        }
        Some(latest.clone())
    }
}
