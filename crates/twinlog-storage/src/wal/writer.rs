//! The I/O of the WAL: writing frames and preparing files.

use std::{io, sync::atomic::Ordering::Relaxed};

use twinlog_consensus::BootId;

use super::format::{FRAME_ALIGNMENT, FRAME_HEADER_BYTES, FrameHeader, seal_records};
use super::format_file_name;
use super::restart_marker::RestartMarker;
use super::start_history::StartHistory;
use crate::codec::compute_checksum;
use crate::disk::pacing::PacedDisk;
use crate::disk::{Disk, data_file::WRITE_BYTES, node_file::Identity};
use crate::file_system::{AlignedBuffer, is_disk_full_error};
use crate::{File, FileSystem, OpenMode, PAGE_BYTES, WriteSequence};

/// The number and the allocated size of a WAL file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WalFileInfo {
    pub number: u64,
    pub size: u64,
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

    /// Creates a file of zeros.
    pub async fn create(disk: &PacedDisk, number: u64, size: u64) -> io::Result<Self> {
        let (name, size) = (format_file_name(number), size.next_multiple_of(PAGE_BYTES as u64));
        let fill_file = async {
            let file = disk.file_system.open_file(&name, OpenMode::Create)?;
            let mut buffer = AlignedBuffer::default();
            let zeros = vec![0; WRITE_BYTES.min(size as usize)];
            while buffer.get_end_position() < size {
                buffer.append_bytes(&zeros[..zeros.len().min((size - buffer.get_end_position()) as usize)]);
                disk.pace_bytes(buffer.get_length() as u64).await;
                buffer.write_whole_pages(&*file)?;
            }
            file.sync_data()?;
            disk.file_system.sync_directory()
        };
        // If the removal fails too, the next attempt empties the file.
        fill_file.await.inspect_err(|_| drop(disk.file_system.remove_file(&name)))?;
        disk.written_bytes.fetch_add(size, Relaxed);
        Self::open(&*disk.file_system, WalFileInfo { number, size })
    }

    /// Gives a file that recovery no longer needs a new number. Its old frames name the old one.
    pub fn recycle(file_system: &dyn FileSystem, old: WalFileInfo, number: u64) -> io::Result<Self> {
        file_system.rename_file(&format_file_name(old.number), &format_file_name(number))?;
        file_system.sync_directory()?;
        Self::open(file_system, WalFileInfo { number, ..old })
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

/// Appends frames to the current WAL file.
pub(crate) struct WalWriter {
    file: WalFile,
    buffer: AlignedBuffer,
    identity: Identity,
    boot_id: BootId,
    last_sequence: WriteSequence,
}

impl WalWriter {
    /// Continues `file` after `tail`, which are its bytes from `tail_position`, a page boundary.
    ///
    /// The previous process may have written the tail without flushing it, or with a flush that
    /// failed and left clean pages in the cache. So it is written and flushed again.
    pub fn resume(
        file: WalFile,
        tail_position: u64,
        tail: &[u8],
        identity: Identity,
        boot_id: BootId,
    ) -> io::Result<Self> {
        let mut buffer = AlignedBuffer::new_at(tail_position);
        buffer.append_bytes(tail);
        buffer.write_padded(&*file.handle)?;
        file.handle.sync_data()?;
        Ok(Self { file, buffer, identity, boot_id, last_sequence: WriteSequence(0) })
    }

    pub fn get_file_info(&self) -> WalFileInfo {
        WalFileInfo { size: self.file.info.size.max(self.get_position()), ..self.file.info }
    }

    pub fn get_position(&self) -> u64 {
        self.buffer.get_end_position()
    }

    /// Returns whether `batch` fits into the allocated part of the file.
    pub fn has_space(&self, batch: &Batch) -> bool {
        self.get_position() + (FRAME_HEADER_BYTES + batch.records.len() + FRAME_ALIGNMENT) as u64 <= self.file.info.size
    }

    /// Continues in `file`, and returns the previous one.
    pub fn switch_file(&mut self, file: WalFile) -> WalFile {
        self.buffer = AlignedBuffer::default();
        std::mem::replace(&mut self.file, file)
    }

    /// Buffers `batch` as one frame.
    pub fn append_frame(&mut self, batch: &mut Batch) {
        seal_records(&mut batch.records);
        let header = FrameHeader {
            file_number: self.file.info.number,
            boot_id: self.boot_id,
            first_sequence: batch.first_sequence,
            last_sequence: batch.last_sequence,
            records_length: batch.records.len() as u64,
            records_checksum: compute_checksum(&batch.records),
        };
        self.buffer.append_bytes(&header.encode(self.identity.wal_magic));
        self.buffer.append_bytes(&batch.records);
        self.buffer.append_bytes(&[0; FRAME_ALIGNMENT][..batch.records.len().wrapping_neg() % FRAME_ALIGNMENT]);
        self.last_sequence = batch.last_sequence;
    }

    /// Makes the buffered frame durable, and then updates the restart marker. Returns the bytes written.
    pub fn flush(&mut self, disk: &Disk) -> Result<u64, FlushError> {
        let convert_error =
            |error| if is_disk_full_error(&error) { FlushError::DiskFull } else { FlushError::Fatal(error) };
        disk.node_file.persist_format_version().map_err(convert_error)?;
        let byte_count = self.buffer.get_length().next_multiple_of(PAGE_BYTES) as u64;
        self.buffer.write_padded(&*self.file.handle).map_err(convert_error)?;
        self.file.handle.sync_data().map_err(FlushError::Fatal)?;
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
