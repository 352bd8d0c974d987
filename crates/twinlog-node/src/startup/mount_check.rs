//! Refuses a data directory that a mount hides, or that stands in for a disk that is not mounted.
//!
//! Both look like a replaced disk: the node has another storage ID, or an old copy of its directory. But a new disk
//! takes the mount point of the old one, so the directory keeps its path within its file system.
//! A missing or an additional mount changes that path. Another volume at the same mount point does not, but the node's own
//! file system is then still attached.

use std::{sync::Arc, time::Duration};

use tokio::sync::{SetOnce, watch};
use twinlog_consensus::{
    DiskCheckResult, NodeId, NodeRecord, RecordKey, RecordRequest, ReplicaId, RollbackGuard, StorageId, StoreId,
};
use twinlog_proto::v1::{ClusterMetadata, MountDigest, NodeState};
use twinlog_witness::{DirectoryRecord, MetadataSummary, Witness, WitnessError};
use xxhash_rust::xxh3::xxh3_64;

use super::disk_class::{DiskClass, DiskEvidence, ListedMount, RecordedMount, classify_disk};
use super::file_system_id::{find_file_system_id, is_file_system_present};
use super::move_record::{find_other_mounts, record_move};
use crate::mount_table::is_path_ambiguous;
use crate::{NodeConfig, NodeError, disk::resolve_path};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const FOREIGN_STORE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long the shard's calls wait for metadata that is newer in the store.
const METADATA_TIMEOUT: Duration = Duration::from_secs(2);

/// Compares the node's data directory with the one that the store records, and then records it.
#[derive(Clone)]
pub(crate) struct MountCheck {
    node_id: u32,
    own_record: DirectoryRecord,
    abandoned_storage_id: Option<StorageId>,
    is_old_disk: bool,
    witness: Witness,
    passed: Arc<SetOnce<()>>,
}

impl MountCheck {
    pub fn new(config: &NodeConfig, node_id: u32, storage_id: StorageId, path: String, witness: Witness) -> Self {
        let configured_path = resolve_path(&config.data_dir).unwrap_or_default().display().to_string();
        Self {
            node_id,
            own_record: DirectoryRecord {
                storage_id,
                configured_path,
                path_in_file_system: path,
                file_system_id: find_file_system_id(&config.data_dir),
            },
            abandoned_storage_id: config.abandoned_storage_id.map(StorageId),
            is_old_disk: config.is_old_disk,
            witness,
            passed: Arc::default(),
        }
    }

    /// Returns what the metadata keeps of the directory.
    pub fn compute_digest(&self) -> MountDigest {
        MountDigest {
            configured_path: xxh3_64(self.own_record.configured_path.as_bytes()),
            path_in_file_system: xxh3_64(self.own_record.path_in_file_system.as_bytes()),
        }
    }

    /// Returns the shard's client of the store, which waits for this check. A replica on a new directory takes no
    /// write before it has read its register, while a pair that restarts needs neither the store nor the check.
    /// Its register calls also wait for `admission`.
    pub fn create_checked_witness(&self, admission: Arc<SetOnce<()>>) -> Witness {
        self.witness.delay_requests_until(self.passed.clone(), admission)
    }

    /// Fails if the directory is refused. Otherwise records it, and again in each rebuilt store until `metadata` ends.
    /// `writer` and `is_empty` describe the directory at the start: its state of R17, and whether it has no log entry.
    /// `report_mount` receives the digest of an accepted directory.
    pub async fn run_check(
        self,
        mut metadata: watch::Receiver<Arc<ClusterMetadata>>,
        writer: RollbackGuard,
        is_empty: bool,
        report_mount: impl Fn(MountDigest),
    ) -> Result<(), NodeError> {
        loop {
            let store_id = metadata.borrow().store_id;
            let read_record = retry_request(|| self.witness.read_directory_record(self.node_id));
            let (summary, stored_record) = tokio::join!(read_own_summary(&self.witness, &metadata), read_record);
            let Some(summary) = summary else {
                if !self.passed.initialized() {
                    self.check_move_records(
                        &writer,
                        None,
                        !is_empty && self.compare_listed_mount(&metadata.borrow()) == ListedMount::Changed,
                    )?;
                }
                // The record is another cluster's, or the store is empty. The shard must get replies to report that.
                let _has_passed_before = self.passed.set(());
                tokio::time::sleep(FOREIGN_STORE_POLL_INTERVAL).await;
                continue;
            };
            // Once the shard has used the store, the node's record no longer describes the directory at the start.
            let is_first_check = !self.passed.initialized();
            // A node's former machine exits at this version, and must write neither its record nor its directory. A full
            // disk may never save the version, and the node must still run.
            let is_current = |metadata: &Arc<ClusterMetadata>| metadata.version >= summary.version;
            let _is_overdue = tokio::time::timeout(METADATA_TIMEOUT, metadata.wait_for(is_current)).await.is_err();
            let recorded_mount = self.compare_recorded_mount(stored_record.as_ref());
            let mut evidence = DiskEvidence { recorded_mount, is_empty, ..self.get_flag_evidence() };
            if is_first_check && recorded_mount != RecordedMount::Unchanged {
                let mut current = metadata.borrow().clone();
                // The cache of an outdated copy lists that copy's mount.
                if !is_current(&current) {
                    current = self.read_stored_metadata().await.map_or(current, Arc::new);
                }
                self.add_history_evidence(&mut evidence, summary.store_id, &current, &writer).await;
            }
            self.check_evidence(evidence, stored_record.as_ref())?;
            if is_first_check {
                let has_moved = matches!(recorded_mount, RecordedMount::Changed { .. })
                    || evidence.listed_mount == ListedMount::Changed;
                self.check_move_records(&writer, stored_record.as_ref(), has_moved && !is_empty)?;
            }
            let _has_passed_before = self.passed.set(());
            if metadata.wait_for(is_current).await.is_err() {
                return Ok(());
            }
            if stored_record.as_ref() != Some(&self.own_record) {
                retry_request(|| self.witness.write_directory_record(self.node_id, &self.own_record)).await;
            }
            // An empty directory that has passed only because the store was lost may be a bare mount point.
            if is_first_check || !is_empty {
                report_mount(self.compute_digest());
            }
            if metadata.wait_for(|metadata| metadata.store_id != store_id).await.is_err() {
                return Ok(());
            }
        }
    }

    /// Fails if `next` is of a rebuilt store, and shows that the node has left this directory's mount after `previous`.
    /// The lost store could not show that at the start. The shard must not get `next` then, or its groups would resume.
    pub fn check_rebuilt_metadata(&self, previous: &ClusterMetadata, next: &ClusterMetadata) -> Result<(), NodeError> {
        let is_source_outdated = (next.rebuild_sources.iter())
            .any(|source| source.store_id == previous.store_id && source.version <= previous.version);
        let had_own_mount =
            previous.find_node(self.node_id).is_some_and(|node| node.mount == Some(self.compute_digest()));
        if next.store_id == previous.store_id || is_source_outdated || !had_own_mount {
            return Ok(());
        }
        self.check_evidence(
            DiskEvidence { listed_mount: self.compare_listed_mount(next), ..self.get_flag_evidence() },
            None,
        )
    }

    /// Fails if the data has moved to another mount, and `stored`, the witness's record, does not know that. Otherwise
    /// records a move to this mount.
    fn check_move_records(
        &self,
        guard: &RollbackGuard,
        stored: Option<&DirectoryRecord>,
        has_moved: bool,
    ) -> Result<(), NodeError> {
        let other_mounts = find_other_mounts(&self.own_record, guard);
        let is_unknown = |path: &String| stored.is_none_or(|stored| stored.path_in_file_system != *path);
        if other_mounts.iter().any(|other| !other.is_outdated && is_unknown(&other.path_in_file_system)) {
            self.check_evidence(DiskEvidence { listed_mount: ListedMount::Changed, ..self.get_flag_evidence() }, None)?;
        }
        if (has_moved || !other_mounts.is_empty())
            && let Err(error) = record_move(&self.own_record, guard)
        {
            tracing::warn!(%error, "cannot record that data_dir has moved to another mount; delete its former copy");
        }
        Ok(())
    }

    fn get_flag_evidence(&self) -> DiskEvidence {
        let is_overridden = self.abandoned_storage_id == Some(self.own_record.storage_id);
        DiskEvidence { is_declared_old: self.is_old_disk, is_overridden, ..DiskEvidence::default() }
    }

    fn compare_recorded_mount(&self, stored: Option<&DirectoryRecord>) -> RecordedMount {
        let Some(stored) = stored else { return RecordedMount::Missing };
        let has_same_storage_id = stored.storage_id == self.own_record.storage_id;
        let may_be_other_mount = stored.path_in_file_system != self.own_record.path_in_file_system
            || (!has_same_storage_id
                && (is_path_ambiguous(&stored.path_in_file_system) || self.is_on_other_volume(stored)));
        if may_be_other_mount
            && stored.configured_path == self.own_record.configured_path
            && self.abandoned_storage_id != Some(stored.storage_id)
        {
            RecordedMount::Changed { has_same_storage_id }
        } else {
            RecordedMount::Unchanged
        }
    }

    /// Returns whether the file system of `stored` is not this directory's, and has not been removed as a replaced disk is.
    fn is_on_other_volume(&self, stored: &DirectoryRecord) -> bool {
        stored.file_system_id != self.own_record.file_system_id && is_file_system_present(&stored.file_system_id)
    }

    fn compare_listed_mount(&self, metadata: &ClusterMetadata) -> ListedMount {
        let Some(node) = metadata.find_node(self.node_id) else { return ListedMount::Unchanged };
        // Every group of a node that has just been added is still moving to it.
        let has_settled_group = metadata.list_placements().any(|(_, placement)| {
            placement.leaving_node_id.is_none() && placement.list_node_ids().any(|node_id| node_id == self.node_id)
        });
        let digest = self.compute_digest();
        match node.mount {
            Some(mount) if mount.configured_path == digest.configured_path && mount != digest => ListedMount::Changed,
            Some(mount) if mount != digest || !is_path_ambiguous(&self.own_record.path_in_file_system) => {
                ListedMount::Unchanged
            }
            _ if node.initial_storage_id != 0 || node.state() == NodeState::Draining || has_settled_group => {
                ListedMount::Missing
            }
            _ => ListedMount::Unchanged,
        }
    }

    /// Adds what `metadata` and the rollback counter show. `writer` has the directory's counter at the start.
    async fn add_history_evidence(
        &self,
        evidence: &mut DiskEvidence,
        store_id: StoreId,
        metadata: &ClusterMetadata,
        writer: &RollbackGuard,
    ) {
        let storage_id = self.own_record.storage_id;
        let record = self.read_node_record(store_id, storage_id).await;
        let is_initial = metadata.find_node(self.node_id).is_some_and(|node| node.initial_storage_id == storage_id.0);
        evidence.listed_mount = self.compare_listed_mount(metadata);
        evidence.is_known_storage = is_initial || record.is_some();
        // An earlier record shows a restored store, which the node must run to revoke.
        let record = record.filter(|record| record.stamp.counter >= writer.get_confirmed_counter());
        evidence.is_rolled_back =
            record.and_then(|record| writer.check_disk(&record)) == Some(DiskCheckResult::RolledBack);
    }

    /// Fails with advice for the operator unless `evidence` accepts the directory. `stored` is the witness's record.
    fn check_evidence(&self, evidence: DiskEvidence, stored: Option<&DirectoryRecord>) -> Result<(), NodeError> {
        let own = &self.own_record;
        let (explanation, storage_id) = match (classify_disk(evidence), stored.unwrap_or(own)) {
            (DiskClass::Accepted, _) => return Ok(()),
            (DiskClass::WrongMount, stored) => (
                format!(
                    "does not hold this node's data, and a mount has changed: the data is at {} in file system {:?}, \
                     and this directory is at {} in {:?}. Mount the disk that has the data, or unmount the one that hides \
                     it. To give up that data",
                    stored.path_in_file_system, stored.file_system_id, own.path_in_file_system, own.file_system_id
                ),
                stored.storage_id,
            ),
            (DiskClass::PossibleStaleCopy, _) => (
                "is on another mount than the one on which the node last ran, so it may be an outdated copy. Mount the disk \
                 that has the data. To run on this directory".into(),
                own.storage_id,
            ),
            (DiskClass::PossibleBareMountPoint, _) => (
                "is empty, and the store has no record of the directory on which this node has run, so the node cannot \
                 tell whether a mount has changed. Mount the disk that has the data. To give up that data".into(),
                own.storage_id,
            ),
        };
        Err(NodeError::Fatal(format!(
            "data_dir {} {explanation} instead, start with --abandon-storage {:016x}",
            own.configured_path, storage_id.0
        )))
    }

    /// Returns `None` if the store's metadata is missing or invalid.
    async fn read_stored_metadata(&self) -> Option<ClusterMetadata> {
        let read_metadata = || async {
            match self.witness.get_metadata().await {
                Err(WitnessError::Store(error)) => Err(error),
                result => Ok(result.ok().flatten()),
            }
        };
        retry_request(read_metadata).await.map(|stored| stored.metadata)
    }

    async fn read_node_record(&self, store_id: StoreId, storage_id: StorageId) -> Option<NodeRecord> {
        let key = RecordKey { store_id, replica_id: ReplicaId { node_id: NodeId(self.node_id), storage_id } };
        let read_record = || async { self.witness.execute_record_call(key, RecordRequest::Read).await.ok_or(()) };
        retry_request(read_record).await.stored.map(|stored| stored.record)
    }
}

/// Returns the summary of the store's metadata, or `None` if the store does not hold the cluster of `metadata`.
pub(crate) async fn read_own_summary(
    witness: &Witness,
    metadata: &watch::Receiver<Arc<ClusterMetadata>>,
) -> Option<MetadataSummary> {
    let read_summary = || async {
        match witness.get_metadata_summary().await {
            Err(WitnessError::Store(error)) => Err(error),
            // An invalid value stays so, and must not block the register calls.
            result => Ok(result.ok().flatten()),
        }
    };
    let summary = retry_request(read_summary).await;
    summary.filter(|summary| summary.cluster_id == metadata.borrow().cluster_id)
}

/// The poll of the metadata reports a store that stays unusable.
async fn retry_request<T, E, F: Future<Output = Result<T, E>>>(send_request: impl Fn() -> F) -> T {
    loop {
        if let Ok(value) = send_request().await {
            return value;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::{BootId, ProcessId, RecordConfig, RecordStamp, RecordState};
    use twinlog_proto::v1::NodeDescriptor;
    use twinlog_witness::MemoryStore;

    use super::*;

    const STORAGE_ID: StorageId = StorageId(5);
    const RECORD_KEY: RecordKey =
        RecordKey { store_id: StoreId(3), replica_id: ReplicaId { node_id: NodeId(0), storage_id: STORAGE_ID } };
    const CURRENT_STAMP: RecordStamp = RecordStamp { counter: 9, nonce: 1 };

    fn create_metadata(cluster_id: u64) -> ClusterMetadata {
        let nodes = vec![NodeDescriptor { initial_storage_id: STORAGE_ID.0, ..NodeDescriptor::default() }];
        ClusterMetadata {
            cluster_id,
            store_id: RECORD_KEY.store_id.0,
            version: 1,
            format_version: 4,
            nodes,
            groups: vec![Default::default()],
            ..ClusterMetadata::default()
        }
    }

    /// Returns the store of cluster 1, in which node 0 has written its record of R17.
    async fn create_store() -> Witness {
        let witness = Witness::new(Arc::new(MemoryStore::default()));
        witness.create_metadata(create_metadata(1)).await.unwrap();
        let record = NodeRecord { stamp: CURRENT_STAMP, ..NodeRecord::default() };
        witness.execute_record_call(RECORD_KEY, RecordRequest::Write { expected_version: None, record }).await.unwrap();
        witness
    }

    fn create_check(witness: &Witness, storage_id: StorageId, path: &str) -> MountCheck {
        MountCheck::new(&NodeConfig::default(), 0, storage_id, path.into(), witness.clone())
    }

    /// Runs `check` for a directory whose last record has `confirmed_stamp`, and returns whether it is refused.
    async fn is_refused(check: MountCheck, cluster_id: u64, confirmed_stamp: RecordStamp) -> bool {
        let RecordKey { store_id, replica_id } = RECORD_KEY;
        let (process_id, period) = (ProcessId { replica_id, boot_id: BootId(1) }, Duration::from_secs(1));
        let config = RecordConfig {
            process_id,
            store_id,
            period,
            call_spacing: period,
            probe_spacing: period,
            limits: Default::default(),
            contact_grace: Duration::ZERO,
        };
        let writer = RollbackGuard::new(config, RecordState { store_id, confirmed_stamp, ..Default::default() }, false);
        let (_, metadata) = watch::channel(Arc::new(create_metadata(cluster_id)));
        let passed = check.passed.clone();
        tokio::select! {
            biased;
            result = check.run_check(metadata, writer, confirmed_stamp.counter == 0, drop) => result.is_err(),
            _ = passed.wait() => false,
        }
    }

    #[tokio::test]
    async fn only_the_newest_copy_of_a_directory_may_change_its_mount() {
        let witness = create_store().await;
        assert!(!is_refused(create_check(&witness, STORAGE_ID, "/"), 1, CURRENT_STAMP).await);
        let old_stamp = RecordStamp { counter: 8, nonce: 1 };
        assert!(is_refused(create_check(&witness, STORAGE_ID, "/data"), 1, old_stamp).await);
        assert!(!is_refused(create_check(&witness, STORAGE_ID, "/data"), 1, CURRENT_STAMP).await);
        let stamp_after_store_backup = RecordStamp { counter: 10, nonce: 1 };
        assert!(!is_refused(create_check(&witness, STORAGE_ID, "/"), 1, stamp_after_store_backup).await);
    }

    #[tokio::test]
    async fn new_disk_replaces_the_old_one_only_if_it_hides_no_file_system() {
        for (path, is_ambiguous) in [("/", false), ("/ (hidden file systems: 1)", true)] {
            let witness = create_store().await;
            assert!(!is_refused(create_check(&witness, STORAGE_ID, path), 1, CURRENT_STAMP).await);
            let (check, mut metadata) = (create_check(&witness, StorageId(6), path), create_metadata(1));
            metadata.nodes[0].mount = Some(check.compute_digest());
            assert_eq!(check.compare_listed_mount(&metadata) == ListedMount::Missing, is_ambiguous);
            assert_eq!(is_refused(check, 1, Default::default()).await, is_ambiguous);
        }
    }

    #[tokio::test]
    async fn empty_directory_of_a_node_without_a_directory_record_needs_the_flag() {
        let witness = Witness::new(Arc::new(MemoryStore::default()));
        witness.create_metadata(create_metadata(1)).await.unwrap();
        let create_empty_check = || create_check(&witness, StorageId(6), "/data");
        assert!(is_refused(create_empty_check(), 1, RecordStamp::default()).await);
        let check = MountCheck { abandoned_storage_id: Some(StorageId(6)), ..create_empty_check() };
        assert!(!is_refused(check, 1, RecordStamp::default()).await);
    }

    #[tokio::test]
    async fn metadata_replaces_a_missing_directory_record() {
        let witness = Witness::new(Arc::new(MemoryStore::default()));
        let mount = Some(create_check(&witness, STORAGE_ID, "/").compute_digest());
        let cases = [
            (NodeDescriptor::default(), "/data", [false, false]),
            (NodeDescriptor { state: NodeState::Draining.into(), ..Default::default() }, "/data", [true, false]),
            (NodeDescriptor { mount, ..Default::default() }, "/data", [true, true]),
            (NodeDescriptor { mount, ..Default::default() }, "/", [false, false]),
        ];
        for (node, path, expected_rejections) in cases {
            let metadata = ClusterMetadata { nodes: vec![node], groups: vec![], ..create_metadata(1) };
            let check = create_check(&witness, StorageId(6), path);
            let listed_mount = check.compare_listed_mount(&metadata);
            let is_rejected = |is_empty| {
                check.check_evidence(DiskEvidence { listed_mount, is_empty, ..Default::default() }, None).is_err()
            };
            assert_eq!([true, false].map(is_rejected), expected_rejections, "{path}, {metadata:?}");
        }
    }

    #[test]
    fn copy_is_refused_if_a_rebuild_from_a_newer_cache_lists_another_mount() {
        let witness = Witness::new(Arc::new(MemoryStore::default()));
        let create_cache = |version, path| {
            let mount = Some(create_check(&witness, STORAGE_ID, path).compute_digest());
            let nodes = vec![NodeDescriptor { mount, ..Default::default() }];
            ClusterMetadata { version, format_version: 4, nodes, ..create_metadata(1) }
        };
        let check = create_check(&witness, STORAGE_ID, "/data");
        let checks_with_flag = [
            MountCheck { is_old_disk: true, ..check.clone() },
            MountCheck { abandoned_storage_id: Some(STORAGE_ID), ..check.clone() },
        ];
        for (listed_path, source, is_refusal_expected) in [
            ("/data", create_cache(6, "/"), true),
            ("/data", create_cache(6, "/data"), false),
            // The source of the rebuild predates the move to this mount.
            ("/data", create_cache(4, "/"), false),
            // The directory was moved while the store was lost.
            ("/", create_cache(6, "/"), false),
        ] {
            let (previous, next) = (create_cache(5, listed_path), twinlog_cluster::build_rebuilt_metadata(&source, 7));
            assert_eq!(check.check_rebuilt_metadata(&previous, &next).is_err(), is_refusal_expected, "{source:?}");
            assert!(check.check_rebuilt_metadata(&previous, &source).is_ok());
            assert!(checks_with_flag.iter().all(|check| check.check_rebuilt_metadata(&previous, &next).is_ok()));
        }
    }

    #[tokio::test]
    async fn node_of_another_cluster_ignores_the_directory_record() {
        let witness = create_store().await;
        assert!(!is_refused(create_check(&witness, STORAGE_ID, "/"), 1, CURRENT_STAMP).await);
        for path in ["/", "/data"] {
            assert!(!is_refused(create_check(&witness, StorageId(6), path), 2, CURRENT_STAMP).await);
            assert_eq!(witness.read_directory_record(0).await.unwrap().unwrap().storage_id, STORAGE_ID);
        }
    }
}
