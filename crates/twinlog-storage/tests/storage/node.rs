//! Drives one `Storage` on virtual time.

use std::{cell::Cell, collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use twinlog_consensus::{BootId, Entry, GroupId, LogIndex, MonotonicTime, NodeId};
use twinlog_state_machine::{IndexKey, IndexQuery, IndexValue};
use twinlog_storage::{
    ClusterVersion, Event, Job, KeyDetail, LatestRecord, Lookup, OpenError, OpenOptions, PAGE_BYTES, ReadLimits,
    Record, Recovery, ScanPage, ScanQuery, SharedFileSystem, SimulatedFileSystem, Storage, StorageConfig, StorageError,
    is_mirrored_page,
};

use crate::model::ModelLog;
use crate::scans::ModelScan;

pub const GROUP: GroupId = GroupId(0);
pub const OTHER_GROUP: GroupId = GroupId(1);
pub const ALL_VALUES: KeyDetail = KeyDetail::Value { max_bytes: usize::MAX };
/// This many records of the tests fit into one reply.
const MIN_FULL_PAGE_RECORD_COUNT: usize = 15_900;

pub struct TestNode {
    pub storage: Storage,
    pub recovery: Recovery,
    pub now: MonotonicTime,
    pub jobs: Vec<Job>,
    /// The events that `run_for` has collected.
    pub events: VecDeque<Event>,
}

pub fn format_key(number: u64) -> Vec<u8> {
    format!("key-{number}").into_bytes()
}

impl TestNode {
    pub fn try_open(
        file_system: SharedFileSystem,
        config: StorageConfig,
        node_id: u32,
        boot_id: u64,
    ) -> Result<Self, OpenError> {
        Self::try_open_at_version(file_system, config, node_id, boot_id, ClusterVersion::NEWEST)
    }

    pub fn try_open_at_version(
        file_system: SharedFileSystem,
        config: StorageConfig,
        node_id: u32,
        boot_id: u64,
        format_version: ClusterVersion,
    ) -> Result<Self, OpenError> {
        let options =
            OpenOptions { node_id: NodeId(node_id), boot_id: BootId(boot_id), random_seed: [node_id as u8; 32] };
        let (mut storage, recovery) = Storage::open(file_system, config, options)?;
        storage.raise_format_version(format_version);
        Ok(Self { storage, recovery, now: MonotonicTime(0), jobs: Vec::new(), events: VecDeque::new() })
    }

    /// Opens node `node_id` with a boot ID that no earlier call has used.
    pub fn open_with_config(disk: &SimulatedFileSystem, config: StorageConfig, node_id: u32) -> Self {
        Self::open_at_version(disk, config, node_id, ClusterVersion::NEWEST)
    }

    pub fn open_at_version(
        disk: &SimulatedFileSystem,
        config: StorageConfig,
        node_id: u32,
        version: ClusterVersion,
    ) -> Self {
        // The boot ID seeds the jitter of checkpoints, so it must not depend on the tests in other threads.
        thread_local!(static LAST_BOOT_ID: Cell<u64> = const { Cell::new(0) });
        LAST_BOOT_ID.set(LAST_BOOT_ID.get() + 1);
        Self::try_open_at_version(Arc::new(disk.clone()), config, node_id, LAST_BOOT_ID.get(), version).unwrap()
    }

    pub fn open(disk: &SimulatedFileSystem) -> Self {
        Self::open_with_config(disk, StorageConfig::new_for_simulation(), 0)
    }

    /// Runs all jobs at once, and lets `duration` pass.
    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        for _ in 0..20_000 {
            self.storage.poll_jobs(self.now, &mut self.jobs);
            for job in std::mem::take(&mut self.jobs) {
                self.storage.complete_job(job.run());
            }
            self.events.extend(std::iter::from_fn(|| self.storage.poll_event()));
            match self.storage.get_next_deadline().filter(|deadline| *deadline <= end_time) {
                Some(deadline) => self.now = self.now.max(deadline),
                None => return self.now = end_time,
            }
        }
        panic!("storage did not become idle before {end_time:?}");
    }

    pub fn run_jobs(&mut self) {
        self.run_for(Duration::ZERO);
    }

    /// Moves everything to segments, and lets the resulting rewrites finish.
    pub fn run_checkpoint(&mut self) {
        self.storage.request_checkpoint();
        self.run_for(Duration::from_secs(5));
    }

    pub fn trim_group(&mut self, group_id: GroupId, log: &mut ModelLog, before_offset: u64) {
        self.commit_entry(
            group_id,
            log.push_command(twinlog_state_machine::CommandEncoder::default().encode_trim(before_offset)),
        );
        self.run_for(Duration::from_secs(5));
    }

    pub fn list_disk_statuses(&self) -> Vec<twinlog_storage::DiskStatus> {
        self.recovery.replicas.iter().map(|replica| replica.disk_status).collect()
    }

    pub fn get_metric(&self, name: &str) -> u64 {
        self.storage.get_metrics().iter().find(|metric| metric.name == format!("storage_{name}")).unwrap().value
    }

    /// Creates a replica whose log starts an epoch.
    pub fn create_group(&mut self, group_id: GroupId) -> ModelLog {
        let mut log = ModelLog::default();
        self.storage.create_replica(group_id, Bytes::from_static(b"initial")).unwrap();
        self.commit_entry(group_id, log.push_epoch_start(1));
        log
    }

    pub fn commit_entry(&mut self, group_id: GroupId, entry: Entry) {
        let index = entry.index;
        self.storage.append_entries(group_id, &[entry]).unwrap();
        self.storage.commit(group_id, index).unwrap();
        self.run_for(Duration::from_millis(10));
    }

    /// Commits one 100-byte record for each of `key_numbers`, each in its own flush.
    pub fn put_keys(&mut self, group_id: GroupId, log: &mut ModelLog, key_numbers: impl IntoIterator<Item = u64>) {
        for number in key_numbers {
            let value = format_value(group_id, log.get_next_offset());
            self.commit_entry(group_id, log.push_records(&[(format_key(number), Some(value))], None));
        }
    }

    pub fn wait_for_read<T>(
        &mut self,
        lookup: Lookup<T>,
        extract: impl Fn(&Event) -> Option<Result<T, StorageError>>,
    ) -> Result<T, StorageError> {
        if let Lookup::Ready(result) = lookup {
            return Ok(result);
        }
        for duration in [Duration::ZERO, Duration::from_secs(3)] {
            self.run_for(duration);
            if let Some(position) = self.events.iter().position(|event| extract(event).is_some()) {
                return extract(&self.events.remove(position).unwrap()).unwrap();
            }
        }
        panic!("a read produced no event");
    }

    pub fn read_keys(
        &mut self,
        group_id: GroupId,
        keys: &[Vec<u8>],
        detail: KeyDetail,
    ) -> Result<Vec<Option<LatestRecord>>, StorageError> {
        let lookup = self.storage.read_keys(group_id, keys, detail)?;
        self.wait_for_read(
            lookup,
            |event| if let Event::KeysRead { result, .. } = event { Some(result.clone()) } else { None },
        )
    }

    pub fn read_records(
        &mut self,
        group_id: GroupId,
        from_offset: u64,
        limits: ReadLimits,
    ) -> Result<Vec<Record>, StorageError> {
        let lookup = self.storage.read_records(group_id, from_offset, limits)?;
        let page = self.wait_for_read(lookup, |event| {
            if let Event::RecordsRead { result, .. } = event { Some(result.clone()) } else { None }
        })?;
        Ok(page.iterate_records().collect())
    }

    pub fn scan_keys(&mut self, group_id: GroupId, query: ScanQuery) -> Result<ScanPage, StorageError> {
        let read_id = self.storage.scan_keys(group_id, query)?;
        self.wait_for_read(Lookup::Pending(read_id), |event| match event {
            Event::KeysScanned { read_id: event_read_id, result } if *event_read_id == read_id => Some(result.clone()),
            _ => None,
        })
    }

    /// Checks everything that the replica serves against the same prefix of `model`.
    pub fn verify_group(&mut self, group_id: GroupId, model: &ModelLog) {
        self.verify_group_from(group_id, model, 0);
    }

    /// Like [`Self::verify_group`], for a replica that may have acted on a trim to `trim_offset` before applying it.
    pub fn verify_group_from(&mut self, group_id: GroupId, model: &ModelLog, trim_offset: u64) {
        let log = self.storage.get_log(group_id).unwrap();
        let expected = model.compute_state(log.get_applied_index());
        assert_eq!(log.get_state(), &expected.state);
        let unapplied_range = log.get_applied_index().0 as usize..log.get_last_index().0 as usize;
        assert!(log.get_unapplied_entries().eq(&model.entries[unapplied_range]));

        let start_offset = expected.state.get_start_offset().max(trim_offset.min(expected.state.get_next_offset()));
        let mut unread = &expected.records[start_offset as usize..];
        // A read also ends at the size limit of a reply.
        loop {
            let from_offset = (expected.records.len() - unread.len()) as u64;
            let limits = ReadLimits { max_records: usize::MAX, max_bytes: usize::MAX };
            let records = self.read_records(group_id, from_offset, limits).unwrap();
            let page;
            (page, unread) = unread.split_at(records.len().max(MIN_FULL_PAGE_RECORD_COUNT).min(unread.len()));
            assert_eq!(records, page);
            if unread.is_empty() {
                break;
            }
        }

        let mut keys: Vec<_> =
            expected.records.iter().map(|record| record.key.to_vec()).chain([b"absent".to_vec()]).collect();
        keys.sort();
        keys.dedup();
        let expected_results: Vec<_> = keys.iter().map(|key| expected.latest_records.get(&key[..]).cloned()).collect();
        let results = self.read_keys(group_id, &keys, ALL_VALUES).unwrap();
        for (result, expected) in results.iter().zip(&expected_results) {
            assert_latest_record(result.as_ref(), expected.as_ref(), trim_offset);
        }

        let scan = ModelScan::new("", ReadLimits { max_records: 50, max_bytes: 5000 });
        assert_eq!(scan.run_to_end(self, group_id, model).unwrap(), expected.state.get_next_offset());
        let scan = ModelScan::new("", ReadLimits { max_records: 50, max_bytes: 5000 }).select_only_balances();
        assert_eq!(scan.run_to_end(self, group_id, model).unwrap(), expected.state.get_next_offset());

        for producer_id in expected.expired_producers {
            assert!(self.read_index(group_id, IndexKey::ExpiredProducer(producer_id)).unwrap().is_some());
        }
        for (key, result) in expected.results {
            assert_eq!(self.read_index(group_id, IndexKey::Idempotency(&key)), Ok(result.map(IndexValue::Result)));
        }
    }

    pub fn read_index(&mut self, group_id: GroupId, key: IndexKey<'_>) -> Result<Option<IndexValue>, StorageError> {
        let query = IndexQuery::new(key, matches!(key, IndexKey::Idempotency(_)));
        let lookup = self.storage.read_index(group_id, &[query], 0)?;
        let extract =
            |event: &Event| if let Event::IndexRead { result, .. } = event { Some(result.clone()) } else { None };
        self.wait_for_read(lookup, extract).map(|mut values| values.remove(0))
    }

    pub fn get_last_index(&self, group_id: GroupId) -> LogIndex {
        self.storage.get_log(group_id).unwrap().get_last_index()
    }
}

/// Compares the result of a lookup on a replica that may have acted on a trim to `early_trim_offset` before applying it.
pub fn assert_latest_record(result: Option<&LatestRecord>, expected: Option<&LatestRecord>, early_trim_offset: u64) {
    let may_have_expired =
        expected.is_some_and(|record| record.attributes.expires && record.offset < early_trim_offset);
    if result.is_some() || !may_have_expired {
        assert_eq!(result, expected);
    }
}

/// Returns the file and the position of each occurrence of `pattern` in the files with `extension`. It omits the
/// second copies of WAL pages.
pub fn find_all_bytes(disk: &SimulatedFileSystem, extension: &str, pattern: &[u8]) -> Vec<(String, usize)> {
    let mut locations = Vec::new();
    for (name, contents) in disk.save_image().0.into_iter().filter(|(name, _)| name.ends_with(extension)) {
        let is_mirrored = name.contains(".wal") && is_mirrored_page(&contents, 0);
        let is_first_copy = |position: &usize| !is_mirrored || position & PAGE_BYTES == 0;
        let is_match = |start: &usize| {
            // The last 8 bytes of each sector of a WAL file can be a trailer.
            let stream = (*start..contents.len()).filter(|position| position % 512 < 504).filter(is_first_copy);
            contents[*start..].starts_with(pattern)
                || (name.ends_with(".wal")
                    && start % 512 < 504
                    && stream.map(|position| &contents[position]).take(pattern.len()).eq(pattern))
        };
        locations.extend(
            (0..contents.len()).filter(is_first_copy).filter(is_match).map(|position| (name.clone(), position)),
        );
    }
    locations
}

/// Returns the file and the position of the last occurrence of `pattern` in the files with `extension`.
pub fn find_bytes(disk: &SimulatedFileSystem, extension: &str, pattern: &[u8]) -> (String, usize) {
    find_all_bytes(disk, extension, pattern).pop().expect("the pattern is on disk")
}

/// Returns `position` in the WAL file with `contents`, and that of its other copy if there is one.
pub fn list_copy_positions(contents: &[u8], position: usize) -> Vec<usize> {
    [position].into_iter().chain(is_mirrored_page(contents, position).then_some(position ^ PAGE_BYTES)).collect()
}

/// Fails each read of the byte at `position` of the file `name`, in both copies of a WAL page.
pub fn fail_reads_of_byte(disk: &SimulatedFileSystem, name: &str, position: usize) {
    let positions =
        if name.ends_with(".wal") { list_copy_positions(&disk.save_image().0[name], position) } else { vec![position] };
    positions.into_iter().for_each(|position| disk.fail_reads(name, position as u64..position as u64 + 1));
}

/// Returns the value that [`TestNode::put_keys`] writes at `offset`.
pub fn format_value(group_id: GroupId, offset: u64) -> Vec<u8> {
    format!("value-{group_id}-{offset:092}").into_bytes()
}
