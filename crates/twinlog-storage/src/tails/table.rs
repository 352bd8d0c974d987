//! The tails of a node in memory: their positions, and the entries since the last checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use twinlog_consensus::{Entry, GroupId, LogIndex, StoredTail, TailId, TailKey, TailState, TailWrite, Verification};

use super::checkpoint::{Chunk, TailCapture, WrittenTails};
use super::contents::TailContents;
use crate::WriteSequence;
use crate::codec::put_entry;
use crate::disk::tail_chain::{Chain, ChainReader};
use crate::disk::tail_format::{CheckpointedTail, TailManifest};

/// A chunk ends with the entry that reaches this size, so that it rarely outgrows a buffer of 64 KiB.
const CHUNK_BYTES: usize = 60 << 10;

/// Where an entry of a tail is.
pub(crate) enum EntryLocation {
    /// Among these encoded entries.
    Memory(Bytes),
    Disk {
        base_index: LogIndex,
        chain: Chain,
    },
}

#[derive(Clone)]
struct Tail {
    stored: StoredTail,
    chain: Option<Chain>,
    /// In the order of their writes.
    chunks: Vec<Chunk>,
    open_chunk: Chunk<Vec<u8>>,
    /// The index in the last capture of this tail, or of the one that it has been copied from since.
    capture_index: Option<usize>,
}

impl Tail {
    fn new(stored: StoredTail, chain: Option<Chain>) -> Self {
        Self { stored, chain, chunks: Vec::new(), open_chunk: Chunk::default(), capture_index: None }
    }

    /// Returns the size of the encoded entry.
    fn push_entry(&mut self, entry: &Entry, sequence: WriteSequence) -> u64 {
        let length = self.open_chunk.bytes.len();
        if length == 0 || length >= CHUNK_BYTES || entry.index.get_previous() != self.open_chunk.last_index {
            self.close_chunk();
            self.open_chunk.first_index = entry.index;
        }
        let chunk = &mut self.open_chunk;
        let previous_length = chunk.bytes.len();
        put_entry(&mut chunk.bytes, entry);
        (chunk.last_index, chunk.sequence) = (entry.index, sequence);
        (chunk.bytes.len() - previous_length) as u64
    }

    fn close_chunk(&mut self) {
        let Chunk { first_index, last_index, sequence, bytes } = mem::take(&mut self.open_chunk);
        if !bytes.is_empty() {
            self.chunks.push(Chunk { first_index, last_index, sequence, bytes: bytes.into() });
        }
    }
}

/// All tails of a node.
#[derive(Default)]
pub(crate) struct TailTable {
    tails: BTreeMap<TailKey, Tail>,
    manifest: TailManifest,
    memory_bytes: u64,
    /// The part of `memory_bytes` that counts the chunks of a copied tail a further time.
    shared_bytes: u64,
    file_bytes: u64,
    /// The length of each file that has left the manifest, and is not deleted yet.
    released_files: BTreeMap<u64, u64>,
    /// The chunks that another thread is going to free.
    unused_chunks: Vec<Chunk>,
    /// The groups of which the recovery has lost a write.
    corrupt_group_ids: BTreeSet<GroupId>,
    /// This process has written or replayed a change of a tail.
    has_writes: bool,
}

impl TailTable {
    pub fn from_manifest(manifest: TailManifest) -> Self {
        let tails = manifest.tails.iter().map(|tail| (tail.key, Tail::new(tail.stored.clone(), tail.chain))).collect();
        let mut table = Self { tails, manifest, ..Self::default() };
        table.release_unused_files();
        table
    }

    pub fn get_manifest(&self) -> &TailManifest {
        &self.manifest
    }

    pub fn iterate_tails(&self) -> impl Iterator<Item = (TailKey, &StoredTail)> {
        self.tails.iter().map(|(key, tail)| (*key, &tail.stored))
    }

    /// Returns the tails of `group_id` from old to new.
    pub fn list_keys(&self, group_id: GroupId) -> Vec<TailKey> {
        let keys = self.tails.range(TailKey { group_id, tail_id: TailId::default() }..).map(|(key, _)| *key);
        keys.take_while(|key| key.group_id == group_id).collect()
    }

    pub fn get_contents(&self, key: TailKey) -> Option<TailContents> {
        let mut tail = self.tails.get(&key)?.clone();
        tail.close_chunk();
        Some(TailContents { stored: tail.stored, reader: tail.chain.map(ChainReader::new), chunks: tail.chunks })
    }

    /// Iterates over the tails that have entries on disk.
    pub fn iterate_chains(&self) -> impl Iterator<Item = (TailKey, Chain)> {
        self.tails.iter().filter_map(|(key, tail)| Some((*key, tail.chain?)))
    }

    /// Returns the index of the base and the chain of the tail of `key`, if it has entries on disk.
    pub fn find_chain(&self, key: TailKey) -> Option<(LogIndex, Chain)> {
        let tail = self.tails.get(&key)?;
        Some((tail.stored.base.index, tail.chain?))
    }

    pub fn is_empty(&self) -> bool {
        self.tails.is_empty() && self.manifest.files.is_empty() && self.unused_chunks.is_empty()
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// Returns the size of the tail files, including the one that the entries in memory are going to fill. A copy of a
    /// tail adds nothing, since it soon replaces its source.
    pub fn get_stored_bytes(&self) -> u64 {
        self.file_bytes.saturating_add(self.memory_bytes - self.shared_bytes)
    }

    pub fn get_corrupt_group_ids(&self) -> &BTreeSet<GroupId> {
        &self.corrupt_group_ids
    }

    pub fn record_lost_write(&mut self, group_id: GroupId) {
        self.corrupt_group_ids.insert(group_id);
    }

    /// Makes the tails old that may have lost a write, which is all if the WAL `has_gap`. The next checkpoint keeps that.
    pub fn finish_recovery(&mut self, has_gap: bool) {
        for (_, tail) in
            self.tails.iter_mut().filter(|(key, _)| has_gap || self.corrupt_group_ids.contains(&key.group_id))
        {
            tail.stored.state.verification = Verification::RolledBack;
        }
    }

    pub fn apply_write(&mut self, write: &TailWrite, sequence: WriteSequence) {
        self.has_writes = true;
        match *write {
            TailWrite::Update { key, base, commit, state, ref entries } => {
                let tail = self.tails.entry(key).or_insert_with(|| Tail::new(StoredTail::new(base, state), None));
                let is_trim = base.index > tail.stored.base.index;
                let state = TailState { verification: state.verification.max(tail.stored.state.verification), ..state };
                if !tail.stored.apply_update(base, commit, state, entries) {
                    tail.stored.state = TailState { verification: Verification::RolledBack, ..state };
                    return;
                }
                self.memory_bytes += entries.iter().map(|entry| tail.push_entry(entry, sequence)).sum::<u64>();
                if is_trim {
                    tail.chain = tail.chain.and_then(|chain| chain.trim(base.index));
                    tail.close_chunk();
                    self.remove_chunks(key, |chunk| chunk.last_index <= base.index);
                }
            }
            TailWrite::Copy { key, source_id, state } => {
                let source = self.tails.get_mut(&TailKey { tail_id: source_id, ..key });
                let Some(source) = source.filter(|source| source.stored.state.verification != Verification::RolledBack)
                else {
                    return self.record_lost_write(key.group_id);
                };
                source.close_chunk();
                let mut tail = source.clone();
                tail.stored.state = state;
                let copied_bytes = tail.chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum::<u64>();
                self.memory_bytes += copied_bytes;
                self.shared_bytes += copied_bytes;
                self.tails.insert(key, tail);
            }
            TailWrite::Delete(key) => {
                self.tails.entry(key).and_modify(Tail::close_chunk);
                self.remove_chunks(key, |_| true);
                self.tails.remove(&key);
            }
        }
    }

    /// Returns `None` if the tail of `key` has no entry at `index`.
    pub fn locate_entry(&mut self, key: TailKey, index: LogIndex) -> Option<EntryLocation> {
        let tail = self.tails.get_mut(&key)?;
        if index <= tail.stored.base.index || index > tail.stored.get_last_position().index {
            return None;
        }
        tail.close_chunk();
        match tail.chunks.iter().find(|chunk| (chunk.first_index..=chunk.last_index).contains(&index)) {
            Some(chunk) => Some(EntryLocation::Memory(chunk.bytes.clone())),
            None => Some(EntryLocation::Disk { base_index: tail.stored.base.index, chain: tail.chain? }),
        }
    }

    /// `sequence` is the last write. The entries stay in memory until [`Self::release_capture`].
    pub fn capture_tails(&mut self, sequence: WriteSequence) -> TailCapture {
        let tails = self.tails.iter_mut().enumerate().map(|(index, (&key, tail))| {
            tail.capture_index = Some(index);
            tail.close_chunk();
            (CheckpointedTail { key, stored: tail.stored.clone(), chain: tail.chain }, tail.chunks.clone())
        });
        TailCapture { sequence, tails: tails.collect() }
    }

    pub fn release_capture(&mut self, WrittenTails { sequence, tails, file }: WrittenTails) {
        for key in self.tails.keys().copied().collect::<Vec<_>>() {
            let Some(tail) = self.tails.get_mut(&key) else { continue };
            // A copy must use the new file too, because a recovery copies the chain that the manifest has.
            let Some(written) = tail.capture_index.take().map(|index| &tails[index]) else { continue };
            let base_index = tail.stored.base.index;
            let is_trimmed = base_index > written.stored.base.index;
            tail.chain =
                if is_trimmed { written.chain.and_then(|chain| chain.trim(base_index)) } else { written.chain };
            self.remove_chunks(key, |chunk| chunk.sequence <= sequence);
        }
        // Also without tails: the WAL may have the copy of a deleted tail, but no longer its source.
        if self.has_writes || !tails.is_empty() {
            self.manifest.sequence = sequence;
        }
        self.manifest.tails = Arc::new(tails);
        self.manifest.files.extend(file);
        self.release_unused_files();
    }

    /// Takes the files that are outside of every chain out of the manifest. Returns whether there were any.
    pub fn release_unused_files(&mut self) -> bool {
        let chains =
            self.iterate_chains().map(|(_, chain)| (chain.get_first_file_id(), chain.get_head_extent().file_id));
        let mut ranges: Vec<_> = chains.collect();
        ranges.sort_unstable();
        let (mut ranges, mut last_used_id) = (ranges.into_iter().peekable(), None);
        let previous_count = self.manifest.files.len();
        self.manifest.files.retain(|file| {
            while let Some((_, last_id)) = ranges.next_if(|(first_id, _)| *first_id <= file.file_id) {
                last_used_id = last_used_id.max(Some(last_id));
            }
            let is_used = Some(file.file_id) <= last_used_id;
            self.released_files.extend((!is_used).then_some((file.file_id, file.length)));
            is_used
        });
        self.file_bytes = self.manifest.files.iter().fold(0, |sum, file| sum.saturating_add(file.length));
        self.manifest.files.len() < previous_count
    }

    pub fn is_released_file(&self, file_id: u64) -> bool {
        self.released_files.contains_key(&file_id)
    }

    pub fn count_released_bytes(&self) -> u64 {
        self.released_files.values().fold(0, |sum, length| sum.saturating_add(*length))
    }

    pub fn forget_released_file(&mut self, file_id: u64) {
        self.released_files.remove(&file_id);
    }

    /// Returns the unretained tails with committed entries, each with its first file, or `u64::MAX` if it has none.
    pub fn list_trimmable_tails(&self) -> Vec<(TailKey, u64)> {
        let tails = self
            .tails
            .iter()
            .filter(|(_, tail)| !tail.stored.state.is_retained && tail.stored.base < tail.stored.commit);
        tails.map(|(key, tail)| (*key, tail.chain.map_or(u64::MAX, Chain::get_first_file_id))).collect()
    }

    /// Returns the memory that is no longer used, if there is any.
    pub fn take_garbage(&mut self) -> Option<impl Send + use<>> {
        (!self.unused_chunks.is_empty()).then(|| mem::take(&mut self.unused_chunks))
    }

    fn remove_chunks(&mut self, key: TailKey, is_unused: impl FnMut(&mut Chunk) -> bool) {
        let mut other_buffers = BTreeSet::new();
        if self.shared_bytes > 0 {
            for other_key in self.list_keys(key.group_id).into_iter().filter(|other_key| *other_key != key) {
                other_buffers.extend(self.tails[&other_key].chunks.iter().map(|chunk| chunk.bytes.as_ptr()));
            }
        }
        let Some(tail) = self.tails.get_mut(&key) else { return };
        for chunk in tail.chunks.extract_if(.., is_unused) {
            if other_buffers.contains(&chunk.bytes.as_ptr()) {
                self.shared_bytes -= chunk.bytes.len() as u64;
            }
            self.memory_bytes -= chunk.bytes.len() as u64;
            self.unused_chunks.push(chunk);
        }
    }
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::{EntryPayload, Epoch, LogPosition, Term};

    use super::*;

    #[test]
    fn entries_in_memory_count_once_for_all_copies_of_a_tail() {
        let create_key = |term| {
            let tail_id = TailId { epoch: Epoch { term: Term(term), ..Default::default() }, ..Default::default() };
            TailKey { group_id: GroupId(0), tail_id }
        };
        let (base, state) = (
            LogPosition { index: LogIndex(5), epoch: create_key(1).tail_id.epoch },
            TailState::new(Verification::Verified),
        );
        let entry =
            Entry { index: LogIndex(6), epoch: base.epoch, payload: EntryPayload::Command(vec![0; 100].into()) };
        for deleted_terms in [[1, 2, 3], [3, 1, 2]] {
            let (mut table, entries) = (TailTable::default(), [entry.clone()].into_iter().collect());
            table.apply_write(
                &TailWrite::Update { key: create_key(1), base, commit: base, state, entries },
                WriteSequence(1),
            );
            let expected_bytes = table.get_stored_bytes();
            assert!(expected_bytes > 100, "{expected_bytes}");
            for term in [2, 3] {
                let (key, source_id) = (create_key(term), create_key(term - 1).tail_id);
                table.apply_write(&TailWrite::Copy { key, source_id, state }, WriteSequence(2));
            }
            for term in deleted_terms {
                assert_eq!(table.get_stored_bytes(), expected_bytes, "before the deletion of term {term}");
                table.apply_write(&TailWrite::Delete(create_key(term)), WriteSequence(3));
            }
            assert_eq!(table.get_stored_bytes(), 0);
        }
    }
}
