//! The entries that corruption has destroyed, and the keys whose latest records were among them.
//!
//! The segments have a gap for each lost range, and an index that is built from them would name an older record of
//! such a key, or none. So the rows that the key index had for the range are kept here, and override the index. Only
//! hashes of the keys are left, so each set of rows carries the secret of the node that lost them.

mod encoding;
pub(crate) mod fill;
pub(crate) mod row_recovery;
pub(crate) mod salvage;

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{
    CommandEncoder, IndexKey, Record, RowTarget, TrimPoint, compact_entry, iterate_records, visit_index_rows,
};

use super::Layout;
use crate::disk::key_run::{HashGap, KeyHash, KeyHasher, Version};
use crate::disk::pacing::PacedDisk;
use crate::disk::segment::scan_paced;
use crate::disk::{Disk, ReadError};

type Secret = [u8; 16];

/// Consecutive entries that the segments lack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LostRange {
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    /// Empty if the entries had no records. In a compacted log it can include offsets that were dropped before.
    pub offsets: Range<u64>,
    /// Set if the key index was corrupt too.
    unknown_rows: Option<UnknownRows>,
}

/// The keys of which it is not known whether a lost range had a row for them.
#[derive(Clone, Debug, PartialEq, Eq)]
struct UnknownRows {
    secret: Secret,
    hashes: Vec<HashGap>,
    /// False if the intact entries are known to hold all expiries of producers.
    may_have_expiries: bool,
    /// False if the lost entries are known to hold no idempotency key.
    may_have_results: bool,
}

/// What one replica has lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Losses {
    /// In log order, and disjoint.
    ranges: Vec<LostRange>,
    /// The rows of lost entries. A tombstone also marks a record in the segments whose own tombstone is lost, and an
    /// unconfirmed version one for which no replica knows that.
    rows: BTreeMap<Secret, Arc<BTreeMap<KeyHash, Version>>>,
    /// The rows that the entries up to this index supersede have been removed.
    examined_index: LogIndex,
    /// Set once the tombstone rows stand for tombstones that no repair can bring back.
    needs_tombstone_rows: bool,
    /// From format version 4: set once the record at offset 0 is known not to be the latest of a key. The rows with its
    /// version are then those of expiries.
    is_first_record_obsolete: bool,
    /// From format version 4: no entry of the ranges has a higher timestamp. 0 if that is not known.
    pub max_timestamp_ms: u64,
}

/// The hashes of one key under the secrets of a replica's losses.
#[derive(Clone, Debug)]
pub(crate) struct LossKey {
    kind: KeyKind,
    hashes: Vec<(Secret, KeyHash)>,
    /// No entry up to this index has a row for the key.
    start_index: LogIndex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum KeyKind {
    Record,
    ExpiredProducer,
    Idempotency,
}

/// The answer to a read would come from the entries of a lost range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LostOffsets(pub Range<u64>);

impl LostRange {
    fn contains_index(&self, index: LogIndex) -> bool {
        (self.first_index..=self.last_index).contains(&index)
    }

    /// Returns whether it is unknown if the range had a row for `key`.
    fn is_unknown(&self, key: &LossKey) -> bool {
        self.unknown_rows.as_ref().is_some_and(|rows| rows.contains_key(key))
    }

    fn contains_target(&self, target: RowTarget) -> bool {
        match target {
            RowTarget::Result { index } => self.contains_index(index),
            _ => target.get_offset().is_some_and(|offset| self.offsets.contains(&offset)),
        }
    }

    /// Returns whether the range may have had a row for `key` that is later than `target`.
    fn may_supersede(&self, key: &LossKey, target: Option<RowTarget>, trim_point: TrimPoint) -> bool {
        let Some(unknown_rows) = &self.unknown_rows else { return false };
        let may_be_later = match key.kind {
            KeyKind::Record => {
                let offset = target.and_then(RowTarget::get_offset);
                !self.offsets.is_empty() && offset.is_none_or(|offset| offset < self.offsets.end)
            }
            KeyKind::ExpiredProducer => unknown_rows.may_have_expiries && target.is_none(),
            KeyKind::Idempotency => {
                let is_remembered = self.last_index >= trim_point.idempotency_start_index;
                let is_earlier = !matches!(target, Some(RowTarget::Result { index }) if index > self.last_index);
                unknown_rows.may_have_results && is_remembered && is_earlier
            }
        };
        may_be_later && self.last_index > key.start_index && unknown_rows.contains_key(key)
    }

    /// Returns what is left without the entries `indexes`, whose records are at `offsets`. Those also bound the offsets
    /// of a range that they do not overlap, which were taken from the nearest intact records.
    fn subtract(&self, indexes: RangeInclusive<LogIndex>, offsets: Option<&Range<u64>>) -> Vec<Self> {
        let (first_index, last_index) = indexes.into_inner();
        let Range { start, end } = self.offsets;
        let mut parts = Vec::new();
        if self.first_index < first_index {
            let offsets = start..offsets.map_or(end, |offsets| offsets.start.clamp(start, end));
            parts.push(Self { last_index: self.last_index.min(first_index.get_previous()), offsets, ..self.clone() });
        }
        if last_index < self.last_index {
            let offsets = offsets.map_or(start, |offsets| offsets.end.clamp(start, end))..end;
            parts.push(Self { first_index: self.first_index.max(last_index.get_next()), offsets, ..self.clone() });
        }
        parts
    }

    fn describe(&self) -> LostOffsets {
        LostOffsets(self.offsets.clone())
    }
}

impl UnknownRows {
    fn contains_key(&self, key: &LossKey) -> bool {
        key.get_hash(&self.secret).is_none_or(|hash| self.hashes.iter().any(|hashes| hashes.contains_hash(hash)))
    }
}

impl LossKey {
    pub fn with_start_index(self, start_index: LogIndex) -> Self {
        Self { start_index, ..self }
    }

    fn get_hash(&self, secret: &Secret) -> Option<KeyHash> {
        self.hashes.iter().find(|(own_secret, _)| own_secret == secret).map(|(_, hash)| *hash)
    }

    /// Returns the key with its hash under the secret of this node, under which a range can be lost at any time.
    fn with_own_hash(&self, disk: &Disk, hash: KeyHash) -> Self {
        let mut key = self.clone();
        key.hashes.push((get_own_secret(disk), hash));
        key
    }
}

fn describe_record(version: Version) -> LostOffsets {
    LostOffsets(version.get_offset()..version.get_offset() + 1)
}

fn get_own_secret(disk: &Disk) -> Secret {
    disk.node_file.get_identity().key_hash_secret
}

impl Losses {
    /// Returns true if the segments and their key index answer everything.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.rows.is_empty()
    }

    pub fn get_ranges(&self) -> &[LostRange] {
        &self.ranges
    }

    /// Returns the last lost index, or 0.
    pub fn get_last_index(&self) -> LogIndex {
        self.ranges.last().map_or(LogIndex(0), |range| range.last_index)
    }

    /// Returns the last index at which the expiry of an unknown producer may have been lost, or 0.
    pub fn get_unknown_expiry_index(&self) -> LogIndex {
        let may_have_expiries =
            |range: &&LostRange| range.unknown_rows.as_ref().is_some_and(|rows| rows.may_have_expiries);
        self.ranges.iter().rfind(may_have_expiries).map_or(LogIndex(0), |range| range.last_index)
    }

    /// Returns the index up to which a log must reach for the rows to be right.
    pub fn get_reference_index(&self) -> LogIndex {
        self.examined_index
    }

    /// Returns the first range with an entry from `index` on.
    pub fn find_range_from_index(&self, index: LogIndex) -> Option<&LostRange> {
        self.ranges.iter().find(|range| range.last_index >= index)
    }

    /// Returns the first lost offsets from `offset` on.
    pub fn find_offsets_from(&self, offset: u64) -> Option<LostOffsets> {
        let range = self.ranges.iter().find(|range| !range.offsets.is_empty() && range.offsets.end > offset)?;
        Some(range.describe())
    }

    /// Returns whether the segments alone give a false picture of the entries `indexes`.
    pub fn affects(&self, indexes: RangeInclusive<LogIndex>, is_compacted: bool) -> bool {
        // Which records a compacted prefix has and lacks depends on later entries.
        (is_compacted && !self.is_empty())
            || self.find_range_from_index(*indexes.start()).is_some_and(|range| range.first_index <= *indexes.end())
    }

    /// Iterates over the offsets of the ranges that have the latest record of some key, or may have.
    pub fn iterate_lost_keys(&self, trim_point: TrimPoint) -> impl Iterator<Item = LostOffsets> {
        let has_keys = move |range: &&LostRange| {
            let mut targets = self.iterate_targets(trim_point).filter(|target| target.get_offset().is_some());
            !range.offsets.is_empty()
                && (range.unknown_rows.is_some() || targets.any(|target| range.contains_target(target)))
        };
        let unconfirmed_records = self.iterate_versions().filter(|version| version.is_unconfirmed());
        self.ranges.iter().filter(has_keys).map(LostRange::describe).chain(unconfirmed_records.map(describe_record))
    }

    /// Returns whether a range at `offsets` may have had the record of any key, because the key index was corrupt too.
    pub fn has_unknown_keys(&self, offsets: &Range<u64>) -> bool {
        self.ranges.iter().any(|range| range.unknown_rows.is_some() && range.offsets == *offsets)
    }

    /// Returns `entry` without the records that a lost record or tombstone is known to replace.
    pub(super) fn omit_replaced_records(&self, entry: Entry, encoder: &mut CommandEncoder) -> Option<Entry> {
        let is_replaced = |record: &Record| {
            let key = self.hash_key(record.get_index_key());
            // If the key index had dropped the row of a lost tombstone, the salvage has marked the deleted record itself.
            let deletion = RowTarget::Tombstone { offset: record.offset };
            let mut targets = self.iterate_rows(&key).map(Version::get_target);
            targets
                .any(|target| target.get_offset() > Some(record.offset) || (target == deletion && !record.is_tombstone))
        };
        let offsets = Vec::from_iter(iterate_records(&entry, 0).filter(is_replaced).map(|record| record.offset));
        if offsets.is_empty() {
            return Some(entry);
        }
        compact_entry(&entry, TrimPoint::default(), |offset| !offsets.contains(&offset), encoder)
    }

    fn iterate_versions(&self) -> impl Iterator<Item = Version> {
        self.rows.values().flat_map(|rows| rows.values().copied())
    }

    fn iterate_targets(&self, trim_point: TrimPoint) -> impl Iterator<Item = RowTarget> {
        let is_expiry = |target| self.is_first_record_obsolete && target == RowTarget::PRODUCER_EXPIRY;
        let targets = self.iterate_versions().map(Version::get_target);
        targets.filter(move |target| target.is_live(trim_point) && !is_expiry(*target))
    }

    /// Returns the hashes of `key` that a lookup needs. Without losses, this allocates nothing.
    pub fn hash_key(&self, key: IndexKey<'_>) -> LossKey {
        let kind = match key {
            IndexKey::Record(_) | IndexKey::System(_) => KeyKind::Record,
            IndexKey::ExpiredProducer(_) => KeyKind::ExpiredProducer,
            IndexKey::Idempotency(_) => KeyKind::Idempotency,
        };
        let unknown_rows = self.ranges.iter().filter_map(|range| range.unknown_rows.as_ref());
        let mut hashes = Vec::new();
        for secret in self.rows.keys().chain(unknown_rows.map(|rows| &rows.secret)) {
            if hashes.iter().all(|(known_secret, _)| known_secret != secret) {
                hashes.push((*secret, KeyHasher::new(*secret).hash_index_key(key)));
            }
        }
        LossKey { kind, hashes, start_index: LogIndex(0) }
    }

    fn resolve_version(
        &self,
        key: &LossKey,
        indexed_version: Option<Version>,
        trim_point: TrimPoint,
    ) -> Result<Option<Version>, LostOffsets> {
        if self.rows.keys().any(|secret| key.get_hash(secret).is_none()) {
            // A snapshot has brought these rows after the key was hashed.
            return Err(self.ranges.first().map_or(LostOffsets(0..0), LostRange::describe));
        }
        let version = indexed_version.max(self.find_row(key));
        let target = version.map(Version::get_target);
        // The row of an expiry is the whole answer.
        let needed_target = target.filter(|target| key.kind != KeyKind::ExpiredProducer && target.is_live(trim_point));
        for range in self.ranges.iter().rev() {
            if needed_target.is_some_and(|target| range.contains_target(target))
                || range.may_supersede(key, target, trim_point)
            {
                return Err(range.describe());
            }
        }
        version.filter(|version| version.is_unconfirmed()).map_or(Ok(version), |version| Err(describe_record(version)))
    }

    fn find_row(&self, key: &LossKey) -> Option<Version> {
        // A row for offset 0 outlasts its range, because it may be that of an expiry.
        let is_outdated = |row: &Version| {
            (key.kind, *row) == (KeyKind::Record, Version::PRODUCER_EXPIRY)
                && !self.ranges.iter().any(|range| range.offsets.contains(&0))
        };
        self.iterate_rows(key).max().filter(|row| !is_outdated(row))
    }

    fn iterate_rows(&self, key: &LossKey) -> impl Iterator<Item = Version> {
        self.rows.iter().filter_map(|(secret, rows)| rows.get(&key.get_hash(secret)?).copied())
    }

    fn insert_row(&mut self, secret: Secret, hash: KeyHash, version: Version) {
        let row = Arc::make_mut(self.rows.entry(secret).or_default()).entry(hash).or_insert(version);
        *row = version.max(*row);
    }

    /// Removes the rows of `key` whose version is at most `max_version`.
    fn remove_rows(&mut self, key: &LossKey, max_version: Version) {
        for (secret, rows) in &mut self.rows {
            if let Some(hash) = key.get_hash(secret)
                && rows.get(&hash).is_some_and(|version| *version <= max_version)
            {
                Arc::make_mut(rows).remove(&hash);
            }
        }
        self.rows.retain(|_, rows| !rows.is_empty());
    }

    fn retain_rows(&mut self, is_retained: impl Fn(RowTarget) -> bool) {
        for rows in self.rows.values_mut() {
            Arc::make_mut(rows).retain(|_, version| is_retained(version.get_target()));
        }
        self.rows.retain(|_, rows| !rows.is_empty());
    }

    /// Returns whether entries up to `last_index` may supersede rows.
    pub fn needs_update(&self, last_index: LogIndex) -> bool {
        !self.rows.is_empty() && self.examined_index < last_index
    }

    /// Returns whether a deleted key would count as lost again if its tombstone were dropped.
    pub fn needs_tombstones(&self, last_index: LogIndex) -> bool {
        self.needs_update(last_index) || self.has_unknown_rows()
    }

    pub fn has_unknown_rows(&self) -> bool {
        self.ranges.iter().any(|range| range.unknown_rows.is_some())
    }

    fn remove_superseded_rows(&mut self, entry: &Entry) {
        visit_index_rows(entry, |key, target| {
            let (key, version) = (self.hash_key(key), Version::new(target));
            self.is_first_record_obsolete |= (key.kind == KeyKind::Record && version > Version::PRODUCER_EXPIRY)
                && self.iterate_rows(&key).any(|row| row == Version::PRODUCER_EXPIRY);
            self.remove_rows(&key, version);
        });
    }
}

/// Returns the losses of `layout` without the rows that later entries supersede.
pub(crate) async fn update_rows(disk: &PacedDisk, layout: &Layout) -> Result<Losses, ReadError> {
    let mut losses = layout.losses.clone();
    let examined_index = std::mem::replace(&mut losses.examined_index, layout.last_index);
    scan_paced::<ReadError>(disk, &layout.segments[layout.find_segment_after(examined_index)..], |entry| {
        if entry.index > examined_index {
            losses.remove_superseded_rows(&entry);
        }
        Ok(())
    })
    .await?;
    Ok(losses)
}

impl Layout {
    /// Returns the latest version of the key with `hash`, for which the key index has `indexed_version`, unless its
    /// entry is lost.
    pub fn resolve_version(
        &self,
        disk: &Disk,
        key: &LossKey,
        hash: KeyHash,
        indexed_version: Option<Version>,
        trim_point: TrimPoint,
    ) -> Result<Option<Version>, LostOffsets> {
        if self.losses.is_empty() {
            return Ok(indexed_version);
        }
        self.losses.resolve_version(&key.with_own_hash(disk, hash), indexed_version, trim_point)
    }

    /// Returns whether [`Self::forget_obsolete_losses`] would change something.
    pub fn has_obsolete_losses(&self, trim_point: TrimPoint) -> bool {
        self.losses.ranges.iter().any(|range| self.is_obsolete(range, trim_point))
    }

    /// Forgets the ranges of which compaction would have left no record and no idempotency key.
    pub fn forget_obsolete_losses(&mut self, trim_point: TrimPoint) {
        let (obsolete, kept): (Vec<_>, Vec<_>) =
            self.losses.ranges.iter().cloned().partition(|range| self.is_obsolete(range, trim_point));
        let Some(last) = obsolete.last() else { return };
        self.dropped_tombstone_index = self.dropped_tombstone_index.max(last.last_index);
        self.reference_index = self.last_index;
        self.losses.needs_tombstone_rows = true;
        self.losses.ranges = kept;
        self.losses.retain_rows(|target| target.get_offset().is_some() || target.is_live(trim_point));
    }

    fn is_obsolete(&self, range: &LostRange, trim_point: TrimPoint) -> bool {
        range.last_index <= self.compacted_index
            && range.unknown_rows.is_none()
            && !self.losses.iterate_targets(trim_point).any(|target| range.contains_target(target))
    }
}
