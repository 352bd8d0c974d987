//! Immutable data files. Each is a sequence of extents, which hold segments or key runs of any groups.

use std::{io, sync::Arc, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;

use super::pacing::PacedDisk;
use super::parity::{ParityEncoder, read_corrected_range};
use super::{Disk, ReadError, ReadErrorKind};
use crate::file_system::{AlignedBuffer, DATA_FILE_EXTENSION, is_file_error};
use crate::{DecodeError, File, OpenMode, PAGE_BYTES};

pub(crate) const FILE_EXTENSION: &str = DATA_FILE_EXTENSION;
/// The size of one background write. A WAL flush waits for at most one per job.
pub(crate) const WRITE_BYTES: usize = 256 << 10;

pub(crate) fn format_file_name(file_id: u64) -> String {
    format!("{file_id:016}.{FILE_EXTENSION}")
}

/// A range of a data file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub file_id: u64,
    pub position: u64,
    pub length: u64,
}

impl Extent {
    /// Returns whether `other` starts within this extent.
    pub fn contains_start_of(self, other: Self) -> bool {
        self.file_id == other.file_id && (self.position..self.position + self.length).contains(&other.position)
    }

    /// Returns `length`, in whole pages for the first extent of a file, because each file is padded once.
    pub fn estimate_disk_bytes(self) -> u64 {
        if self.position == 0 { self.length.next_multiple_of(PAGE_BYTES as u64) } else { self.length }
    }

    pub fn describe_corruption(self, error: DecodeError) -> ReadError {
        ReadError { extent: self, kind: ReadErrorKind::Corrupt, cause: error.to_string() }
    }

    fn describe_open_error(self, error: &io::Error) -> ReadError {
        self.describe_io_error(Self { length: 1, ..self }, error)
    }

    fn describe_io_error(self, range: Self, error: &io::Error) -> ReadError {
        let kind = match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => ReadErrorKind::Corrupt,
            _ if !is_file_error(error) => ReadErrorKind::Transient,
            kind => ReadErrorKind::Unreadable { range, is_access_denied: kind == io::ErrorKind::PermissionDenied },
        };
        ReadError { extent: self, kind, cause: error.to_string() }
    }
}

/// Reads one extent.
pub(crate) struct ExtentReader {
    file: Arc<dyn File>,
    pub extent: Extent,
    /// The whole extent, once it has been preloaded.
    contents: Option<Bytes>,
}

impl ExtentReader {
    pub fn open(disk: &Disk, extent: Extent) -> Result<Self, ReadError> {
        Self::open_with_mode(disk, extent, OpenMode::Read)
    }

    pub fn open_with_mode(disk: &Disk, extent: Extent, mode: OpenMode) -> Result<Self, ReadError> {
        let file = disk.file_system.open_file(&format_file_name(extent.file_id), mode);
        Ok(Self { file: file.map_err(|error| extent.describe_open_error(&error))?.into(), extent, contents: None })
    }

    /// Uses a descriptor without read-ahead that stays open for later readers.
    pub fn open_shared(disk: &Disk, extent: Extent) -> Result<Self, ReadError> {
        let file = disk.open_files.open_file(&*disk.file_system, extent.file_id);
        Ok(Self { file: file.map_err(|error| extent.describe_open_error(&error))?, extent, contents: None })
    }

    /// Preloads an extent of a tail file, as the parity of the file corrects it. Returns `None` if the file has none.
    pub fn open_corrected(disk: &Disk, extent: Extent) -> Option<Self> {
        let reader = Self::open(disk, extent).ok()?;
        let range = extent.position as usize..extent.position.checked_add(extent.length)? as usize;
        Some(Self { contents: Some(read_corrected_range(&*reader.file, range)?), ..reader })
    }

    /// Reads the whole extent, so that no further read goes to the file.
    pub fn preload_extent(&mut self) -> Result<(), ReadError> {
        self.contents = Some(self.read_range(0, self.extent.length)?);
        Ok(())
    }

    /// Returns `length` bytes from `start`, which is relative to the extent.
    pub fn read_range(&self, start: u64, length: u64) -> Result<Bytes, ReadError> {
        if start.checked_add(length).is_none_or(|end| end > self.extent.length) {
            return Err(self.extent.describe_corruption(DecodeError("a range lies outside its extent")));
        }
        if let Some(contents) = &self.contents {
            return Ok(contents.slice(start as usize..(start + length) as usize));
        }
        let mut bytes = vec![0; length as usize];
        let range = Extent { position: self.extent.position + start, length, ..self.extent };
        let result = self.file.read_at(&mut bytes, range.position);
        result.map(|()| bytes.into()).map_err(|error| self.extent.describe_io_error(range, &error))
    }

    /// Starts to read `range`, which is relative to the extent.
    pub fn prefetch_range(&self, range: std::ops::Range<u64>) {
        self.file.prefetch_range(self.extent.position + range.start, range.end - range.start);
    }

    pub fn evict_cache(&self) {
        self.file.evict_cache(self.extent.position, self.extent.length);
    }
}

/// Writes extents to new files, and charges them to its job. Dropping it before [`Self::finish`] deletes them.
pub(crate) struct DataWriter<'a> {
    pub disk: &'a PacedDisk,
    mode: OpenMode,
    file: Option<(u64, Box<dyn File>)>,
    buffer: AlignedBuffer,
    extent_start: u64,
    created_file_ids: Vec<u64>,
    parity: Option<ParityEncoder>,
}

impl<'a> DataWriter<'a> {
    pub fn new(disk: &'a PacedDisk, mode: OpenMode) -> Self {
        let buffer = AlignedBuffer::default();
        Self { disk, mode, file: None, buffer, extent_start: 0, created_file_ids: Vec::new(), parity: None }
    }

    /// Starts to compute the parity of the next file, which [`Self::append_parity`] must end.
    pub fn start_parity(&mut self) {
        debug_assert!(self.file.is_none());
        self.parity = Some(ParityEncoder::default());
    }

    /// Appends the parity, if it was started. Returns the ID and the length of the current file.
    pub async fn append_parity(&mut self) -> io::Result<Option<(u64, u64)>> {
        for part in self.parity.take().map(ParityEncoder::finish_file).unwrap_or_default().chunks(WRITE_BYTES) {
            self.append_bytes(part)?;
            self.disk.yield_if_due().await;
        }
        Ok(self.file.as_ref().map(|(file_id, _)| (*file_id, self.buffer.get_end_position())))
    }

    /// Starts an extent. What was appended to an unfinished one becomes unused space.
    pub fn start_extent(&mut self) {
        self.extent_start = self.buffer.get_end_position();
    }

    pub fn has_files(&self) -> bool {
        !self.created_file_ids.is_empty()
    }

    pub fn get_extent_length(&self) -> u64 {
        self.buffer.get_end_position() - self.extent_start
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = match &self.file {
            Some((_, file)) => file,
            None => {
                let file_id = self.disk.next_file_id.fetch_add(1, Relaxed);
                let file = self.disk.file_system.open_file(&format_file_name(file_id), self.mode)?;
                self.created_file_ids.push(file_id);
                &self.file.insert((file_id, file)).1
            }
        };
        self.parity.iter_mut().for_each(|parity| parity.append_bytes(bytes));
        let mut remaining = bytes;
        while !remaining.is_empty() {
            let (part, rest) = remaining.split_at(remaining.len().min(WRITE_BYTES - self.buffer.get_length()));
            self.buffer.append_bytes(part);
            if self.buffer.get_length() == WRITE_BYTES {
                self.disk.charge_bytes(WRITE_BYTES as u64);
                self.buffer.write_whole_pages(&**file)?;
            }
            remaining = rest;
        }
        Ok(())
    }

    /// Returns the extent that was appended since [`Self::start_extent`], unless it is empty.
    pub fn finish_extent(&mut self) -> Option<Extent> {
        let (position, length) = (self.extent_start, self.get_extent_length());
        self.start_extent();
        self.file.as_ref().filter(|_| length > 0).map(|(file_id, _)| Extent { file_id: *file_id, position, length })
    }

    /// Flushes the current file, so that the next extent starts a new one.
    pub fn close_file(&mut self) -> io::Result<()> {
        if let Some((_, file)) = self.file.take() {
            let mut buffer = std::mem::take(&mut self.buffer);
            self.extent_start = 0;
            self.disk.charge_bytes(buffer.get_length() as u64);
            buffer.write_padded(&*file)?;
            file.sync_data()?;
            self.disk.written_bytes.fetch_add(buffer.get_end_position(), Relaxed);
        }
        Ok(())
    }

    /// Makes all files durable, names included.
    pub fn finish(mut self) -> io::Result<()> {
        self.close_file()?;
        if !self.created_file_ids.is_empty() {
            self.disk.file_system.sync_directory()?;
        }
        self.created_file_ids.clear();
        Ok(())
    }
}

impl Drop for DataWriter<'_> {
    fn drop(&mut self) {
        if self.disk.is_suspended() {
            // Storage is being dropped, and its successor may reuse the IDs.
            return;
        }
        for file_id in &self.created_file_ids {
            // If this fails, the next manifest deletes the file, since nothing refers to it.
            let _ = self.disk.file_system.remove_file(&format_file_name(*file_id));
        }
    }
}
