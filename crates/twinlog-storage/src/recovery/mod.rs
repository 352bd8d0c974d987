//! Rebuilds the replicas from the manifest and the WAL. It only reads.

mod fragments;
pub(crate) mod fuzzing;
mod references;
mod replay;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use twinlog_consensus::BootId;

use self::replay::{Replay, ReplayResult};
use crate::disk::key_cache::KeyCache;
use crate::disk::key_run::KeyHasher;
use crate::disk::key_run::RowOffsetCache;
use crate::disk::manifest::{self, Manifest, WalStart};
use crate::disk::node_file::NodeFile;
use crate::disk::pacing::PacedDisk;
use crate::disk::{Disk, data_file, parse_file_number};
use crate::file_system::{add_file_name, is_file_error};
use crate::memory::ReplicaTable;
use crate::wal::format::FRAME_HEADER_BYTES;
use crate::wal::reader::WalReader;
use crate::wal::restart_marker::RestartMarker;
use crate::wal::sectors::{FileDecoder, SectorValidity};
use crate::wal::writer::WalFileInfo;
use crate::{
    DecodeError, OpenError, OpenMode, PAGE_BYTES, SharedFileSystem, StorageConfig, StoredVersion, WriteSequence, wal,
};

/// The contents of a data directory.
pub(crate) struct RecoveredDirectory {
    pub disk: Arc<Disk>,
    pub replicas: ReplicaTable,
    /// `None` without a manifest.
    pub manifest_version: Option<StoredVersion>,
    pub wal_start: WalStart,
    /// In ascending order of number.
    pub wal_files: Vec<WalFileInfo>,
    /// The process that has written the last frame, or 0.
    pub writer_boot_id: BootId,
    /// Where the WAL continues after its last frame, unless a file is defective.
    pub wal_end: WalEnd,
    /// Set if the absence, the size or a sector checksum of a WAL file up to this one shows that writes may be lost.
    pub last_defective_file_number: Option<u64>,
    pub last_sequence: WriteSequence,
    /// True if corruption has destroyed a write, or one of its copies.
    pub has_corruption: bool,
    /// True if writes of unknown groups were lost.
    pub has_gap: bool,
}

#[derive(Default)]
pub(crate) struct WalEnd {
    pub file_number: u64,
    /// The start of the page in which the file's last frame starts.
    pub position: u64,
    /// The stream from `position` to the end of that frame.
    pub bytes: Vec<u8>,
}

impl WalEnd {
    pub fn new_at_file_start(file_number: u64) -> Self {
        Self { file_number, ..Self::default() }
    }
}

pub(crate) fn recover_directory(
    file_system: SharedFileSystem,
    config: StorageConfig,
    node_file: NodeFile,
    marker: Option<RestartMarker>,
) -> Result<RecoveredDirectory, OpenError> {
    let identity = node_file.get_identity();
    let files = file_system.list_files()?;
    let list_numbered =
        |extension| files.iter().filter_map(move |(name, size)| Some((parse_file_number(name, extension)?, *size)));
    let mut wal_files: Vec<_> = list_numbered(wal::FILE_EXTENSION)
        .map(|(number, size)| WalFileInfo { number, size, ..Default::default() })
        .collect();
    wal_files.sort_unstable_by_key(|file| file.number);
    let last_file_id = list_numbered(data_file::FILE_EXTENSION).map(|(file_id, _)| file_id).max();

    let describe_corruption = |error| OpenError::Damaged { file_name: manifest::FILE_NAME.to_owned(), error };
    let (manifest, manifest_base) = Manifest::read(&*file_system, &node_file)?;
    let (manifest, manifest_version) = manifest.unzip();
    if manifest.is_none() && (last_file_id.is_some() || !wal_files.is_empty()) {
        return Err(describe_corruption(DecodeError("it is missing")));
    }
    let mut manifest = manifest.unwrap_or_default();
    let key_hasher = KeyHasher::new(identity.key_hash_secret);
    let disk = Arc::new(Disk {
        file_system,
        node_file,
        manifest_base,
        // No filter is loaded yet. A smaller cache would be copied after the first checkpoint, under load.
        key_cache: KeyCache::new(config.get_key_cache_bytes(0)),
        row_offsets: RowOffsetCache::new(config.memory_budget_bytes / 64),
        config,
        key_hasher,
        open_files: Default::default(),
        next_file_id: 0.into(),
        next_checksum_seed: 0.into(),
        written_bytes: 0.into(),
        is_superseded: false.into(),
    });
    let Disk { node_file, config, .. } = &*disk;
    for detached in manifest.detached_entries.values_mut() {
        references::read_fragments(&PacedDisk::new(disk.clone()), Arc::make_mut(detached))?;
    }
    let mut replay = Replay::new(key_hasher);
    let (wal_start, durable_sequence) = (manifest.wal_start, manifest.durable_sequence);
    replay.load_manifest(manifest).map_err(describe_corruption)?;
    let mut reader = WalReader::new(identity.wal_magic, wal_start.sequence, |item| replay.apply_item(item));
    let mut unreadable_pages = Vec::new();
    let (mut validities, mut has_single_copy_write) = (BTreeMap::new(), false);
    for file in wal_files.iter_mut().filter(|file| file.number >= wal_start.file_number) {
        let (stream, validity) = read_wal_file(&disk, *file, &mut unreadable_pages)?;
        (file.encoding, file.is_formatted) = (validity.get_encoding(), validity.are_all_valid());
        file.written_size = validity.get_written_size();
        reader.read_file(file.number, &stream, file.encoding);
        let sector_count =
            validity.count_single_copy_sectors(reader.find_next_frame_position(file.number).unwrap_or(stream.len()));
        if sector_count > 0 {
            tracing::warn!(
                file_number = file.number,
                sector_count,
                "WAL sectors have only one intact and current copy"
            );
            has_single_copy_write = true;
        }
        validities.insert(file.number, validity);
    }
    let has_corrupt_end = reader.list_end_ranges(wal_start.file_number).any(|(file_number, range)| {
        let validity = validities.get(&file_number).filter(|validity| validity.get_encoding().has_trailers());
        validity.map_or(reader.has_end_frame(), |validity| !validity.is_range_valid(range))
    });
    let first_number = reader.get_last_file_number().unwrap_or(wal_start.file_number);
    unreadable_pages.retain(|page| !page.has_valid_copy(&validities));
    let may_hide_last_frames = unreadable_pages.iter().any(|page| {
        let range = validities[&page.file_number].get_page_range(page.position);
        let overlaps_header = |start| range.start < start + FRAME_HEADER_BYTES && start < range.end;
        page.file_number >= first_number
            && reader.find_next_frame_position(page.file_number).is_none_or(overlaps_header)
    });
    // The first file is created before the node joins a cluster. A marker shows by itself whether writes are missing.
    let has_marker = marker.is_some_and(|marker| marker.storage_id == identity.storage_id);
    let is_truncated = |file: &WalFileInfo| {
        // A file has its size before its first frame, and then grows only by whole pages.
        let min_size = if reader.get_last_file_number() == Some(file.number) { config.min_wal_file_bytes } else { 0 };
        let is_valid_size = file.size.is_multiple_of(PAGE_BYTES as u64) && file.size >= min_size;
        let is_cut_off = |position| (position + FRAME_HEADER_BYTES) as u64 > file.size;
        file.number >= first_number
            && !is_valid_size
            && reader.find_next_frame_position(file.number).is_none_or(is_cut_off)
    };
    // From format version 4, a manifest names a file only after a frame in it is durable.
    let lacks_first_frame = manifest_version >= Some(StoredVersion::V4)
        && wal_start.sequence > WriteSequence(0)
        && reader.get_last_file_number().is_none();
    let may_lack_frames = has_corrupt_end
        || lacks_first_frame
        || lacks_wal_file(&wal_files, first_number)
        || wal_files.iter().any(is_truncated);
    let may_lack_writes = (!has_marker && node_file.get_cluster_id().is_some() && may_lack_frames)
        || (may_hide_last_frames && config.skips_unreadable_wal_pages);
    if may_lack_writes {
        reader.record_missing_file();
    }
    let last_number = wal_files.last().map_or(0, |file| file.number);
    let last_defective_file_number =
        (may_lack_writes || has_corrupt_end).then(|| last_number.max(first_number + u64::from(reader.has_end_frame())));
    let (last_sequence, wal_tail) = reader.finish(durable_sequence, marker);
    let writer_boot_id = wal_tail.as_ref().map_or(BootId(0), |tail| tail.boot_id);
    let wal_end = match wal_tail {
        None => WalEnd::new_at_file_start(wal_start.file_number),
        Some(tail) if tail.ends_file => WalEnd::new_at_file_start(tail.file_number + 1),
        Some(tail) => {
            let (position, bytes) = tail.extract_pages(&validities[&tail.file_number]);
            WalEnd { file_number: tail.file_number, position, bytes }
        }
    };
    if let Some(UnreadablePage { error, position, .. }) = unreadable_pages.into_iter().next() {
        if !may_hide_last_frames && !replay.has_new_corruption() {
            tracing::warn!(%error, position, "ignoring unreadable pages of the WAL, which hold no needed write");
        } else if config.skips_unreadable_wal_pages {
            tracing::error!(%error, position, "treating unreadable pages of the WAL as corrupt");
        } else {
            // The error may be transient, and a replica that has become old stays so.
            return Err(OpenError::UnreadableWal { error, position });
        }
    }
    let ReplayResult { replicas, has_corruption, has_gap } = replay.finish();

    // A file that is referred to but missing keeps its ID, so that no new file is mistaken for it.
    let last_referenced_id =
        replicas.create_manifest(wal_start, last_sequence).get_extents().map(|extent| extent.file_id).max();
    let next_file_id = last_file_id.max(last_referenced_id).map_or(1, |file_id| file_id.saturating_add(1));
    disk.next_file_id.store(next_file_id, Relaxed);
    Ok(RecoveredDirectory {
        disk,
        replicas,
        manifest_version,
        wal_start,
        wal_files,
        writer_boot_id,
        wal_end,
        last_defective_file_number,
        last_sequence,
        has_corruption: has_corruption || has_single_copy_write,
        has_gap,
    })
}

struct UnreadablePage {
    file_number: u64,
    position: usize,
    error: io::Error,
}

impl UnreadablePage {
    fn has_valid_copy(&self, validities: &BTreeMap<u64, SectorValidity>) -> bool {
        let validity = &validities[&self.file_number];
        let has_redundancy = |validity: &SectorValidity| validity.get_encoding().has_redundancy();
        if has_redundancy(validity) {
            return validity.is_range_valid(validity.get_page_range(self.position));
        }
        // A file after one with redundancy is unused if the other page of the pair shows no write.
        validity.get_encoding().has_trailers()
            && validities.range(..self.file_number).any(|(_, earlier)| has_redundancy(earlier))
            && validity.is_range_valid(validity.get_page_range(self.position ^ PAGE_BYTES))
    }
}

/// Returns the stream of `file`. The pages that it adds to `unreadable_pages` count as zeros.
fn read_wal_file(
    disk: &Disk,
    file: WalFileInfo,
    unreadable_pages: &mut Vec<UnreadablePage>,
) -> io::Result<(Bytes, SectorValidity)> {
    let (name, size) = (wal::format_file_name(file.number), file.size as usize);
    let handle = disk.file_system.open_file(&name, OpenMode::Read)?;
    let mut decoder = FileDecoder::new(file.number, size, disk.node_file.get_identity().wal_magic);
    let mut buffer = vec![0; (disk.config.step_bytes as usize).next_multiple_of(FileDecoder::CHUNK_ALIGNMENT)];
    let chunk_bytes = buffer.len();
    for start in (0..size).step_by(chunk_bytes) {
        let chunk = &mut buffer[..chunk_bytes.min(size - start)];
        if handle.read_at(chunk, start as u64).is_err() {
            for (position, page) in (start..).step_by(PAGE_BYTES).zip(chunk.chunks_mut(PAGE_BYTES)) {
                match handle.read_at(page, position as u64).map_err(|error| add_file_name("read", &name, error)) {
                    Err(error) if is_file_error(&error) => {
                        page.fill(0);
                        unreadable_pages.push(UnreadablePage { file_number: file.number, position, error });
                    }
                    result => result?,
                }
            }
        }
        decoder.append_chunk(chunk);
    }
    // Direct writes would otherwise have to evict these pages one by one.
    handle.evict_cache(0, file.size);
    Ok(decoder.finish())
}

/// Returns whether a file from `first_number` on is missing or empty. The numbers are consecutive, and only the last
/// file can be one whose creation was interrupted.
fn lacks_wal_file(files: &[WalFileInfo], first_number: u64) -> bool {
    let last_number = files.last().map_or(0, |file| file.number);
    let is_present = |number| files.iter().any(|file| file.number == number && file.size > 0);
    !is_present(first_number) || !(first_number..last_number).all(is_present)
}
