//! Keeps the cached metadata current by polls and pushes, and writes what the store's metadata lacks.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::ready,
    sync::{
        Arc, Mutex, OnceLock, PoisonError,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use twinlog_cluster::{ClusterError, is_cached_form, merge_metadata, record_recoveries, update_metadata};
use twinlog_consensus::StoreId;
use twinlog_net::Network;
use twinlog_proto::v1::{ClusterMetadata, Error, ErrorCode, MetadataDelta, MountDigest, NodeInfo, RetentionPolicy};
use twinlog_shard::MetadataPollStatus;
use twinlog_storage::NodeFile;
use twinlog_witness::Witness;

use super::{
    access_list_requests::record_peer_access_lists,
    cache::MetadataCache,
    validation::{check_cluster_id, check_successor},
};
use crate::{NodeError, clock::Clock};

/// The generation of each group that this node leads in a later one than the metadata has.
pub(crate) type Generations = BTreeMap<u32, u64>;

/// The poll interval of a node without metadata, after a failure. A node whose disk was emptied gets its metadata this way.
const UNINITIALIZED_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A store that needs longer for a read and a write could not take a failover either.
const STORE_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// A forced recovery can wait longer than a failover.
const MAX_STORE_CHECK_TIMEOUT: Duration = Duration::from_secs(30);
/// A poll writes to the store if the node has not done so for this long.
const MAX_WRITE_AGE: Duration = Duration::from_secs(20);
/// The shortest time between two polls, however often the shard asks for one.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The same after an edit that does not concern this node. Peers report every edit, and a drain makes several a second.
const UNRELATED_EDIT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Other nodes are asked for the access lists once a poll has taken this long.
const SLOW_POLL_DURATION: Duration = Duration::from_millis(500);

/// The driver's form of [`MetadataPollStatus`].
#[derive(Default)]
pub(crate) struct PollResults {
    /// The start of the latest poll that has found a retention policy which this node may apply, and that policy.
    stored_policy: Option<(Instant, RetentionPolicy)>,
    unsaved_generations: BTreeMap<u32, u64>,
}

impl PollResults {
    pub fn convert_to_status(&self, clock: Clock) -> MetadataPollStatus {
        MetadataPollStatus {
            stored_policy: self.stored_policy.map(|(instant, policy)| (clock.convert_from_instant(instant), policy)),
            unsaved_generations: self.unsaved_generations.clone(),
        }
    }
}

/// The only writer of a [`MetadataCache`].
pub(crate) struct MetadataSync {
    cache: Arc<MetadataCache>,
    witness: Witness,
    network: Network,
    poll_status: watch::Sender<PollResults>,
    refresh_request: Notify,
    /// Set once the mount check has accepted the data directory.
    checked_mount: OnceLock<MountDigest>,
    /// Set once a restore has opened a group, and so has loaded all.
    is_restore_finished: AtomicBool,
    /// Set once a replica of the node has a record of a transfer.
    has_transfers: AtomicBool,
    /// The checksum of the latest stored metadata that agreed with this node's. It saves each poll the comparison.
    confirmed_checksum: AtomicU64,
    /// The checksum of the stored metadata that this node cannot join, and why. It saves each poll the download.
    join_failure: Mutex<Option<(u64, String)>>,
    /// Why the latest poll or check of the store failed.
    store_error: Mutex<Option<String>>,
    /// Set while a poll is in progress.
    poll_start_time: Mutex<Option<Instant>>,
}

impl MetadataSync {
    /// Loads the metadata that `node_file` holds, if any.
    pub fn load(node_file: NodeFile, info: &NodeInfo, witness: Witness, network: Network) -> Result<Self, NodeError> {
        Ok(Self {
            cache: Arc::new(MetadataCache::load(node_file, info)?),
            witness,
            network,
            poll_status: watch::Sender::default(),
            refresh_request: Notify::new(),
            checked_mount: OnceLock::new(),
            is_restore_finished: AtomicBool::new(false),
            has_transfers: AtomicBool::new(false),
            confirmed_checksum: AtomicU64::new(0),
            join_failure: Mutex::new(None),
            store_error: Mutex::new(None),
            poll_start_time: Mutex::new(None),
        })
    }

    pub fn get_cache(&self) -> &Arc<MetadataCache> {
        &self.cache
    }

    /// Returns a receiver of each change in the results of the polls.
    pub fn subscribe_to_polls(&self) -> watch::Receiver<PollResults> {
        self.poll_status.subscribe()
    }

    /// Returns why the latest poll failed. It also fails if the store does not hold this cluster, or refuses writes.
    pub fn get_store_error(&self) -> Option<String> {
        self.store_error.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Returns whether the store has agreed with this node's metadata at any time since the start of the process.
    pub fn has_confirmed_store(&self) -> bool {
        self.confirmed_checksum.load(SeqCst) != 0
    }

    /// Returns whether the latest poll has failed, or the current one is slow.
    pub(super) fn is_poll_failing(&self) -> bool {
        let start_time = *self.poll_start_time.lock().unwrap_or_else(PoisonError::into_inner);
        self.get_store_error().is_some() || start_time.is_some_and(|time| time.elapsed() >= SLOW_POLL_DURATION)
    }

    fn set_poll_start_time(&self, time: Option<Instant>) {
        *self.poll_start_time.lock().unwrap_or_else(PoisonError::into_inner) = time;
    }

    fn set_store_error(&self, error: Option<String>) {
        *self.store_error.lock().unwrap_or_else(PoisonError::into_inner) = error;
    }

    /// Makes [`Self::poll_store`] check the store now.
    pub fn request_refresh(&self) {
        self.refresh_request.notify_one();
    }

    /// Like [`Self::adopt_pushed_metadata`]. Returns false if `delta` does not apply to this node's metadata.
    pub async fn adopt_pushed_delta(&self, delta: &MetadataDelta) -> Result<bool, Error> {
        let Some(current) = self.cache.get_current() else { return Ok(false) };
        if current.supersedes_delta(delta) || self.cache.get_checksum(&current) == delta.checksum {
            return Ok(true);
        }
        let Some(metadata) = current.apply_delta(delta) else { return Ok(false) };
        self.adopt_pushed_metadata(delta.checksum, metadata).await.map(|()| true)
    }

    /// Adopts `metadata` from an operator's command, whose witness settings may name another store than this node's.
    pub async fn adopt_pushed_metadata(&self, pushed_checksum: u64, metadata: ClusterMetadata) -> Result<(), Error> {
        let current = self.cache.get_current();
        if current.as_ref().is_none_or(|current| current.store_id != metadata.store_id) {
            let is_acceptable =
                match timeout(STORE_CHECK_TIMEOUT, self.witness.has_identity(StoreId(metadata.store_id))).await {
                    Ok(Ok(has_identity)) => has_identity,
                    // A new node has no working store to lose.
                    _ => current.is_none(),
                };
            if !is_acceptable {
                return Err(Error::invalid_argument(format!(
                    "node {} does not find store_id {:016x} in its witness store; give the command the node's witness \
                     backend, endpoints, bucket and prefix",
                    self.cache.get_node_id(),
                    metadata.store_id
                )));
            }
        }
        if let Some(current) =
            current.filter(|current| current.version <= metadata.version && !is_cached_form(current, &metadata))
        {
            // A copy of the store has the same identities. A node without its store must still learn of raised limits.
            if let Ok(Ok(Some((summary, checksum)))) =
                timeout(STORE_CHECK_TIMEOUT, self.witness.get_metadata_checksum()).await
                && summary.cluster_id == current.cluster_id
                && checksum != pushed_checksum
            {
                return self.adopt_stored_successor(metadata).await;
            }
        }
        self.adopt_metadata(metadata, Some(pushed_checksum)).await
    }

    /// Adopts the store's metadata instead of `pushed`, which differs. Fails unless that is `pushed` or a later version.
    async fn adopt_stored_successor(&self, mut pushed: ClusterMetadata) -> Result<(), Error> {
        self.cache.prepare_metadata(&mut pushed)?;
        self.refresh_from_store().await.map_err(|error| Error::not_applied(ErrorCode::Unavailable, error))?;
        let current = self.cache.get_current().unwrap_or_default();
        check_successor(&current, &pushed).map_err(Error::invalid_argument)?;
        if current.version > pushed.version || is_cached_form(&current, &pushed) {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "node {} does not find this metadata of version {} in its witness store, which has version {}; the sender \
             uses another store, such as a copy",
            self.cache.get_node_id(),
            pushed.version,
            current.version
        )))
    }

    /// Saves and publishes `metadata`, unless the current version is at least as new. A known `checksum` saves encoding it.
    async fn adopt_metadata(&self, mut metadata: ClusterMetadata, mut checksum: Option<u64>) -> Result<(), Error> {
        if self
            .cache
            .get_current()
            .is_some_and(|current| merge_metadata(self.cache.describe_cache(&current), &metadata).is_some())
        {
            // A node at a new address keeps its cache until it is listed there, and may write the store.
            if !self.may_write_store() {
                self.cache.check_address(&metadata).map_err(Error::invalid_argument)?;
            }
            let result = self.update_store(&Generations::new()).await;
            metadata = result.map_err(|error| Error::not_applied(ErrorCode::Unavailable, error))?;
            checksum = None;
            tracing::warn!(
                version = metadata.version,
                policy = ?metadata.get_retention(),
                "the store was rebuilt or has lost an edit, so this node has merged its cached metadata into it"
            );
        }
        // The first metadata can be that of a restored store, which lacks a withdrawal.
        if self.cache.get_current().is_none()
            && self.network.get_certificate_expiry_s() > 0
            && self.cache.check_membership(&metadata).is_ok()
        {
            record_peer_access_lists(&self.cache, &metadata, &self.network).await;
        }
        let (cache, poll_status) = (self.cache.clone(), self.poll_status.clone());
        let report_unsaved = move |metadata: &ClusterMetadata| {
            poll_status.send_modify(|status| status.unsaved_generations.clone_from(&metadata.generations))
        };
        let result = tokio::task::spawn_blocking(move || cache.save_metadata(metadata, checksum, report_unsaved)).await;
        result.map_err(|error| Error::outcome_unknown(ErrorCode::Unavailable, error.to_string()))?
    }

    /// Writes what the store's metadata lacks: the edits in this node's cache, its mount, and the `generations` that it
    /// leads. Returns the stored metadata.
    pub async fn update_store(&self, generations: &Generations) -> Result<ClusterMetadata, String> {
        let cached = self.cache.get_current().unwrap_or_default();
        let edit = |mut metadata: ClusterMetadata| {
            if metadata.cluster_id != cached.cluster_id {
                return Err(ClusterError::ForeignNode {
                    node_id: self.cache.get_node_id(),
                    cluster_id: cached.cluster_id,
                });
            }
            if metadata.version <= cached.version && !is_cached_form(&cached, &metadata) {
                let (store_version, node_version) = (metadata.version, cached.version);
                return Err(ClusterError::StoreBehind {
                    store_version,
                    node_id: self.cache.get_node_id(),
                    node_version,
                });
            }
            // The mount and the generations were checked against the identity of the cache only.
            if metadata.store_id == cached.store_id {
                record_recoveries(&mut metadata, self.cache.get_node_id(), generations);
                self.record_checked_mount(&mut metadata);
            }
            metadata.created_for_restore &= !self.is_restore_finished.load(SeqCst);
            metadata.has_transfers |= self.lacks_transfer_flag(&metadata);
            Ok((metadata, ()))
        };
        let update =
            update_metadata(&self.witness, Some(&cached), Some(self.cache.describe_cache(&cached)), |metadata| {
                ready(edit(metadata))
            });
        Ok(update.await.map_err(|error| error.to_string())?.metadata)
    }

    fn record_checked_mount(&self, metadata: &mut ClusterMetadata) {
        if self.cache.check_address(metadata).is_ok()
            && let Some(node) = metadata.nodes.iter_mut().find(|node| node.node_id == self.cache.get_node_id())
            && let Some((listed, checked)) = node.mount.as_mut().zip(self.checked_mount.get())
        {
            *listed = *checked;
        }
    }

    /// Has the polls write `mount` to the store while the metadata lists another one. It outlasts the loss of the store.
    pub fn set_checked_mount(&self, mount: MountDigest) {
        let _is_repeated = self.checked_mount.set(mount);
        if self.lists_former_mount() {
            self.request_refresh();
        }
    }

    /// Has the polls clear `created_for_restore` in the store.
    pub fn set_restore_finished(&self) {
        self.is_restore_finished.store(true, SeqCst);
    }

    /// Has the polls set `has_transfers` in the store. It outlasts the loss of the store.
    pub fn set_has_transfers(&self) {
        if !self.has_transfers.load(SeqCst) {
            self.has_transfers.store(true, SeqCst);
            if self.has_unrecorded_transfers() {
                self.request_refresh();
            }
        }
    }

    fn lacks_transfer_flag(&self, metadata: &ClusterMetadata) -> bool {
        self.has_transfers.load(SeqCst) && !metadata.has_transfers
    }

    fn has_unrecorded_transfers(&self) -> bool {
        self.cache.get_current().is_some_and(|metadata| self.lacks_transfer_flag(&metadata))
    }

    fn lists_finished_restore(&self) -> bool {
        self.is_restore_finished.load(SeqCst)
            && self.cache.get_current().is_some_and(|metadata| metadata.created_for_restore)
    }

    fn lists_former_mount(&self) -> bool {
        let listed_mount =
            self.cache.get_current().and_then(|metadata| metadata.find_node(self.cache.get_node_id())?.mount);
        listed_mount.zip(self.checked_mount.get()).is_some_and(|(listed, checked)| listed != *checked)
    }

    /// Adopts newer metadata from the store, for ever. Operator commands push changes, so this only repairs misses.
    pub async fn poll_store(self: Arc<Self>, poll_interval: Duration) {
        let (mut last_error, mut last_version) = (None, self.cache.get_current().map(|metadata| metadata.version));
        loop {
            self.set_poll_start_time(Some(Instant::now()));
            let error = tokio::select! {
                result = self.use_store(MAX_WRITE_AGE) => result.err(),
                never = self.report_overdue_poll() => match never {},
            };
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::error!(error, "cannot use the witness store; groups cannot fail over while this lasts");
            }
            self.set_store_error(error.clone());
            // The next poll repeats a failed write.
            if error.is_none()
                && self.may_write_store()
                && (self.lists_former_mount() || self.lists_finished_restore() || self.has_unrecorded_transfers())
                && self.update_store(&Generations::new()).await.is_ok()
            {
                self.request_refresh();
            }
            self.set_poll_start_time(None);
            self.witness
                .get_store()
                .set_node_count(self.cache.get_current().map_or(0, |metadata| metadata.nodes.len()));
            last_error = error;
            let interval = match self.cache.get_current() {
                None if last_error.is_some() => poll_interval.min(UNINITIALIZED_POLL_INTERVAL),
                // `cluster init` sends the metadata to the nodes of an empty store.
                _ => poll_interval,
            };
            let interval = interval.mul_f64(rand::random_range(0.5..1.5));
            let version = self.cache.get_current().map(|metadata| metadata.version);
            let is_unrelated_edit =
                std::mem::replace(&mut last_version, version) != version && self.cache.is_last_edit_unrelated();
            let min_interval = if is_unrelated_edit { UNRELATED_EDIT_POLL_INTERVAL } else { MIN_POLL_INTERVAL };
            let min_interval = min_interval.min(interval).max(MIN_POLL_INTERVAL);
            sleep(min_interval).await;
            let _elapsed = timeout(interval.saturating_sub(min_interval), self.refresh_request.notified()).await;
        }
    }

    /// Reports the errors of a poll that is overdue. Its retries can take much longer than a failover.
    async fn report_overdue_poll(&self) -> Infallible {
        sleep(STORE_CHECK_TIMEOUT).await;
        loop {
            if let Some(error) = self.witness.get_latest_error().filter(|_| self.get_store_error().is_none()) {
                self.set_store_error(Some(error.to_string()));
            }
            sleep(MIN_POLL_INTERVAL).await;
        }
    }

    /// Reads from the store and writes to it now, and returns why that failed.
    pub async fn check_store(&self, requested_timeout: Duration) -> Result<(), String> {
        let check_timeout = requested_timeout.clamp(STORE_CHECK_TIMEOUT, MAX_STORE_CHECK_TIMEOUT);
        let result = timeout(check_timeout, self.use_store(Duration::ZERO)).await;
        let result = result.unwrap_or_else(|_| match self.witness.get_latest_error() {
            Some(error) => Err(error.to_string()),
            None => Err(format!("no answer within {check_timeout:?}")),
        });
        self.set_store_error(result.clone().err());
        result
    }

    /// A copy of a data directory at another address must not write the store.
    fn may_write_store(&self) -> bool {
        self.cache.get_current().is_some_and(|metadata| self.cache.check_address(&metadata).is_ok())
    }

    /// Does what a failover needs: a read, and a write unless one has succeeded within `max_write_age`.
    async fn use_store(&self, max_write_age: Duration) -> Result<(), String> {
        self.refresh_from_store().await?;
        if !self.may_write_store() {
            return Ok(());
        }
        let result = self.witness.check_writes(self.cache.get_node_id(), max_write_age).await;
        result.map_err(|error| format!("the store answers reads, but a write fails: {}", error.get_reason()))
    }

    async fn refresh_from_store(&self) -> Result<(), String> {
        // Before the read, so that a push during it does not make the store seem to be behind.
        let (current, start_time) = (self.cache.get_current(), Instant::now());
        let join_failure = self.join_failure.lock().unwrap_or_else(PoisonError::into_inner).clone();
        if let Some((rejected_checksum, reason)) = join_failure.filter(|_| current.is_none()) {
            let head = self.witness.get_metadata_checksum().await.map_err(|error| error.to_string())?;
            if head.is_some_and(|(_, checksum)| checksum == rejected_checksum) {
                return Err(reason);
            }
        }
        let poll = self.witness.poll_metadata(current.as_deref()).await.map_err(|error| error.to_string())?;
        let Some((summary, checksum, newer)) = poll else {
            return if current.is_none() { Ok(()) } else { Err("the store holds no cluster metadata".into()) };
        };
        if let Some(current) = &current {
            check_cluster_id(current.cluster_id, summary.cluster_id)?;
            if summary.version <= current.version
                && self.confirm_stored_metadata(current, summary.version, checksum).await?
            {
                self.publish_stored_policy(start_time, current);
                self.cache.get_access_lists().set_confirmed();
            }
        }
        let Some(stored) = newer else { return Ok(()) };
        // Before the adoption, which fails on a full disk until retention has freed space.
        self.publish_stored_policy(start_time, &stored.metadata);
        // A node without metadata may be given the store of another cluster.
        if current.is_some() {
            self.cache.get_access_lists().record_metadata(&stored.metadata);
            self.cache.get_access_lists().set_confirmed();
        }
        let stored_checksum = stored.get_checksum();
        self.adopt_metadata(stored.metadata, stored_checksum).await.map_err(|error| {
            if current.is_none() && error.code() == ErrorCode::InvalidArgument {
                *self.join_failure.lock().unwrap_or_else(PoisonError::into_inner) =
                    Some((checksum, error.message.clone()));
            }
            error.message
        })
    }

    /// Tells the shard that the store has held the retention policy of `metadata` after `start_time`.
    fn publish_stored_policy(&self, start_time: Instant, metadata: &ClusterMetadata) {
        self.poll_status.send_modify(|status| {
            // Checks of the store run beside the polls.
            if status.stored_policy.is_none_or(|(latest_start_time, _)| latest_start_time < start_time) {
                status.stored_policy = Some((start_time, metadata.get_retention()));
            }
        });
    }

    /// Fails if the store, whose metadata has `version` and `checksum`, has lost the edit that produced `current`.
    /// Returns false if it has a later version by now.
    async fn confirm_stored_metadata(
        &self,
        current: &ClusterMetadata,
        version: u64,
        checksum: u64,
    ) -> Result<bool, String> {
        let is_known = version == current.version
            && (checksum == self.confirmed_checksum.load(SeqCst) || checksum == self.cache.get_checksum(current));
        if !is_known {
            let stored = self.witness.get_metadata_since(Some(current)).await.map_err(|error| error.to_string())?;
            let stored = stored.ok_or("the store has no metadata")?.metadata;
            if stored.version > current.version {
                return Ok(false);
            }
            if !is_cached_form(current, &stored) {
                // A backup has brought the identity back, and a node that has missed the rebuild would trust its registers.
                // At another address, this node is a rebuilt copy of the store's cluster.
                if current.revoked_store_ids.contains(&stored.store_id)
                    && stored.find_node(self.cache.get_node_id()).is_some()
                    && self.cache.check_address(&stored).is_ok()
                {
                    let revocation = self.witness.revoke_identities([StoreId(stored.store_id)].into_iter());
                    revocation.await.map_err(|error| error.to_string())?;
                }
                return Err(format!(
                    "the store has lost an edit: its metadata (version {}) does not continue this node's (version {}); \
                     run `twinlog cluster rebuild-store`, and repeat any later edit",
                    stored.version, current.version
                ));
            }
        }
        self.confirmed_checksum.store(checksum, SeqCst);
        Ok(true)
    }
}
