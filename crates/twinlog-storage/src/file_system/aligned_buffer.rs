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
        self.write_sealed(file, |_, _| {})
    }

    /// Like [`Self::write_padded`]. First `seal` gets the padded bytes and their position in the file.
    pub fn write_sealed(&mut self, file: &dyn File, seal: impl FnOnce(&mut [u8], u64)) -> io::Result<()> {
        let length = self.get_length();
        self.allocation.resize(self.start + length.next_multiple_of(PAGE_BYTES), 0);
        seal(&mut self.allocation[self.start..], self.file_position);
        let result = self.write_prefix(file, self.get_length());
        self.allocation.truncate(self.start + length);
        result.map(|()| self.drop_whole_pages())
    }

    /// Writes the whole pages, and keeps the rest buffered.
    pub fn write_whole_pages(&mut self, file: &dyn File) -> io::Result<()> {
        self.write_prefix(file, self.get_length() / PAGE_BYTES * PAGE_BYTES).map(|()| self.drop_whole_pages())
    }

    fn write_prefix(&self, file: &dyn File, length: usize) -> io::Result<()> {
        if length == 0 { Ok(()) } else { file.write_at(&self.allocation[self.start..][..length], self.file_position) }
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
