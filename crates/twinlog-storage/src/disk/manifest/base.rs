//! The base of the manifest: a file with the segment lists that the replicas had at some earlier time.
//!
//! Those lists are nearly all of a large manifest, and a checkpoint changes little of them. So from format version 3 on,
//! the file `manifest` is an edit: it has the other segments, and names the ranges of the base that are still in use.
//! An edit is cumulative, so recovery reads two files, and one rename still commits each change.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::{io, ops::Range};

use prost::Message;
use twinlog_consensus::GroupId;
use xxhash_rust::xxh3::xxh3_64;

use super::{Manifest, StoredReplica, v2};
use crate::disk::atomic_file::{has_complete_size, read_atomic_file, write_atomic_file};
use crate::disk::{layout::Layout, pacing::PacedDisk, segment::Segment};
use crate::{DecodeError, FileSystem, OpenError, StoredVersion};

/// A new base takes the name that the durable manifest does not refer to.
pub(crate) const FILE_NAMES: [&str; 2] = ["manifest-base-0", "manifest-base-1"];

/// The field that a manifest with a base ends with.
#[derive(Message)]
pub(super) struct BaseField {
    #[prost(message, optional, tag = "101")]
    pub reference: Option<BaseReference>,
}

#[derive(Message)]
pub(super) struct BaseReference {
    #[prost(bool, tag = "1")]
    is_second_file: bool,
    #[prost(fixed64, tag = "2")]
    checksum: u64,
    #[prost(message, repeated, tag = "3")]
    used_ranges: Vec<UsedRange>,
}

/// Positions in the base's segment list of one group.
#[derive(Message)]
struct UsedRange {
    #[prost(uint32, tag = "1")]
    group_id: u32,
    #[prost(uint32, tag = "2")]
    start: u32,
    #[prost(uint32, tag = "3")]
    end: u32,
}

impl UsedRange {
    fn get_positions(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

pub(super) struct Base {
    is_second_file: bool,
    checksum: u64,
    segments: BTreeMap<GroupId, Vec<Segment>>,
}

impl BaseReference {
    /// Fails with [`OpenError::Damaged`] if the file is missing, unreadable or another base.
    pub fn read_base(&self, file_system: &dyn FileSystem) -> Result<Base, OpenError> {
        let file_name = FILE_NAMES[usize::from(self.is_second_file)];
        let decode_base = |_, payload: &[u8]| {
            if xxh3_64(payload) != self.checksum {
                return Err(DecodeError("it belongs to another manifest"));
            }
            Ok(Base::new(&v2::decode_manifest(payload)?, self.is_second_file, payload))
        };
        read_atomic_file(file_system, file_name, decode_base)?
            .ok_or(OpenError::Damaged { file_name: file_name.to_owned(), error: DecodeError("it is missing") })
    }
}

impl Base {
    fn new(manifest: &Manifest, is_second_file: bool, payload: &[u8]) -> Self {
        let segments = manifest.replicas.iter().map(|replica| (replica.group_id, replica.layout.segments.clone()));
        Self { is_second_file, checksum: xxh3_64(payload), segments: segments.collect() }
    }

    fn get_file_name(&self) -> &'static str {
        FILE_NAMES[usize::from(self.is_second_file)]
    }

    /// Removes the segments that this base has from `manifest`, and returns the reference that stands for them.
    fn remove_segments(&self, manifest: &mut Manifest) -> BaseReference {
        let mut used_ranges = Vec::<UsedRange>::new();
        for replica in &mut manifest.replicas {
            let Some(base_segments) = self.segments.get(&replica.group_id) else { continue };
            let mut remaining = (0..).zip(base_segments).peekable();
            let segments = &mut Arc::make_mut(&mut replica.layout).segments;
            segments.retain(|segment| {
                while remaining.next_if(|(_, earlier)| earlier.first_index < segment.first_index).is_some() {}
                let Some((position, _)) = remaining.next_if(|(_, other)| *other == segment) else { return true };
                match used_ranges.last_mut() {
                    Some(range) if (range.group_id, range.end) == (replica.group_id.0, position) => range.end += 1,
                    _ => {
                        used_ranges.push(UsedRange { group_id: replica.group_id.0, start: position, end: position + 1 })
                    }
                }
                false
            });
            segments.shrink_to_fit();
        }
        BaseReference { is_second_file: self.is_second_file, checksum: self.checksum, used_ranges }
    }

    /// Reverses [`Self::remove_segments`].
    pub fn restore_segments(&self, reference: &BaseReference, manifest: &mut Manifest) -> Result<(), DecodeError> {
        const INVALID_RANGE: DecodeError = DecodeError("a range of the manifest's base does not exist");
        let mut ranges = reference.used_ranges.iter().peekable();
        for replica in &mut manifest.replicas {
            let segments = &mut Arc::make_mut(&mut replica.layout).segments;
            while let Some(range) = ranges.next_if(|range| range.group_id == replica.group_id.0) {
                let base_segments = self.segments.get(&replica.group_id).ok_or(INVALID_RANGE)?;
                segments.extend_from_slice(base_segments.get(range.get_positions()).ok_or(INVALID_RANGE)?);
            }
            segments.sort_by_key(|segment| segment.first_index);
        }
        ranges.next().map_or(Ok(()), |_| Err(INVALID_RANGE))
    }
}

#[derive(Clone, Default)]
struct BaseState {
    base: Option<Arc<Base>>,
    /// True until a manifest with `base` is known to be durable. After a failed write, either file can be needed.
    is_uncommitted: bool,
    /// The sum of the added and removed segments over all edits of `base`.
    edited_segment_count: usize,
}

/// Decides when the base is replaced. One job at a time writes manifests.
pub(crate) struct BaseWriter(Mutex<BaseState>);

impl BaseWriter {
    pub(super) fn new(base: Option<Base>) -> Self {
        Self(Mutex::new(BaseState { base: base.map(Arc::new), ..BaseState::default() }))
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut BaseState) -> T) -> T {
        update(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Returns false if there is a base whose file is missing or too short.
    pub fn is_file_complete(&self, file_system: &dyn FileSystem) -> io::Result<bool> {
        let base = self.update_state(|state| state.base.clone());
        base.map_or(Ok(true), |base| has_complete_size(file_system, base.get_file_name()))
    }

    /// Returns the payload of `manifest`. First replaces the base if its edits together have cost as much as a new one.
    pub(super) async fn encode_edit(&self, disk: &PacedDisk, manifest: &Manifest) -> io::Result<Vec<u8>> {
        let (state, segment_count) = (self.update_state(|state| state.clone()), count_segments(manifest));
        let mut is_usable = self.is_file_complete(&*disk.file_system)?;
        if !state.is_uncommitted && (state.edited_segment_count >= segment_count || !is_usable) {
            is_usable |= self.replace_base(disk, manifest, state.base).await?;
        }
        let mut edit = manifest.clone();
        let base = self.update_state(|state| state.base.clone()).filter(|_| is_usable);
        let reference = base.as_ref().map(|base| base.remove_segments(&mut edit));
        let added_count = count_segments(&edit);
        let base_count = base.as_ref().map_or(0, |base| base.segments.values().map(Vec::len).sum());
        let removed_count = base_count + added_count - segment_count;
        self.update_state(|state| {
            state.edited_segment_count += added_count + removed_count;
            state.is_uncommitted |= !is_usable;
            state.base = base;
        });
        let mut payload = Vec::from(v2::encode_manifest(&edit));
        payload.extend(BaseField { reference }.encode_to_vec());
        Ok(payload)
    }

    /// A small manifest gets no base. Returns false if the disk has no space to spare.
    async fn replace_base(
        &self,
        disk: &PacedDisk,
        manifest: &Manifest,
        previous: Option<Arc<Base>>,
    ) -> io::Result<bool> {
        let mut base = None;
        if count_segments(manifest) >= disk.config.min_base_segment_count {
            let payload = encode_segment_lists(manifest);
            if disk.file_system.get_available_bytes()? < disk.config.min_free_disk_bytes + 2 * payload.len() as u64 {
                return Ok(false);
            }
            let is_second_file = previous.as_ref().is_some_and(|previous| !previous.is_second_file);
            let file_name = base.insert(Arc::new(Base::new(manifest, is_second_file, &payload))).get_file_name();
            let size =
                write_atomic_file(&*disk.file_system, file_name, StoredVersion::V4, 0, &payload, disk.get_meter())
                    .await?;
            disk.written_bytes.fetch_add(size, std::sync::atomic::Ordering::Relaxed);
        }
        let is_uncommitted = base.is_some() || previous.is_some();
        self.update_state(|state| *state = BaseState { base, is_uncommitted, edited_segment_count: 0 });
        Ok(true)
    }

    /// Deletes the replaced base, after the payload of [`Self::encode_edit`] is durable.
    pub(super) async fn finish_edit(&self, disk: &PacedDisk) -> io::Result<()> {
        if !self.update_state(|state| std::mem::take(&mut state.is_uncommitted)) {
            return Ok(());
        }
        let used_name = self.update_state(|state| state.base.as_ref().map(|base| base.get_file_name()));
        for file_name in FILE_NAMES.into_iter().filter(|file_name| Some(*file_name) != used_name) {
            match disk.remove_file(file_name).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }
}

fn count_segments(manifest: &Manifest) -> usize {
    manifest.replicas.iter().map(|replica| replica.layout.segments.len()).sum()
}

/// A base is stored as a manifest that has only segments.
fn encode_segment_lists(manifest: &Manifest) -> bytes::Bytes {
    let replicas = manifest.replicas.iter().map(|replica| StoredReplica {
        group_id: replica.group_id,
        checkpoint: Arc::default(),
        layout: Arc::new(Layout { segments: replica.layout.segments.clone(), ..Layout::default() }),
        staged: None,
    });
    v2::encode_manifest(&Manifest { replicas: replicas.collect(), ..Manifest::default() })
}
