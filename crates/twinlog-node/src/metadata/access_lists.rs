//! The newest access lists that the node has seen. A withdrawal applies also if the node can neither read it from the
//! store nor save it (journal/cluster/outdated-access-lists.md).

use std::sync::{
    Arc, Mutex, PoisonError,
    atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use twinlog_net::{ConnectionInfo, Role};
use twinlog_proto::v1::{ClusterMetadata, Error, ErrorCode};

pub(crate) struct NewestAccessLists {
    /// Has only the lists, their version, and the format version, on which their meaning depends.
    metadata: Mutex<Arc<ClusterMetadata>>,
    /// The version of `metadata`, which spares most calls the lock.
    version: AtomicU64,
    /// Unset from a start with cached metadata until the store or another node has answered.
    is_confirmed: AtomicBool,
}

impl NewestAccessLists {
    /// `cached` is the metadata on the disk at the start.
    pub(super) fn new(cached: Option<&ClusterMetadata>) -> Self {
        let lists = Self { metadata: Mutex::default(), version: 0.into(), is_confirmed: cached.is_none().into() };
        cached.inspect(|cached| lists.record_metadata(cached));
        lists
    }

    /// Merges the lists of `metadata`, which is of this node's cluster.
    pub(super) fn record_metadata(&self, metadata: &ClusterMetadata) {
        let mut newest = self.metadata.lock().unwrap_or_else(PoisonError::into_inner);
        let [older, newer] = if metadata.version < newest.version { [metadata, &newest] } else { [&newest, metadata] };
        let mut merged = ClusterMetadata {
            version: newer.version,
            format_version: newer.format_version.max(older.format_version),
            access_lists: newer.access_lists.clone(),
            pruned_access_version: newer.pruned_access_version,
            ..ClusterMetadata::default()
        };
        merged.merge_access_lists(older);
        self.version.store(merged.version, SeqCst);
        *newest = Arc::new(merged);
    }

    /// Call it after the lists of the store or of other nodes have been recorded.
    pub(super) fn set_confirmed(&self) {
        self.is_confirmed.store(true, SeqCst);
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(SeqCst)
    }

    /// Returns the lists that apply instead of those of `cached`, if there are any.
    #[inline]
    pub fn find_newer(&self, cached: &ClusterMetadata) -> Option<Arc<ClusterMetadata>> {
        (self.version.load(SeqCst) > cached.version)
            .then(|| self.metadata.lock().unwrap_or_else(PoisonError::into_inner).clone())
    }

    /// Fails if the client of `connection` may have got a list, or lost a grant, while the node was stopped. An operator
    /// can change the lists anyway.
    #[inline]
    pub fn require_confirmation(&self, connection: &ConnectionInfo) -> Result<(), Error> {
        if !matches!(connection.role, Some(Role::Client | Role::ReadOnly)) || self.is_confirmed() {
            return Ok(());
        }
        let message = "the node has reached neither the witness store nor another node since its start, so its access \
                       lists may be outdated";
        Err(Error::not_applied(ErrorCode::Unavailable, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newer_lists_have_the_highest_format_version() {
        let create_metadata =
            |version, format_version| ClusterMetadata { version, format_version, ..Default::default() };
        let cached = create_metadata(1, 6);
        let lists = NewestAccessLists::new(Some(&cached));
        lists.record_metadata(&create_metadata(2, 5));
        assert_eq!(lists.find_newer(&cached).unwrap().format_version, 6);
    }
}
