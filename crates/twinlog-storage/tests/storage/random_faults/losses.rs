//! The last phases of a seed: damage to both copies, or to the only one. Every answer must be right or a loud failure.

use std::collections::BTreeSet;

use rand::{Rng, seq::IndexedRandom};
use twinlog_consensus::{Entry, GroupId};
use twinlog_state_machine::{IndexKey, IndexValue, get_entry_offsets};
use twinlog_storage::{FileSystem, ReadLimits, Storage, StorageError, WriteSequence};

use super::{FOLLOWER, GROUP_COUNT, LEADER, Simulation, get_group_id};
use crate::model::ModelLog;
use crate::node::{ALL_VALUES, TestNode, assert_latest_record};
use crate::scans::ModelScan;

/// What the damage may have hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossKind {
    /// The key index is intact, so only the keys with a record in a lost range may fail.
    Segments,
    AnyFile,
}

/// The reads of one replica that have failed.
#[derive(Debug, Default)]
pub struct Failures {
    offsets: BTreeSet<u64>,
    keys: BTreeSet<Vec<u8>>,
    idempotency_keys: BTreeSet<Vec<u8>>,
    producer_count: usize,
}

fn get_answer<T>(result: Result<T, StorageError>) -> Option<T> {
    match result {
        Err(StorageError::Lost { .. } | StorageError::Damaged { .. }) => None,
        result => Some(result.unwrap()),
    }
}

/// Checks every answer of the replica against `model`, and returns what it refuses to answer.
pub fn read_everything(node: &mut TestNode, group_id: GroupId, model: &ModelLog, trim_offset: u64) -> Failures {
    let log = node.storage.get_log(group_id).unwrap();
    let expected = model.compute_state(log.get_applied_index());
    assert_eq!(log.get_state(), &expected.state);
    assert!(log.get_compacted_offset() <= expected.state.get_start_offset().max(trim_offset));
    let mut failures = Failures::default();
    let mut offset = expected.state.get_start_offset().max(trim_offset);
    while offset < expected.state.get_next_offset() {
        let limits = ReadLimits { max_records: 50, max_bytes: usize::MAX };
        let Some(records) = get_answer(node.read_records(group_id, offset, limits)) else {
            failures.offsets.insert(offset);
            offset += 1;
            continue;
        };
        assert!(!records.is_empty() && expected.records[offset as usize..].starts_with(&records), "offset {offset}");
        offset += records.len() as u64;
    }
    for key in list_keys(model) {
        match get_answer(node.read_keys(group_id, std::slice::from_ref(&key), ALL_VALUES)) {
            Some(results) => {
                assert_latest_record(results[0].as_ref(), expected.latest_records.get(&key[..]), trim_offset)
            }
            None => drop(failures.keys.insert(key)),
        }
    }
    for producer_id in expected.expired_producers {
        match get_answer(node.read_index(group_id, IndexKey::ExpiredProducer(producer_id))) {
            Some(expiry) => assert!(expiry.is_some(), "the expiry of {producer_id:?} is forgotten"),
            None => failures.producer_count += 1,
        }
    }
    for (key, result) in expected.results {
        match get_answer(node.read_index(group_id, IndexKey::Idempotency(&key))) {
            Some(value) => assert_eq!(value, result.map(IndexValue::Result)),
            None => drop(failures.idempotency_keys.insert(key)),
        }
    }
    let scan = ModelScan::new("", ReadLimits { max_records: 30, max_bytes: usize::MAX });
    if trim_offset <= expected.state.get_start_offset() {
        // A scan that ends has every key.
        get_answer(scan.run_to_end(node, group_id, model));
    }
    failures
}

fn list_keys(model: &ModelLog) -> BTreeSet<Vec<u8>> {
    let records = model.compute_state(model.get_last_index()).records;
    records.iter().filter(|record| !record.key.is_empty()).map(|record| record.key.to_vec()).collect()
}

/// Installs the staged snapshot, and checks that it lacks no record that the replica had.
pub fn install_snapshot_without_loss(
    storage: &mut Storage,
    group_id: GroupId,
    committed: &ModelLog,
) -> Result<WriteSequence, StorageError> {
    let log = storage.get_log(group_id).unwrap();
    let (compacted_offset, end_offset) = (log.get_compacted_offset(), log.get_state().get_next_offset());
    let earlier_losses = storage.list_lost_offsets(group_id);
    let result = storage.install_snapshot(group_id);
    // In the compacted prefix, a lost range also spans the dropped records next to it.
    let first_offset = storage.get_log(group_id).unwrap().get_compacted_offset().max(compacted_offset);
    let lost_entries = storage.get_lost_entries(group_id);
    // So does the first range after that prefix. Such a record is obsolete, and its entry is not lost.
    let is_dropped = |offset| {
        let has_offset = |entry: &&Entry| get_entry_offsets(entry).is_some_and(|offsets| offsets.contains(&offset));
        let index = committed.entries.iter().find(has_offset).unwrap().index;
        let expected = committed.compute_state(storage.get_log(group_id).unwrap().get_applied_index());
        !lost_entries.as_ref().unwrap().contains_index(index)
            && offset < expected.state.get_start_offset()
            && expected.latest_records.values().all(|record| record.offset != offset)
    };
    for offset in storage.list_lost_offsets(group_id).into_iter().flatten() {
        let was_lost = earlier_losses.iter().any(|offsets| offsets.contains(&offset));
        assert!(
            was_lost || !(first_offset..end_offset).contains(&offset) || is_dropped(offset),
            "a snapshot has destroyed offset {offset} of {first_offset}..{end_offset}, which lacked only {earlier_losses:?}"
        );
    }
    result
}

impl Simulation {
    pub fn run_loss_phases(&mut self) {
        let loss_kind = if self.random.random_bool(0.6) { LossKind::Segments } else { LossKind::AnyFile };
        self.members.iter_mut().for_each(|member| member.loss_kind = Some(loss_kind));
        for _ in 0..2 {
            self.damage_copies(loss_kind);
            (0..1500).for_each(|_| self.run_step(true));
            self.verify_losses(loss_kind);
        }
        self.overwrite_all_keys();
        (0..1000).for_each(|_| self.run_step(true));
        for failures in self.verify_losses(loss_kind).iter().flatten() {
            assert!(failures.keys.is_empty(), "overwritten keys still fail: {failures:?}");
        }
    }

    fn damage_copies(&mut self, loss_kind: LossKind) {
        match self.random.random_range(0..3) {
            0 => (0..GROUP_COUNT).for_each(|group| self.remove_follower_replica(group)),
            1 => (0..6).for_each(|_| self.damage_file(FOLLOWER, loss_kind)),
            // The follower falls behind.
            _ => {
                for step in 0..600 {
                    self.append_on_leader(step % GROUP_COUNT);
                    self.commit_on_leader(step % GROUP_COUNT);
                    (0..3).for_each(|_| self.run_member(LEADER));
                }
            }
        }
        (0..6).for_each(|_| self.damage_file(LEADER, loss_kind));
    }

    fn damage_file(&mut self, member: usize, loss_kind: LossKind) {
        let disk = &self.members[member].disk;
        let files: Vec<_> = disk.save_image().0.into_iter().filter(|(name, _)| name.ends_with(".data")).collect();
        // Only segments hold keys as text.
        let mut key_positions = Vec::new();
        for (name, contents) in &files {
            let positions = (0..contents.len()).filter(|position| contents[*position..].starts_with(b"key-"));
            key_positions.extend(positions.map(|position| (name, position)));
        }
        match (loss_kind, self.random.random_range(0..10)) {
            (LossKind::AnyFile, 0) => {
                if let Some((name, _)) = files.choose(&mut self.random) {
                    disk.remove_file(name).unwrap();
                    disk.sync_directory().unwrap();
                }
            }
            (LossKind::AnyFile, 1..6) => self.flip_data_bit(member),
            _ => {
                if let Some((name, position)) = key_positions.choose(&mut self.random) {
                    disk.flip_bit(name, *position);
                }
            }
        }
        *self.coverage.entry("bit flips").or_default() += 1;
    }

    /// Writes or deletes every key that the groups have ever had.
    fn overwrite_all_keys(&mut self) {
        for group in 0..GROUP_COUNT {
            let leader = &mut self.members[LEADER];
            for key in list_keys(&leader.get_model(group).log) {
                let value = self.random.random_bool(0.5).then(|| b"overwritten".to_vec());
                let entry = leader.get_model(group).log.push_records(&[(key, value)], None);
                let result = leader.node.storage.append_entries(get_group_id(group), &[entry]);
                leader.record_write(result);
            }
        }
        self.run_until_converged();
    }

    /// Lets the replicas converge, and checks that each refuses no more than the damage explains.
    fn verify_losses(&mut self, loss_kind: LossKind) -> Vec<[Failures; 2]> {
        self.run_until_converged();
        let mut all_failures = Vec::new();
        for group in 0..GROUP_COUNT {
            let (group_id, model) = (get_group_id(group), &self.committed[group]);
            let failures = self.members.each_mut().map(|member| {
                member.results.drain(..).for_each(|result| member.node.storage.complete_job(result));
                let trim_offset = member.get_early_trim_offset(group, model);
                read_everything(&mut member.node, group_id, model, trim_offset)
            });
            *self.coverage.entry("lost offsets").or_default() += failures[LEADER].offsets.len() as u64;
            *self.coverage.entry("lost keys").or_default() += failures[FOLLOWER].keys.len() as u64;
            *self.coverage.entry("lost results").or_default() += failures[FOLLOWER].idempotency_keys.len() as u64;
            let expected = model.compute_state(model.get_last_index());
            for (member, failures) in self.members.iter().zip(&failures) {
                let lost_offsets = member.node.storage.list_lost_offsets(group_id);
                let is_lost = |offset: &u64| lost_offsets.iter().any(|offsets| offsets.contains(offset));
                assert!(failures.offsets.iter().all(is_lost), "{failures:?} are not all in {lost_offsets:?}");
                if loss_kind == LossKind::Segments {
                    let has_lost_record = |key: &Vec<u8>| {
                        expected
                            .records
                            .iter()
                            .rfind(|record| record.key == key)
                            .is_some_and(|record| is_lost(&record.offset))
                    };
                    assert!(failures.keys.iter().all(has_lost_record), "{failures:?} for the losses {lost_offsets:?}");
                    assert_eq!(failures.producer_count, 0);
                }
            }
            if loss_kind == LossKind::Segments {
                // What one replica still has, the other has taken from it.
                let [leader, follower] = &failures;
                assert_eq!((&leader.offsets, &leader.keys), (&follower.offsets, &follower.keys), "group {group}");
            }
            all_failures.push(failures);
        }
        all_failures
    }
}
