//! The node's durable copy of the cluster metadata.

use std::sync::{
    Arc, Mutex, PoisonError,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tokio::sync::watch;
use twinlog_cluster::CachedMetadata;
use twinlog_core::ClusterVersion;
use twinlog_proto::v1::{ClusterMetadata, Error, ErrorCode, NodeInfo};
use twinlog_storage::NodeFile;

use super::access_lists::NewestAccessLists;
use super::files::{MetadataFiles, is_unrelated_edit};
use super::validation::{check_successor, validate_metadata};
use crate::NodeError;

/// Publishes metadata only after it is durable. It is read-only outside this module.
pub(crate) struct MetadataCache {
    node_id: u32,
    peer_address: String,
    /// Unset if the directory had no metadata at the start, because it is then no copy of a running node's.
    client_address: Option<String>,
    node_file: NodeFile,
    /// Its lock serializes updates.
    files: Mutex<MetadataFiles>,
    /// The version of the latest metadata whose checksum was needed, and that checksum.
    checksum: Mutex<(u64, u64)>,
    is_last_edit_unrelated: AtomicBool,
    access_lists: NewestAccessLists,
    current: watch::Sender<Option<Arc<ClusterMetadata>>>,
}

impl MetadataCache {
    /// Loads the metadata that `node_file` holds, if any.
    pub(super) fn load(node_file: NodeFile, info: &NodeInfo) -> Result<Self, NodeError> {
        let (files, metadata) = MetadataFiles::load(node_file.clone()).map_err(NodeError::InvalidCachedMetadata)?;
        let metadata = metadata.map(|mut metadata| {
            raise_to_directory_version(&mut metadata, &node_file);
            validate_metadata(&metadata).map(|_| Arc::new(metadata))
        });
        let metadata = metadata.transpose().map_err(NodeError::InvalidCachedMetadata)?;
        if let Some(descriptor) = metadata.as_ref().and_then(|metadata| metadata.find_node(info.node_id))
            && descriptor.rack != info.rack
        {
            tracing::error!(
                descriptor.rack,
                configured_rack = info.rack,
                "the cluster metadata lists this node in another rack than its configuration, and placement uses the metadata"
            );
        }
        Ok(Self {
            node_id: info.node_id,
            peer_address: info.peer_address.clone(),
            client_address: metadata.is_some().then(|| info.client_address.clone()),
            node_file,
            files: Mutex::new(files),
            checksum: Mutex::default(),
            is_last_edit_unrelated: AtomicBool::new(false),
            access_lists: NewestAccessLists::new(metadata.as_deref()),
            current: watch::Sender::new(metadata),
        })
    }

    /// Returns the metadata, or `None` before the node has joined a cluster.
    pub fn get_current(&self) -> Option<Arc<ClusterMetadata>> {
        self.current.borrow().clone()
    }

    /// Like [`Self::get_current`], and fails unless the metadata lists the node at its own address. Until then, the shard
    /// does not exist.
    pub fn get_usable(&self) -> Result<Arc<ClusterMetadata>, Error> {
        let metadata = self.get_current().ok_or_else(|| {
            let message = format!(
                "node {} belongs to no cluster yet: it waits for the metadata in the witness store, or for \
                 `twinlog cluster init` or `twinlog cluster add-node`",
                self.node_id
            );
            Error::not_applied(ErrorCode::Unavailable, message)
        })?;
        self.check_address(&metadata).map_err(|cause| Error::not_applied(ErrorCode::Unavailable, cause))?;
        Ok(metadata)
    }

    pub fn get_access_lists(&self) -> &NewestAccessLists {
        &self.access_lists
    }

    /// Returns metadata with the access lists that apply now. Its other fields may be unset.
    pub fn get_access_metadata(&self) -> Arc<ClusterMetadata> {
        let cached = self.get_current().unwrap_or_default();
        self.access_lists.find_newer(&cached).unwrap_or(cached)
    }

    /// Returns the checksum of `metadata`, which this cache has published.
    pub fn get_checksum(&self, metadata: &ClusterMetadata) -> u64 {
        let mut latest = self.checksum.lock().unwrap_or_else(PoisonError::into_inner);
        if latest.0 != metadata.version {
            *latest = (metadata.version, metadata.compute_checksum());
        }
        latest.1
    }

    /// Returns whether the latest update has changed only other nodes and their groups.
    pub(super) fn is_last_edit_unrelated(&self) -> bool {
        self.is_last_edit_unrelated.load(Relaxed)
    }

    pub fn get_node_id(&self) -> u32 {
        self.node_id
    }

    /// Fails if `metadata` lists this node at another address, as it does for a copy of a data directory (R17).
    pub fn check_address(&self, metadata: &ClusterMetadata) -> Result<(), String> {
        let Some(listed) = metadata.find_node(self.node_id) else { return Ok(()) };
        let client_address = self.client_address.as_ref().unwrap_or(&listed.client_address);
        let addresses = [
            ("peer_address", &listed.peer_address, &self.peer_address),
            ("client_address", &listed.client_address, client_address),
        ];
        match addresses.into_iter().find(|(_, listed_address, own_address)| listed_address != own_address) {
            None => Ok(()),
            Some((name, listed_address, own_address)) => Err(format!(
                "the metadata lists node {} with {name} {listed_address}, but this process has {own_address}, so it \
                 serves nothing; if the node has moved, run `twinlog cluster add-node {client_address} --no-rebalance`",
                self.node_id
            )),
        }
    }

    /// Returns the format version of the data directory. It is ahead of the metadata if a peer has raised it.
    pub fn get_format_version(&self) -> ClusterVersion {
        self.node_file.get_format_version()
    }

    /// Returns a receiver of every later version.
    pub fn subscribe(&self) -> watch::Receiver<Option<Arc<ClusterMetadata>>> {
        self.current.subscribe()
    }

    pub(super) fn describe_cache<'a>(&'a self, metadata: &'a ClusterMetadata) -> CachedMetadata<'a> {
        CachedMetadata { metadata, node_id: self.node_id, peer_address: &self.peer_address }
    }

    /// Raises `metadata` to the version of the data directory, validates it, and returns its format version.
    pub(super) fn prepare_metadata(&self, metadata: &mut ClusterMetadata) -> Result<ClusterVersion, Error> {
        raise_to_directory_version(metadata, &self.node_file);
        validate_metadata(metadata).map_err(Error::invalid_argument)
    }

    /// Saves and publishes `metadata`, unless the current version is at least as new. Blocks on I/O. `report_unsaved`
    /// receives valid metadata whose write has failed. `checksum` is that of `metadata`, if the caller knows it.
    pub(super) fn save_metadata(
        &self,
        mut metadata: ClusterMetadata,
        checksum: Option<u64>,
        report_unsaved: impl FnOnce(&ClusterMetadata),
    ) -> Result<(), Error> {
        let mut files = self.files.lock().unwrap_or_else(PoisonError::into_inner);
        let received_version = metadata.format_version;
        let format_version = self.prepare_metadata(&mut metadata)?;
        let checksum = checksum.filter(|_| metadata.format_version == received_version);
        match self.get_current() {
            None => self.check_membership(&metadata).map_err(Error::invalid_argument)?,
            Some(current) if current.cluster_id == metadata.cluster_id && current.version >= metadata.version => {
                return Ok(());
            }
            Some(current) => check_successor(&current, &metadata).map_err(Error::invalid_argument)?,
        }
        self.access_lists.record_metadata(&metadata);
        let predecessor = self.get_current().unwrap_or_default();
        self.node_file.raise_format_version(format_version);
        let checksum = checksum.unwrap_or_else(|| metadata.compute_checksum());
        let is_unrelated = is_unrelated_edit(&predecessor, &metadata, self.node_id);
        files.save(&metadata, checksum, is_unrelated.then_some(&predecessor)).map_err(|error| {
            report_unsaved(&metadata);
            Error::outcome_unknown(ErrorCode::Unavailable, format!("cannot save the metadata: {error}"))
        })?;
        let cluster_id = format_args!("{:016x}", metadata.cluster_id);
        tracing::info!(cluster_id, version = metadata.version, "adopted cluster metadata");
        log_retention_change(&predecessor, &metadata);
        *self.checksum.lock().unwrap_or_else(PoisonError::into_inner) = (metadata.version, checksum);
        self.is_last_edit_unrelated.store(is_unrelated, Relaxed);
        self.current.send_replace(Some(Arc::new(metadata)));
        Ok(())
    }

    /// A process that was given another node's ID by mistake must not join, or it would replace that node's replicas.
    pub(super) fn check_membership(&self, metadata: &ClusterMetadata) -> Result<(), String> {
        let node_id = self.node_id;
        let descriptor =
            metadata.find_node(node_id).ok_or_else(|| format!("the metadata does not list node {node_id}"))?;
        if descriptor.peer_address != self.peer_address {
            return Err(format!(
                "the metadata lists node {node_id} with peer_address {}, but this node's is {}",
                descriptor.peer_address, self.peer_address
            ));
        }
        Ok(())
    }
}

/// A member's directory is ahead of the metadata after `twinlog migrate`, after a frame of a newer version, and after the
/// store was rebuilt from the cache of a node that had missed an upgrade.
fn raise_to_directory_version(metadata: &mut ClusterMetadata, node_file: &NodeFile) {
    if node_file.get_cluster_id().is_some() {
        metadata.format_version = metadata.format_version.max(node_file.get_format_version().get_number());
    }
}

fn log_retention_change(predecessor: &ClusterMetadata, metadata: &ClusterMetadata) {
    let (previous_policy, policy) = (predecessor.get_retention(), metadata.get_retention());
    if predecessor.version > 0 && policy != previous_policy {
        tracing::warn!(
            max_age_ms = policy.max_age_ms,
            max_bytes = policy.max_bytes,
            idempotency_window_ms = policy.get_idempotency_window().as_millis(),
            previous_max_age_ms = previous_policy.max_age_ms,
            previous_max_bytes = previous_policy.max_bytes,
            previous_idempotency_window_ms = previous_policy.get_idempotency_window().as_millis(),
            metadata_version = metadata.version,
            "the retention policy has changed; an age or a size of 0 is no limit"
        );
    }
}
