//! The I/O of the WAL: writing frames and preparing files.

use std::{io, ops::Range, sync::atomic::Ordering::Relaxed};

use twinlog_consensus::BootId;

use super::format::{FRAME_ALIGNMENT, FRAME_HEADER_BYTES, FrameHeader, compute_frame_seed, write_record_checksums};
use super::format_file_name;
use super::restart_marker::RestartMarker;
use super::sectors::FileEncoding;
use super::start_history::StartHistory;
use crate::codec::compute_checksum;
use crate::disk::pacing::{PacedDisk, run_unpaced};
use crate::disk::{Disk, data_file::WRITE_BYTES, node_file::Identity};
use crate::file_system::{AlignedBuffer, is_disk_full_error};
use crate::{File, FileSystem, OpenMode, PAGE_BYTES, WriteSequence};

/// What is known of a WAL file without reading it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WalFileInfo {
    pub number: u64,
    /// The allocated size.
    pub size: u64,
    pub encoding: FileEncoding,
    /// True if every sector has a matching trailer.
    pub is_formatted: bool,
    /// The end of the pages that an earlier process has written under `number`, or 0 once the file is in use.
    pub written_size: u64,
}

/// A WAL file that is open for writing. Its blocks are already written, so a flush changes no metadata.
pub(crate) struct WalFile {
    pub info: WalFileInfo,
    handle: Box<dyn File>,
}

impl WalFile {
    pub fn open(file_system: &dyn FileSystem, info: WalFileInfo) -> io::Result<Self> {
        Ok(Self { info, handle: file_system.open_file(&format_file_name(info.number), OpenMode::Write)? })
    }

    /// Opens a file of an earlier process, and completes its creation if that was interrupted. Otherwise a power loss
    /// could leave it empty before a later file, which recovery takes for a loss. An empty file gets `new_size` bytes.
    pub async fn inherit(disk: &PacedDisk, info: WalFileInfo, new_size: u64) -> io::Result<Self> {
        if info.size == 0 {
            return Self::create(disk, info.number, new_size).await;
        }
        let file = Self::open(&*disk.file_system, info)?;
        file.handle.sync_data().map(|()| file)
    }

    /// Creates a file without frames.
    pub async fn create(disk: &PacedDisk, number: u64, size: u64) -> io::Result<Self> {
        let (name, size) = (format_file_name(number), size.next_multiple_of(PAGE_BYTES as u64));
        let info = WalFileInfo { number, size, encoding: FileEncoding::Sectors, is_formatted: true, written_size: 0 };
        let fill_file = async {
            let file = Self { info, handle: disk.file_system.open_file(&name, OpenMode::Create)? };
            file.erase_paced(disk, 0..size).await?;
            disk.file_system.sync_directory()
        };
        // If the removal fails too, the next attempt empties the file.
        fill_file.await.inspect_err(|_| drop(disk.file_system.remove_file(&name)))?;
        Self::open(&*disk.file_system, info)
    }

    /// Overwrites the file from `position`, a page boundary, with valid sectors, unless all its sectors are valid.
    /// It always erases those of a torn frame, which recovery could prefer to the other copy of a later write.
    pub async fn format_sectors(mut self, disk: &PacedDisk, position: u64) -> io::Result<Self> {
        let written_size = std::mem::take(&mut self.info.written_size);
        if !self.info.is_formatted {
            let size = self.info.size.next_multiple_of(PAGE_BYTES as u64);
            let encoding = self.info.encoding.max(FileEncoding::Sectors);
            self.info = WalFileInfo { size, encoding, is_formatted: true, ..self.info };
            self.erase_paced(disk, position..size).await?;
        } else if written_size > position {
            self.erase_paced(disk, position..written_size).await?;
        }
        Ok(self)
    }

    /// Durably fills the stream in the pages of `range` with zeros.
    async fn erase_paced(&self, disk: &PacedDisk, range: Range<u64>) -> io::Result<()> {
        for start in range.clone().step_by(WRITE_BYTES) {
            let end = range.end.min(start + WRITE_BYTES as u64);
            disk.pace_bytes(end - start).await;
            self.erase_pages(disk, start..end)?;
        }
        self.handle.sync_data()
    }

    fn erase_pages(&self, disk: &Disk, range: Range<u64>) -> io::Result<()> {
        let mut buffer = AlignedBuffer::new_at(range.start);
        while buffer.get_end_position() < range.end {
            buffer.append_bytes(&[0; PAGE_BYTES]);
        }
        self.write_encoded(disk, &mut buffer, FileEncoding::Sectors)?;
        disk.written_bytes.fetch_add(range.end - range.start, Relaxed);
        Ok(())
    }

    fn write_buffer(&self, disk: &Disk, buffer: &mut AlignedBuffer) -> io::Result<()> {
        self.write_encoded(disk, buffer, self.info.encoding)
    }

    fn write_encoded(&self, disk: &Disk, buffer: &mut AlignedBuffer, encoding: FileEncoding) -> io::Result<()> {
        encoding.write_buffer((&*self.handle, self.info.number), buffer, disk.node_file.get_identity().wal_magic)
    }

    /// Makes the frames in `buffer` durable.
    fn flush_buffer(&self, disk: &Disk, buffer: &mut AlignedBuffer) -> Result<(), FlushError> {
        self.write_buffer(disk, buffer).map_err(FlushError::from_write_error)?;
        self.handle.sync_data().map_err(FlushError::Fatal)
    }

    /// Durably appends the valid sectors that the frames in `buffer` need. Otherwise a power loss in their flush
    /// could leave a file that looks cut or corrupt.
    fn extend_sectors(&mut self, disk: &Disk, buffer: &AlignedBuffer) -> Result<(), FlushError> {
        let size = self.info.encoding.compute_needed_size(buffer, 0);
        if self.info.encoding.has_trailers() && size > self.info.size {
            self.erase_pages(disk, self.info.size..size).map_err(FlushError::from_write_error)?;
            self.handle.sync_data().map_err(FlushError::Fatal)?;
            self.info.size = size;
        }
        Ok(())
    }

    /// Gives a file that recovery no longer needs a new number. Its old frames name the old one.
    pub fn recycle(file_system: &dyn FileSystem, old: WalFileInfo, number: u64) -> io::Result<Self> {
        file_system.rename_file(&format_file_name(old.number), &format_file_name(number))?;
        file_system.sync_directory()?;
        Self::open(file_system, WalFileInfo { number, written_size: 0, ..old })
    }
}

/// The encoded records of one flush.
pub(crate) struct Batch {
    pub records: Vec<u8>,
    pub first_sequence: WriteSequence,
    pub last_sequence: WriteSequence,
}

/// Why a frame is not durable.
#[derive(Debug)]
pub(crate) enum FlushError {
    /// Nothing was flushed. The frame is still buffered, and [`WalWriter::flush`] can be called again.
    DiskFull,
    /// The kernel may have dropped the data, and a second flush would not say so.
    Fatal(io::Error),
}

impl FlushError {
    fn from_write_error(error: io::Error) -> Self {
        if is_disk_full_error(&error) { Self::DiskFull } else { Self::Fatal(error) }
    }
}

/// Appends frames to the current WAL file.
pub(crate) struct WalWriter {
    file: WalFile,
    buffer: AlignedBuffer,
    /// The previous file until the next flush, and its buffer if that has an end frame.
    previous_file: Option<(WalFile, Option<AlignedBuffer>)>,
    identity: Identity,
    boot_id: BootId,
    last_sequence: WriteSequence,
}

impl WalWriter {
    /// Continues `file` after `tail`, which is its stream from `tail_position`, a page boundary.
    ///
    /// The previous process may have written the tail without flushing it, or with a flush that
    /// failed and left clean pages in the cache. So it is written and flushed again.
    pub fn resume(
        disk: &PacedDisk,
        mut file: WalFile,
        tail_position: u64,
        tail: &[u8],
        boot_id: BootId,
    ) -> io::Result<Self> {
        let mut buffer = AlignedBuffer::new_at(tail_position);
        file.info.encoding.append_bytes(&mut buffer, tail);
        file.write_buffer(disk, &mut buffer)?;
        file.handle.sync_data()?;
        if file.info.encoding.has_trailers() {
            // A power loss may have interrupted the creation or an extension of the file.
            let unused_position = file.info.encoding.compute_file_size(buffer.get_end_position());
            // The write may have extended a file that was cut.
            file.info.size = file.info.size.max(unused_position);
            file = run_unpaced(file.format_sectors(disk, unused_position))?;
        }
        let identity = disk.node_file.get_identity();
        Ok(Self { file, buffer, previous_file: None, identity, boot_id, last_sequence: WriteSequence(0) })
    }

    pub fn get_file_info(&self) -> WalFileInfo {
        WalFileInfo { size: self.file.info.size.max(self.get_position()), ..self.file.info }
    }

    pub fn get_position(&self) -> u64 {
        self.buffer.get_end_position()
    }

    /// Returns the bytes that the next flush writes to the current file.
    pub fn count_buffered_bytes(&self) -> u64 {
        self.file.info.encoding.compute_write_bytes(self.buffer.get_length() as u64)
    }

    /// Sets the `encoding` of the current file, if it is formatted and has no frame yet.
    pub fn set_encoding(&mut self, encoding: FileEncoding) {
        if self.get_position() == 0 && self.file.info.encoding.has_trailers() {
            self.file.info.encoding = encoding;
        }
    }

    /// Returns whether `batch` fits into the allocated part of the file.
    pub fn has_space(&self, batch: &Batch) -> bool {
        let frame_bytes = FRAME_HEADER_BYTES + batch.records.len() + FRAME_ALIGNMENT;
        self.file.info.encoding.compute_needed_size(&self.buffer, frame_bytes) <= self.file.info.size
    }

    /// Continues in `file` after the write `last_sequence`. The previous file gets an end frame, which shows a later
    /// loss of `file`, unless it `is_lost` itself.
    pub fn switch_file(&mut self, file: WalFile, last_sequence: WriteSequence, is_lost: bool) {
        if !is_lost {
            let first_sequence = WriteSequence(last_sequence.0 + 1);
            self.buffer_frame(&Batch { records: Vec::new(), first_sequence, last_sequence });
        }
        let buffer = std::mem::take(&mut self.buffer);
        self.previous_file = Some((std::mem::replace(&mut self.file, file), (!is_lost).then_some(buffer)));
    }

    /// Buffers `batch` as one frame.
    pub fn append_frame(&mut self, batch: &mut Batch) {
        let frame_seed = compute_frame_seed(self.identity.wal_magic, self.file.info.number, batch.last_sequence);
        write_record_checksums(&mut batch.records, Some(frame_seed));
        self.buffer_frame(batch);
    }

    fn buffer_frame(&mut self, batch: &Batch) {
        let header = FrameHeader {
            file_number: self.file.info.number,
            boot_id: self.boot_id,
            first_sequence: batch.first_sequence,
            last_sequence: batch.last_sequence,
            records_length: batch.records.len() as u64,
            records_checksum: compute_checksum(&batch.records),
        };
        let padding = &[0; FRAME_ALIGNMENT][..batch.records.len().wrapping_neg() % FRAME_ALIGNMENT];
        for bytes in [&header.encode(self.identity.wal_magic), batch.records.as_slice(), padding] {
            self.file.info.encoding.append_bytes(&mut self.buffer, bytes);
        }
        self.last_sequence = batch.last_sequence;
    }

    /// Makes the buffered frame durable, and then updates the restart marker. Returns the bytes written.
    pub fn flush(&mut self, disk: &Disk) -> Result<u64, FlushError> {
        disk.node_file.persist_format_version().map_err(FlushError::from_write_error)?;
        if let Some((file, Some(buffer))) = &mut self.previous_file {
            file.flush_buffer(disk, buffer)?;
        }
        self.previous_file = None;
        self.file.extend_sectors(disk, &self.buffer)?;
        let byte_count = self.count_buffered_bytes();
        self.file.flush_buffer(disk, &mut self.buffer)?;
        let marker = RestartMarker {
            storage_id: self.identity.storage_id,
            writer_boot_id: self.boot_id,
            boot_id: self.boot_id,
            sequence: self.last_sequence,
        };
        let mut marker_bytes = marker.encode();
        if disk.is_superseded.swap(false, Relaxed) {
            let mut history = StartHistory::decode(&disk.file_system.read_restart_marker().map_err(FlushError::Fatal)?);
            history.mark_superseded();
            marker_bytes = history.encode(&marker_bytes);
        }
        disk.file_system.write_restart_marker(&marker_bytes).map_err(FlushError::Fatal)?;
        Ok(byte_count)
    }
}
