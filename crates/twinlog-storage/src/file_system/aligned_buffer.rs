//! A buffer for direct I/O.

use std::io;

use super::{File, PAGE_BYTES};

/// Appends to a file in whole pages, from page-aligned memory.
#[derive(Default)]
pub(crate) struct AlignedBuffer {
    /// The buffered bytes start at `start`.
    allocation: Vec<u8>,
    start: usize,
    /// The position of the first buffered byte in the file, a multiple of the page size.
    file_position: u64,
}

impl AlignedBuffer {
    /// Returns an empty buffer whose first byte goes to `file_position`.
    pub fn new_at(file_position: u64) -> Self {
        Self { file_position, ..Self::default() }
    }

    /// Like [`Self::new_at`], with memory for `capacity` bytes.
    pub fn with_capacity(file_position: u64, capacity: usize) -> Self {
        let mut buffer = Self::new_at(file_position);
        buffer.reallocate(capacity);
        buffer
    }

    pub fn get_length(&self) -> usize {
        self.allocation.len() - self.start
    }

    /// Returns the file position of the next byte that is appended.
    pub fn get_end_position(&self) -> u64 {
        self.file_position + self.get_length() as u64
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        let padded_length = (self.get_length() + bytes.len()).next_multiple_of(PAGE_BYTES);
        if self.start + padded_length > self.allocation.capacity() {
            self.reallocate(padded_length.next_power_of_two());
        }
        self.allocation.extend_from_slice(bytes);
    }

    fn reallocate(&mut self, capacity: usize) {
        let mut allocation = Vec::<u8>::with_capacity(capacity + PAGE_BYTES);
        let start = allocation.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        allocation.resize(start, 0);
        allocation.extend_from_slice(&self.allocation[self.start..]);
        (self.allocation, self.start) = (allocation, start);
    }

    /// Writes everything, padded with zeros to a whole page. A partial last page stays buffered, so
    /// that the next write repeats it. After a failure the buffer is unchanged.
    pub fn write_padded(&mut self, file: &dyn File) -> io::Result<()> {
        self.write_padded_with(|pages, position| file.write_at(pages, position))
    }

    /// Like [`Self::write_padded`]. `write_pages` gets the padded bytes and their position, unless there are none.
    pub fn write_padded_with(&mut self, write_pages: impl FnOnce(&mut [u8], u64) -> io::Result<()>) -> io::Result<()> {
        let length = self.get_length();
        self.allocation.resize(self.start + length.next_multiple_of(PAGE_BYTES), 0);
        let result =
            if length == 0 { Ok(()) } else { write_pages(&mut self.allocation[self.start..], self.file_position) };
        self.allocation.truncate(self.start + length);
        result.map(|()| self.drop_whole_pages())
    }

    /// Writes the whole pages, and keeps the rest buffered.
    pub fn write_whole_pages(&mut self, file: &dyn File) -> io::Result<()> {
        let length = self.get_length() / PAGE_BYTES * PAGE_BYTES;
        if length > 0 {
            file.write_at(&self.allocation[self.start..][..length], self.file_position)?;
        }
        self.drop_whole_pages();
        Ok(())
    }

    /// Drops the buffered bytes, and continues at `file_position`.
    pub fn restart_at(&mut self, file_position: u64) {
        self.allocation.truncate(self.start);
        self.file_position = file_position;
    }

    fn drop_whole_pages(&mut self) {
        const MAX_RETAINED_BYTES: usize = 4 << 20;
        let length = self.get_length() / PAGE_BYTES * PAGE_BYTES;
        self.allocation.drain(self.start..self.start + length);
        self.file_position += length as u64;
        if self.allocation.capacity() > MAX_RETAINED_BYTES + PAGE_BYTES {
            self.reallocate(PAGE_BYTES);
        }
    }
}
