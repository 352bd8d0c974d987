//! A leader and a follower under random writes, reads, state syncs, crashes and disk faults, checked against a model.
//!
//! Jobs run in random order, and a crash can stop any of them between any two file operations.

mod losses;

use std::cell::RefCell;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use twinlog_consensus::{GroupId, LogIndex, NodeId};
use twinlog_state_machine::{
    CommandEncoder, Fingerprint, ProducerId, ProducerTag, RecordAttributes, RecordRef, RequestId,
};
use twinlog_storage::{
    DiskStatus, Event, FileSystem, JobResult, KeyDetail, Lookup, ReadId, ReadLimits, SimulatedFileSystem,
    StorageConfig, StorageError, WriteSequence,
};

use crate::model::{ModelLog, create_header, create_result};
use crate::node::{ALL_VALUES, TestNode, assert_latest_record, format_key};
use crate::scans::ModelScan;

const GROUP_COUNT: usize = 3;
const KEY_COUNT: u64 = 40;
const LEADER: usize = 0;
const FOLLOWER: usize = 1;

/// What a replica must hold after a crash.
#[derive(Clone, Debug, Default, PartialEq)]
struct ReplicaModel {
    hard_state: Bytes,
    log: ModelLog,
}

type NodeModel = [Option<Arc<ReplicaModel>>; GROUP_COUNT];

enum Read {
    Keys(Vec<Vec<u8>>, KeyDetail),
    Records(u64),
    Entries(LogIndex),
    Scan(ModelScan),
}

struct Member {
    disk: SimulatedFileSystem,
    node: TestNode,
    model: NodeModel,
    /// The states that a crash may leave. The first is durable.
    history: Vec<(WriteSequence, NodeModel)>,
    results: Vec<JobResult>,
    reads: BTreeMap<ReadId, (usize, Read)>,
    inbox: Vec<Bytes>,
    /// Set once either disk has had a limit. A snapshot or a repair passes on what the other member has freed.
    has_had_capacity_limit: bool,
    /// Set once damage may have destroyed every copy of an entry.
    loss_kind: Option<losses::LossKind>,
}

struct Simulation {
    random: SmallRng,
    members: [Member; 2],
    /// The entries that are committed for good: they are durable on the leader.
    committed: [ModelLog; GROUP_COUNT],
    is_syncing: [bool; GROUP_COUNT],
    /// The scans between two pages. The next page can go to either member.
    scans: [Option<ModelScan>; GROUP_COUNT],
    /// Supplies terms, boot IDs, producer IDs and values.
    counter: u64,
    coverage: BTreeMap<&'static str, u64>,
}

fn get_group_id(group: usize) -> GroupId {
    GroupId(group as u32)
}

thread_local! {
    /// The settings of both members in the test that runs on this thread.
    static CONFIG: RefCell<StorageConfig> = RefCell::new(StorageConfig::new_for_simulation());
}

fn open_node(disk: &SimulatedFileSystem, member: usize, boot_id: u64) -> TestNode {
    TestNode::try_open(Arc::new(disk.clone()), CONFIG.with_borrow(Clone::clone), member as u32, boot_id).unwrap()
}

impl Member {
    fn new(member: usize) -> Self {
        let disk = SimulatedFileSystem::default();
        let (node, history) = (open_node(&disk, member, 1), vec![Default::default()]);
        Self {
            disk,
            node,
            model: NodeModel::default(),
            has_had_capacity_limit: false,
            loss_kind: None,
            history,
            results: Vec::new(),
            reads: BTreeMap::new(),
            inbox: Vec::new(),
        }
    }

    fn get_model(&mut self, group: usize) -> &mut ReplicaModel {
        Arc::make_mut(self.model[group].get_or_insert_default())
    }

    fn record_write(&mut self, result: Result<WriteSequence, StorageError>) {
        self.history.push((result.unwrap(), self.model.clone()));
    }

    fn get_applied_index(&self, group: usize) -> LogIndex {
        self.node.storage.get_log(get_group_id(group)).unwrap().get_applied_index()
    }

    fn verify_groups(&mut self, committed: &[ModelLog]) {
        for (group, model) in self.model.iter().enumerate() {
            if let Some(model) = model {
                let trim_offset = self.get_early_trim_offset(group, &committed[group]);
                match self.loss_kind {
                    None => self.node.verify_group_from(get_group_id(group), &model.log, trim_offset),
                    Some(_) => {
                        drop(losses::read_everything(&mut self.node, get_group_id(group), &model.log, trim_offset))
                    }
                }
            }
        }
    }

    /// Returns the offset up to which the replica may have freed records before applying their trim. Only a disk that
    /// was short of space does so, and only for a committed trim.
    fn get_early_trim_offset(&self, group: usize, committed: &ModelLog) -> u64 {
        if !self.has_had_capacity_limit {
            return 0;
        }
        let trim_offset = committed.compute_state(committed.get_last_index()).state.get_start_offset();
        assert!(self.node.storage.get_log(get_group_id(group)).unwrap().get_compacted_offset() <= trim_offset);
        trim_offset
    }
}

impl Simulation {
    fn draw_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn run_step(&mut self, has_faults: bool) {
        let (member, group) = (self.random.random_range(0..2), self.random.random_range(0..GROUP_COUNT));
        if self.members[member].model[group].is_none() || self.members[LEADER].model[group].is_none() {
            let member = &mut self.members[if self.members[LEADER].model[group].is_none() { LEADER } else { member }];
            member.get_model(group);
            let result = member.node.storage.create_replica(get_group_id(group), Bytes::new());
            return member.record_write(result);
        }
        match self.random.random_range(0..1040) {
            0..180 => self.append_on_leader(group),
            180..190 => self.truncate_on_leader(group),
            190..260 => self.commit_on_leader(group),
            260..275 if self.members[FOLLOWER].model[group].is_some() => self.replicate_group(group),
            275..290 => self.save_hard_state(member, group),
            290..330 => self.start_read(member, group),
            330..380 => self.advance_time(),
            380..384 if has_faults => self.inject_fault(member, group),
            1000.. => self.request_scan_page(member, group),
            _ => self.run_member(member),
        }
        if self.members[member].disk.is_operation_limit_reached() {
            self.crash_member(member);
        }
    }

    fn append_on_leader(&mut self, group: usize) {
        let (number, random, leader) = (self.draw_number(), &mut self.random, &mut self.members[LEADER]);
        let log = &mut leader.get_model(group).log;
        let (producer_id, confirmed_sequence) = (ProducerId((number / 300).into()), number.saturating_sub(40));
        let (outcome, idempotency_key) = (number.to_le_bytes(), format_key(random.random_range(0..10 * KEY_COUNT)));
        let mut result = create_result(ProducerTag { producer_id, sequence: number, confirmed_sequence }, &outcome);
        if random.random() {
            result.request_id = RequestId::IdempotencyKey(&idempotency_key);
            result.fingerprint = Some(Fingerprint::from_bits(number));
        }
        let mut encoder = CommandEncoder::default();
        let entry = match random.random_range(0..100) {
            choice if choice == 0 || log.entries.is_empty() => log.push_epoch_start(number),
            1 | 2 => {
                log.push_command(encoder.encode_trim(log.get_next_offset().saturating_sub(random.random_range(0..60))))
            }
            3 => log.push_command(encoder.encode_producer_expiry(&[producer_id])),
            4 | 5 => log.push_command(encoder.encode_refusal(create_header(number, Some(result)))),
            6 => {
                let before_index = LogIndex(log.get_last_index().0.saturating_sub(random.random_range(0..200)));
                log.push_command(encoder.encode_idempotency_key_expiry(before_index))
            }
            _ => {
                let record_count = random.random_range(1..=3);
                let mut create_record = || {
                    // Some keys are so rare that their latest record outlives several trims.
                    let key_count = if random.random_bool(0.1) { 4 * KEY_COUNT } else { KEY_COUNT / 4 };
                    let key = if random.random_bool(0.05) {
                        Vec::new()
                    } else {
                        format_key(random.random_range(0..key_count))
                    };
                    let value = number.to_string().repeat(random.random_range(0..40)).into_bytes();
                    (key, random.random_bool(0.8).then_some(value))
                };
                let records: Vec<_> = (0..record_count).map(|_| create_record()).collect();
                let result = random.random_bool(0.7).then_some(result);
                let records = records.iter().map(|(key, value)| RecordRef {
                    key,
                    value: value.as_deref().unwrap_or_default(),
                    is_tombstone: value.is_none(),
                    expires: random.random(),
                    ..RecordRef::default()
                });
                log.push_append(result, records)
            }
        };
        let result = leader.node.storage.append_entries(get_group_id(group), &[entry]);
        leader.record_write(result);
    }

    fn truncate_on_leader(&mut self, group: usize) {
        let (term, leader) = (self.draw_number(), &mut self.members[LEADER]);
        let log = &mut leader.get_model(group).log;
        log.entries.truncate(self.random.random_range(self.committed[group].entries.len()..=log.entries.len()));
        let last_kept_index = log.get_last_index();
        let result = leader.node.storage.truncate_log(get_group_id(group), last_kept_index);
        leader.record_write(result);
        let entry = leader.get_model(group).log.push_epoch_start(term);
        let result = leader.node.storage.append_entries(get_group_id(group), &[entry]);
        leader.record_write(result);
    }

    fn commit_on_leader(&mut self, group: usize) {
        let leader = &mut self.members[LEADER];
        let get_length = |(_, model): &(_, NodeModel)| model[group].as_ref().map_or(0, |model| model.log.entries.len());
        let safe_length = leader.history.iter().map(get_length).min().unwrap();
        self.committed[group].entries = leader.model[group].as_ref().unwrap().log.entries[..safe_length].to_vec();
        leader.node.storage.commit(get_group_id(group), LogIndex(safe_length as u64)).unwrap();
    }

    /// Sends committed entries, which the follower applies before they are durable there, or starts a state sync.
    fn replicate_group(&mut self, group: usize) {
        let ([leader, follower], group_id) = (&mut self.members, get_group_id(group));
        let next_index = follower.node.get_last_index(group_id).get_next();
        let log = leader.node.storage.get_log(group_id).unwrap();
        if next_index < log.get_first_sendable_index()
            || (next_index <= log.get_checkpoint_index() && self.random.random_bool(0.5))
        {
            if !self.is_syncing[group] {
                let result = leader.node.storage.start_state_sync(group_id, NodeId(1), Bytes::new());
                assert!(result.is_ok() || self.coverage.contains_key("bit flips"), "{result:?}");
                self.is_syncing[group] = result.is_ok();
            }
            return;
        }
        let entries = &self.committed[group].entries[next_index.0 as usize - 1..];
        follower.get_model(group).log.entries.extend_from_slice(entries);
        let result = follower.node.storage.append_entries(group_id, entries);
        follower.record_write(result);
        follower.node.storage.commit(group_id, self.committed[group].get_last_index()).unwrap();
    }

    fn save_hard_state(&mut self, member: usize, group: usize) {
        let (hard_state, member) = (Bytes::from(self.draw_number().to_string()), &mut self.members[member]);
        member.get_model(group).hard_state = hard_state.clone();
        let result = member.node.storage.save_hard_state(get_group_id(group), hard_state);
        member.record_write(result);
    }

    fn start_read(&mut self, member: usize, group: usize) {
        let (random, group_id) = (&mut self.random, get_group_id(group));
        let storage = &mut self.members[member].node.storage;
        let log = storage.get_log(group_id).unwrap();
        let read_id = ReadId(0);
        let (read, lookup) = match random.random_range(0..10) {
            0 | 1 => {
                let start_offset = log.get_state().get_start_offset().max(log.get_compacted_offset());
                let offset = random.random_range(start_offset..=log.get_state().get_next_offset());
                let lookup = storage.read_records(group_id, offset, ReadLimits { max_records: 20, max_bytes: 1000 });
                (Read::Records(offset), convert_lookup(lookup, |result| Event::RecordsRead { read_id, result }))
            }
            // Reads from disk hold compaction back, so only one group has them.
            2 if group == 0 => {
                let index =
                    LogIndex(random.random_range(log.get_first_sendable_index().0..=log.get_last_index().0 + 1));
                let mut entries = Vec::new();
                let lookup = storage.read_entries(group_id, index, 1000, &mut entries);
                (
                    Read::Entries(index),
                    convert_lookup(lookup, |result| Event::EntriesRead { read_id, result: result.map(|()| entries) }),
                )
            }
            _ => {
                let keys: Vec<_> = (0..3).map(|_| format_key(random.random_range(0..KEY_COUNT))).collect();
                let detail = if random.random() { ALL_VALUES } else { KeyDetail::Version };
                let lookup = storage.read_keys(group_id, &keys, detail);
                if matches!(lookup, Err(StorageError::SlowLookups(_))) {
                    // Time advances here while earlier lookups wait.
                    return;
                }
                (Read::Keys(keys, detail), convert_lookup(lookup, |result| Event::KeysRead { read_id, result }))
            }
        };
        match lookup {
            Lookup::Ready(event) => self.check_read(member, group, read, event),
            Lookup::Pending(read_id) => drop(self.members[member].reads.insert(read_id, (group, read))),
        }
    }

    fn request_scan_page(&mut self, member_index: usize, group: usize) {
        let member = &mut self.members[member_index];
        let is_scanning =
            member.reads.values().any(|read| matches!(read, (scanned, Read::Scan(_)) if *scanned == group));
        // Only a leader serves a page, so it has applied everything that an earlier page has seen.
        if is_scanning || member.get_applied_index(group) < self.committed[group].get_last_index() {
            return;
        }
        let scan = self.scans[group].take().unwrap_or_else(|| {
            let max_records = *[1, 10, 100].choose(&mut self.random).unwrap();
            ModelScan::new(["", "key-1"].choose(&mut self.random).unwrap(), ReadLimits { max_records, max_bytes: 1000 })
        });
        match member.node.storage.scan_keys(get_group_id(group), scan.get_query()) {
            Ok(read_id) => drop(member.reads.insert(read_id, (group, Read::Scan(scan)))),
            Err(error) => {
                let event = Event::KeysScanned { read_id: ReadId(0), result: Err(error) };
                self.check_read(member_index, group, Read::Scan(scan), event);
            }
        }
    }

    fn check_read(&mut self, member: usize, group: usize, read: Read, event: Event) {
        let member = &self.members[member];
        let log = &member.model[group].as_ref().unwrap().log;
        let expected = log.compute_state(member.get_applied_index(group));
        match (read, event) {
            (Read::Keys(keys, detail), Event::KeysRead { result: Ok(results), .. }) => {
                for (key, result) in keys.iter().zip(results) {
                    let mut expected = expected.latest_records.get(&key[..]).cloned();
                    if let Some(record) = &mut expected
                        && detail == KeyDetail::Version
                    {
                        record.value.clear();
                        record.attributes =
                            RecordAttributes { expires: record.attributes.expires, ..Default::default() };
                    }
                    let trim_offset = member.get_early_trim_offset(group, &self.committed[group]);
                    assert_latest_record(result.as_ref(), expected.as_ref(), trim_offset);
                }
            }
            (Read::Records(offset), Event::RecordsRead { result: Ok(records), .. }) => {
                assert!(expected.records[offset as usize..].starts_with(&Vec::from_iter(records.iterate_records())));
                assert!(!records.is_empty() || offset == expected.state.get_next_offset());
            }
            (Read::Entries(index), Event::EntriesRead { result: Ok(entries), .. }) => {
                assert!(log.entries[index.0 as usize - 1..].starts_with(&entries));
                assert!(!entries.is_empty() || index > log.get_last_index());
            }
            (Read::Records(offset), Event::RecordsRead { result: Err(StorageError::OffsetOutOfRange { .. }), .. }) => {
                let trim_offset = member.get_early_trim_offset(group, &self.committed[group]);
                assert!(offset < expected.state.get_start_offset().max(trim_offset));
            }
            (Read::Scan(mut scan), Event::KeysScanned { result: Ok(page), .. }) => {
                if scan.apply_page(page, log) {
                    let name = if scan.has_caught_up() { "scans during writes" } else { "scans" };
                    *self.coverage.entry(name).or_default() += 1;
                } else {
                    self.scans[group] = Some(scan);
                }
            }
            (Read::Scan(scan), Event::KeysScanned { result: Err(StorageError::ScanTrimmed { .. }), .. }) => {
                let committed = self.committed[group].compute_state(self.committed[group].get_last_index());
                assert!(scan.get_first_end_offset() < committed.state.get_start_offset());
            }
            (Read::Entries(_), Event::EntriesRead { result: Err(StorageError::IndexOutOfRange { .. }), .. }) => {}
            (
                _,
                Event::KeysRead { result: Err(error), .. }
                | Event::RecordsRead { result: Err(error), .. }
                | Event::KeysScanned { result: Err(error), .. }
                | Event::EntriesRead { result: Err(error), .. },
            ) => {
                let is_expected = match error {
                    StorageError::Damaged { .. } => self.coverage.contains_key("bit flips"),
                    StorageError::Lost { .. } => member.loss_kind.is_some(),
                    _ => false,
                };
                assert!(is_expected, "{error}");
            }
            (_, event) => panic!("unexpected result {event:?}"),
        }
    }

    fn advance_time(&mut self) {
        let duration = Duration::from_millis(*[1, 20, 100, 100, 500, 3000].choose(&mut self.random).unwrap());
        self.members.iter_mut().for_each(|member| member.node.now = member.node.now + duration);
    }

    fn inject_fault(&mut self, member: usize, group: usize) {
        let disk = &self.members[member].disk;
        match self.random.random_range(0..10) {
            0 => self.crash_member(member),
            1..5 => disk.limit_operations(Some(self.random.random_range(1..40))),
            5 => disk.fail_next_flush(),
            6 => {
                disk.set_capacity(Some(disk.get_used_bytes() + self.random.random_range(0..20_000)));
                self.members.iter_mut().for_each(|member| member.has_had_capacity_limit = true);
            }
            7 if member == FOLLOWER => self.remove_follower_replica(group),
            7 => {
                self.members[LEADER].node.storage.cancel_state_sync(get_group_id(group));
                self.is_syncing[group] = false;
            }
            _ => self.members.iter().for_each(|member| member.disk.set_capacity(None)),
        }
    }

    fn remove_follower_replica(&mut self, group: usize) {
        let follower = &mut self.members[FOLLOWER];
        follower.model[group] = None;
        follower.reads.retain(|_, (read_group, _)| *read_group != group);
        // Storage withdraws this event from its own queue, but `run_for` may have taken it already.
        follower.node.events.retain(
            |event| !matches!(event, Event::SnapshotStaged { group_id, .. } if *group_id == get_group_id(group)),
        );
        let result = follower.node.storage.remove_replica(get_group_id(group));
        follower.record_write(result);
    }

    /// Delivers a message, a job result or runs a job, chosen at random.
    fn run_member(&mut self, member_index: usize) {
        let member = &mut self.members[member_index];
        member.node.storage.poll_jobs(member.node.now, &mut member.node.jobs);
        if !member.node.jobs.is_empty() && self.random.random_bool(0.8) {
            let job = member.node.jobs.swap_remove(self.random.random_range(0..member.node.jobs.len()));
            member.results.push(job.run());
        }
        if member.disk.is_operation_limit_reached() {
            return;
        }
        if !member.results.is_empty() && self.random.random_bool(0.8) {
            member
                .node
                .storage
                .complete_job(member.results.swap_remove(self.random.random_range(0..member.results.len())));
        }
        if !member.inbox.is_empty() {
            let message = member.inbox.remove(0);
            if self.random.random_bool(0.99) {
                member.node.storage.handle_state_sync_message(NodeId(1 - member_index as u32), message).unwrap();
            }
        }
        while let Some(event) = self.members[member_index]
            .node
            .events
            .pop_front()
            .or_else(|| self.members[member_index].node.storage.poll_event())
        {
            self.handle_event(member_index, event);
        }
    }

    fn handle_event(&mut self, member_index: usize, event: Event) {
        let member = &mut self.members[member_index];
        match event {
            Event::SnapshotRefused { .. } => {}
            Event::Durable(sequence) => {
                drop(member.history.drain(..member.history.partition_point(|(written, _)| *written <= sequence) - 1))
            }
            Event::KeysRead { read_id, .. }
            | Event::RecordsRead { read_id, .. }
            | Event::EntriesRead { read_id, .. }
            | Event::HistoryRead { read_id, .. }
            | Event::OffsetFound { read_id, .. }
            | Event::KeysScanned { read_id, .. } => {
                if let Some((group, read)) = member.reads.remove(&read_id) {
                    self.check_read(member_index, group, read, event);
                }
            }
            Event::SendStateSyncMessage { peer, message } => self.members[peer.0 as usize].inbox.push(message),
            Event::SnapshotStaged { group_id, summary, .. } => {
                let (group, last_index) = (group_id.0 as usize, summary.get_last_index());
                if last_index <= member.node.get_last_index(group_id) {
                    return member.node.storage.discard_snapshot(group_id);
                }
                member.get_model(group).log.entries = self.committed[group].entries[..last_index.0 as usize].to_vec();
                let result =
                    losses::install_snapshot_without_loss(&mut member.node.storage, group_id, &self.committed[group]);
                member.record_write(result);
            }
            Event::StateSyncEnded { group_id, .. } => self.is_syncing[group_id.0 as usize] = false,
            Event::RepairNeeded { group_id } => {
                assert!(
                    self.coverage.contains_key("bit flips"),
                    "data of group {group_id} was damaged without a bit flip"
                );
                member.node.storage.start_repair(group_id, &[NodeId(1 - member_index as u32)]);
            }
            Event::Tail(_) => unreachable!("the members hold no tail"),
            Event::Failed { .. } => self.crash_member(member_index),
            Event::IndexRead { .. } => unreachable!("only verify_group reads expiries and results"),
        }
    }

    fn record_coverage(&mut self, member: usize) {
        for name in ["checkpoints", "rewrites", "installed_snapshots", "repairs", "disk_reads"] {
            *self.coverage.entry(name).or_default() += self.members[member].node.get_metric(name);
        }
        let damage_count = self.members[member].node.get_metric("detected_damage");
        assert!(damage_count == 0 || self.coverage.contains_key("bit flips"), "data was damaged without a bit flip");
    }

    fn crash_member(&mut self, member_index: usize) {
        self.record_coverage(member_index);
        *self.coverage.entry("crashes").or_default() += 1;
        let (boot_id, member) = (self.draw_number() + 1, &mut self.members[member_index]);
        member.disk.limit_operations(None);
        if self.random.random() {
            member.disk.lose_power(self.random.random());
        }
        let options = (CONFIG.with_borrow(Clone::clone), member_index as u32, boot_id);
        // A flush failure that is still pending fails the first attempt.
        member.node = TestNode::try_open(Arc::new(member.disk.clone()), options.0, options.1, options.2)
            .unwrap_or_else(|_| open_node(&member.disk, member_index, boot_id));
        let replicas = &member.node.recovery.replicas;
        assert_ne!(member.node.recovery.disk_status, DiskStatus::RolledBack);
        assert!(replicas.iter().all(|replica| replica.disk_status != DiskStatus::RolledBack));
        let recovered: Vec<_> = replicas
            .iter()
            .map(|replica| (replica.group_id, replica.hard_state.clone(), replica.summary.get_last_position()))
            .collect();
        let is_recovered = |(_, model): &&(_, NodeModel)| {
            let describe_replica = |(group, model): (usize, &Option<Arc<ReplicaModel>>)| {
                let model = model.as_ref()?;
                let position = model.log.entries.last().map(|entry| entry.get_position()).unwrap_or_default();
                Some((get_group_id(group), model.hard_state.clone(), position))
            };
            model.iter().enumerate().filter_map(describe_replica).eq(recovered.iter().cloned())
        };
        member.model = member.history.iter().find(is_recovered).expect("recovery lost a durable write").1.clone();
        member.history = vec![(WriteSequence(0), member.model.clone())];
        (member.results, member.reads, member.inbox) = Default::default();
        if member_index == LEADER {
            self.is_syncing = Default::default();
        }
        if self.random.random_bool(0.3) {
            member.verify_groups(&self.committed);
        }
    }

    /// Runs without new writes until the follower has everything and no read is pending.
    fn run_until_converged(&mut self) {
        for member in &self.members {
            member.disk.limit_operations(None);
            member.disk.set_capacity(None);
        }
        while self.members.iter().any(|member| member.model.contains(&None)) {
            self.run_step(false);
        }
        for round in 0..5000 {
            for _ in 0..20 {
                self.run_member(LEADER);
                self.run_member(FOLLOWER);
            }
            if self.members.iter().any(|member| member.model.contains(&None)) {
                return self.run_until_converged();
            }
            self.advance_time();
            for group in 0..GROUP_COUNT {
                self.commit_on_leader(group);
                if self.members[FOLLOWER].get_applied_index(group) < self.committed[group].get_last_index() {
                    self.replicate_group(group);
                }
            }
            let is_group_converged = |group: usize| {
                let last_index = self.members[LEADER].node.get_last_index(get_group_id(group));
                let is_complete = |member: &Member| {
                    member.get_applied_index(group) == last_index
                        && !member.node.storage.is_damaged(get_group_id(group))
                };
                self.members.iter().all(is_complete)
            };
            let has_reads = self.members.iter().any(|member| !member.reads.is_empty());
            // The first rounds give the scrub time for a whole pass.
            if round >= 60 && !has_reads && (0..GROUP_COUNT).all(is_group_converged) {
                return;
            }
        }
        panic!("the replicas did not converge");
    }

    fn flip_data_bit(&mut self, member: usize) {
        let disk = &self.members[member].disk;
        let files: Vec<_> = disk
            .list_files()
            .unwrap()
            .into_iter()
            .filter(|(name, size)| name.ends_with(".data") && *size > 0)
            .collect();
        if let Some((name, size)) = files.choose(&mut self.random) {
            disk.flip_bit(name, self.random.random_range(0..*size as usize / 2));
            *self.coverage.entry("bit flips").or_default() += 1;
        }
    }

    fn verify_members(&mut self) {
        self.run_until_converged();
        for member in &mut self.members {
            member.results.drain(..).for_each(|result| member.node.storage.complete_job(result));
            member.verify_groups(&self.committed);
        }
    }
}

fn convert_lookup<T>(
    lookup: Result<Lookup<T>, StorageError>,
    create_event: impl FnOnce(Result<T, StorageError>) -> Event,
) -> Lookup<Event> {
    match lookup.unwrap() {
        Lookup::Ready(result) => Lookup::Ready(create_event(Ok(result))),
        Lookup::Pending(read_id) => Lookup::Pending(read_id),
    }
}

fn run_seed(seed: u64, has_losses: bool) -> BTreeMap<&'static str, u64> {
    let mut simulation = Simulation {
        random: SmallRng::seed_from_u64(seed),
        members: [Member::new(LEADER), Member::new(FOLLOWER)],
        committed: Default::default(),
        is_syncing: Default::default(),
        scans: Default::default(),
        counter: 1,
        coverage: BTreeMap::new(),
    };
    (0..5000).for_each(|_| simulation.run_step(true));
    simulation.verify_members();
    // Only one copy is damaged at a time, and only data that the other copy has.
    let member = simulation.random.random_range(0..2);
    (0..3).for_each(|_| simulation.flip_data_bit(member));
    (0..500).for_each(|_| simulation.run_step(false));
    simulation.verify_members();
    for member in [LEADER, FOLLOWER] {
        simulation.crash_member(member);
    }
    simulation.verify_members();
    if has_losses {
        simulation.run_loss_phases();
    }
    simulation.coverage
}

fn run_seeds(seeds: std::ops::Range<u64>, has_losses: bool) {
    let mut coverage = BTreeMap::<_, u64>::new();
    for seed in seeds {
        let counts =
            std::panic::catch_unwind(|| run_seed(seed, has_losses)).unwrap_or_else(|_| panic!("seed {seed} failed"));
        counts.into_iter().for_each(|(name, count)| *coverage.entry(name).or_default() += count);
    }
    println!("{coverage:?}");
    assert!(coverage.contains_key("scans during writes"), "{coverage:?}");
    assert!(coverage.values().all(|count| *count > 0), "{coverage:?}");
}

#[test]
fn random_faults_lose_nothing() {
    run_seeds(0..100, false);
}

#[test]
fn random_faults_lose_nothing_with_striped_wal_files() {
    // About every second file is striped.
    CONFIG.set(StorageConfig {
        min_striped_flush_bytes: Some(150),
        max_wal_file_bytes: 32 << 10,
        ..StorageConfig::new_for_simulation()
    });
    run_seeds(0..30, false);
}

#[test]
fn damage_to_every_copy_gives_no_wrong_answer() {
    run_seeds(0..30, true);
}

#[test]
fn lost_range_of_a_snapshot_may_span_records_that_compaction_has_dropped() {
    run_seed(912044, true);
    run_seed(2001254, true);
}

/// `SEEDS=1000..2000 cargo test --release -p twinlog-storage many_seeds -- --ignored --nocapture`
#[test]
#[ignore = "takes minutes"]
fn random_faults_lose_nothing_for_many_seeds() {
    let seeds = std::env::var("SEEDS").unwrap_or("100..10000".to_owned());
    let (start, end) = seeds.split_once("..").expect("SEEDS has the form START..END");
    run_seeds(start.parse().unwrap()..end.parse().unwrap(), true);
}
