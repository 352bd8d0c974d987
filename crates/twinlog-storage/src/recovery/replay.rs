//! Applies the writes of the WAL to the replicas, and collects the intact entries behind corruption.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use twinlog_consensus::{Entry, EntryPayload, GroupId, LogPosition};

use super::fragments::FragmentCollector;
use super::references::ReferenceLoader;
use crate::disk::detached_entries::{DetachedEntries, Fragment, get_last_generation};
use crate::disk::key_run::KeyHasher;
use crate::disk::manifest::{Manifest, StoredReplica};
use crate::memory::ReplicaTable;
use crate::tails::TailTable;
use crate::wal::format::{NO_GROUP, WalRecord, decode_tail_group};
use crate::wal::reader::WalItem;
use crate::{DecodeError, DiskStatus, WriteSequence};

pub(super) struct ReplayResult {
    pub replicas: ReplicaTable,
    pub has_corruption: bool,
    pub has_gap: bool,
}

/// Applies the items of the WAL to the replicas of the manifest.
pub(super) struct Replay {
    replicas: ReplicaTable,
    references: ReferenceLoader,
    /// The groups that have lost a write. Each keeps the log that it had before that write.
    corrupt_group_ids: BTreeSet<GroupId>,
    /// The entries that such a group has appended since.
    collectors: BTreeMap<GroupId, FragmentCollector>,
    /// The results of the finished collectors, in the order of the WAL, each with the sequence of its checkpoint.
    detached_entries: Vec<(GroupId, DetachedEntries, WriteSequence)>,
    has_corruption: bool,
    /// True unless an earlier start has made the replicas old after all the corruption.
    has_new_corruption: bool,
    has_gap: bool,
    /// True in a file of format version 4 or later, where the write before the first append of an epoch is its `LogEnd`.
    has_log_end_records: bool,
}

impl Replay {
    pub fn new(key_hasher: KeyHasher) -> Self {
        Self {
            replicas: ReplicaTable::new(key_hasher),
            references: ReferenceLoader::default(),
            corrupt_group_ids: BTreeSet::new(),
            collectors: BTreeMap::new(),
            detached_entries: Vec::new(),
            has_corruption: false,
            has_new_corruption: false,
            has_gap: false,
            has_log_end_records: false,
        }
    }

    pub fn load_manifest(&mut self, mut manifest: Manifest) -> Result<(), DecodeError> {
        self.replicas.load_archives(manifest.archived_replicas.clone());
        self.references = ReferenceLoader::new(&mut manifest);
        self.replicas.node_state = manifest.node_state;
        self.replicas.tails = TailTable::from_manifest(manifest.tails);
        manifest.replicas.into_iter().try_for_each(|replica| self.replicas.insert_replica(replica))
    }

    pub fn has_new_corruption(&self) -> bool {
        self.has_new_corruption
    }

    pub fn finish(mut self) -> ReplayResult {
        for group_id in std::mem::take(&mut self.corrupt_group_ids) {
            tracing::error!(%group_id, "corruption in the WAL destroyed writes of this replica, which needs its peer");
            self.finish_fragments(group_id);
            let _ = self.replicas.raise_disk_status(group_id, DiskStatus::RolledBack);
        }
        self.replicas.tails.finish_recovery(self.has_gap);
        let (archives, detached) = self.references.finish();
        self.replicas.load_archives(archives);
        detached.into_iter().for_each(|(group_id, entries)| self.replicas.set_detached_entries(group_id, entries));
        for (group_id, entries, sequence) in self.detached_entries {
            self.replicas.add_detached_entries(group_id, entries, sequence);
        }
        ReplayResult { replicas: self.replicas, has_corruption: self.has_corruption, has_gap: self.has_gap }
    }

    pub fn apply_item(&mut self, item: WalItem) {
        self.references.apply_item(&item);
        match item {
            WalItem::FileStart(encoding) => self.has_log_end_records = encoding.has_trailers(),
            WalItem::Gap(sequences) => {
                let (first_sequence, last_sequence) = sequences.into_inner();
                tracing::warn!(last_sequence = last_sequence.0, "WAL records of unknown groups are damaged or missing");
                let affected = self.replicas.get_logs().filter(|log| log.stored.checkpoint.sequence < last_sequence);
                for group_id in affected.map(|log| log.get_group_id()).collect::<Vec<_>>() {
                    self.record_loss(group_id, first_sequence);
                }
                (self.has_corruption, self.has_new_corruption, self.has_gap) = (true, true, true);
            }
            WalItem::Record(_, (_, Ok(WalRecord::Empty))) => {}
            WalItem::Record(_, (_, Ok(WalRecord::NodeState(state)))) => {
                self.replicas.node_state = Bytes::copy_from_slice(&state);
            }
            WalItem::Record(sequence, (NO_GROUP, _)) => {
                tracing::warn!(sequence = sequence.0, "one of the two copies of the node's state is damaged");
                (self.has_corruption, self.has_new_corruption) = (true, true);
            }
            WalItem::Record(sequence, (group_id, record)) => {
                if let Some(group_id) = decode_tail_group(group_id) {
                    return self.apply_tail_record(sequence, group_id, record.ok());
                }
                match self.replicas.get_log(group_id) {
                    Ok(log) if sequence <= log.stored.checkpoint.sequence => return,
                    Ok(_) => {}
                    // Either a later record removes this group again, or its creation was lost.
                    Err(_) => {
                        let _ = self.replicas.insert_replica(StoredReplica::new_empty(
                            group_id,
                            WriteSequence(0),
                            Bytes::new(),
                        ));
                        self.corrupt_group_ids.insert(group_id);
                    }
                }
                if let Err(error) =
                    record.map_err(Into::into).and_then(|record| self.apply_record(sequence, group_id, record))
                {
                    tracing::warn!(%group_id, sequence = sequence.0, %error, "a WAL record is damaged");
                    self.record_loss(group_id, sequence);
                    (self.has_corruption, self.has_new_corruption) = (true, true);
                }
            }
        }
    }

    fn apply_tail_record(&mut self, sequence: WriteSequence, group_id: GroupId, record: Option<WalRecord<Vec<Entry>>>) {
        match record {
            _ if sequence <= self.replicas.tails.get_manifest().sequence => {}
            Some(WalRecord::Tail(write)) => self.replicas.tails.apply_write(&write, sequence),
            _ => {
                tracing::warn!(%group_id, sequence = sequence.0, "a WAL record of a tail is corrupt");
                self.replicas.tails.record_lost_write(group_id);
                (self.has_corruption, self.has_new_corruption) = (true, true);
            }
        }
    }

    /// Makes the group's later entries detached ones, because the write `sequence` may have changed its log.
    fn record_loss(&mut self, group_id: GroupId, sequence: WriteSequence) {
        let is_first_loss = self.corrupt_group_ids.insert(group_id);
        let Some((collector, log_end)) = self.get_collector(group_id) else { return };
        if is_first_loss {
            collector.record_log_end(log_end);
        }
        collector.record_loss(sequence);
    }

    /// Returns the group's collector, and the end of its log.
    fn get_collector(&mut self, group_id: GroupId) -> Option<(&mut FragmentCollector, LogPosition)> {
        let log = self.replicas.get_log(group_id).ok()?.get_summary();
        let create_collector = || FragmentCollector::new(get_last_generation(log));
        Some((self.collectors.entry(group_id).or_insert_with(create_collector), log.get_last_position()))
    }

    fn finish_fragments(&mut self, group_id: GroupId) {
        if let Some(fragments) = self.collectors.remove(&group_id).map(FragmentCollector::finish)
            && let Some(generation) = fragments.iter().map(Fragment::get_last_generation).max()
            && let Ok(log) = self.replicas.get_log(group_id)
        {
            let generation = generation.max(get_last_generation(log.get_summary()));
            self.detached_entries.push((
                group_id,
                DetachedEntries { generation, fragments },
                log.stored.checkpoint.sequence,
            ));
        }
    }

    fn apply_record(
        &mut self,
        sequence: WriteSequence,
        group_id: GroupId,
        record: WalRecord<Vec<Entry>>,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let is_damaged = self.corrupt_group_ids.contains(&group_id);
        match record {
            // The later records can belong to another generation.
            WalRecord::Resume { .. } | WalRecord::Replace(_) => self.finish_fragments(group_id),
            // No manifest has this archive yet, so none may have the group's detached entries.
            WalRecord::Archive
                if self.has_corruption
                    && self.replicas.get_archives().iter().all(|replica| replica.sequence != sequence) =>
            {
                self.finish_fragments(group_id)
            }
            // The group also counts as corrupt if the manifest has this removal already.
            WalRecord::Remove | WalRecord::Archive => {
                self.collectors.remove(&group_id);
                self.detached_entries.retain(|(other_id, ..)| *other_id != group_id);
            }
            _ => {}
        }
        match record {
            WalRecord::LogEnd(_) | WalRecord::Append { .. } | WalRecord::Truncate { .. } if is_damaged => {
                let starts_epoch = |entry: &Entry| matches!(entry.payload, EntryPayload::EpochStart(_));
                let follows_log_end = self.has_log_end_records
                    && matches!(&record, WalRecord::Append { entries, .. } if entries.first().is_some_and(starts_epoch));
                if let Some((collector, _)) = self.get_collector(group_id) {
                    if follows_log_end {
                        collector.ignore_loss(WriteSequence(sequence.0 - 1));
                    }
                    collector.apply_record(sequence, &record);
                }
            }
            WalRecord::Empty | WalRecord::NodeState(_) | WalRecord::Tail(_) | WalRecord::LogEnd(_) => {}
            WalRecord::Append { applied_index, entries, .. } => {
                self.replicas.append_entries(group_id, &entries)?;
                self.replicas.apply_entries(group_id, applied_index)?;
            }
            WalRecord::Truncate { last_kept_index } => self.replicas.truncate_log(group_id, last_kept_index)?,
            WalRecord::HardState(hard_state) => self.replicas.set_hard_state(group_id, hard_state)?,
            WalRecord::Resume { position, disk_status } => {
                self.replicas.raise_disk_status(group_id, disk_status)?;
                if self.replicas.get_log(group_id)?.get_summary().get_last_position() != position {
                    return Err(DecodeError("the log differs from the one that an earlier recovery found").into());
                }
                self.corrupt_group_ids.remove(&group_id);
                self.has_new_corruption &= disk_status != DiskStatus::RolledBack || !self.corrupt_group_ids.is_empty();
            }
            WalRecord::Replace(replica) => {
                self.replicas.insert_replica(StoredReplica { group_id, ..replica })?;
                self.corrupt_group_ids.remove(&group_id);
            }
            WalRecord::Remove => {
                self.replicas.remove_replica(group_id)?;
                self.corrupt_group_ids.remove(&group_id);
            }
            WalRecord::Archive => {
                self.replicas.quarantine_replica(group_id, sequence)?;
                self.corrupt_group_ids.remove(&group_id);
            }
        }
        drop(self.replicas.take_garbage());
        Ok(())
    }
}
