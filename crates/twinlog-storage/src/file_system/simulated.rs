//! An in-memory disk that loses and tears unflushed writes, deterministically.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{File, FileSystem, OpenMode, PAGE_BYTES};

/// The unit that the simulated disk writes atomically.
const SECTOR_BYTES: usize = 512;

/// A simulated data directory and restart marker. Clones share one disk.
#[derive(Clone, Default)]
pub struct SimulatedFileSystem {
    disk: Arc<Mutex<Disk>>,
}

/// The files of a [`SimulatedFileSystem`] at one point in time.
#[derive(Clone, Debug, Default)]
pub struct DiskImage(pub BTreeMap<String, Vec<u8>>);

type SharedInode = Arc<Mutex<Inode>>;
type Directory = BTreeMap<String, SharedInode>;
/// The names that one operation has changed, each with its old and its new file.
type DirectoryChange = Vec<(String, Option<SharedInode>, Option<SharedInode>)>;

#[derive(Default)]
struct Disk {
    directory: Directory,
    /// The changes since the last flush of the directory. A power loss can undo any of them.
    unflushed_changes: Vec<DirectoryChange>,
    restart_marker: Vec<u8>,
    capacity_bytes: Option<u64>,
    is_copy_on_write: bool,
    fails_next_flush: bool,
    /// The end of the names of the files whose reads fail, and the bytes that those reads touch.
    unreadable_bytes: Vec<(String, Range<u64>)>,
    undeletable_name: Option<String>,
    is_out_of_memory: bool,
    read_count: u64,
    read_bytes: u64,
    /// The number of further changes that succeed.
    remaining_operation_count: Option<u64>,
}

#[derive(Default)]
struct Inode {
    contents: Vec<u8>,
    flushed_length: usize,
    /// The flushed contents of each sector that was overwritten since the last flush.
    flushed_sectors: BTreeMap<usize, Vec<u8>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Inode {
    /// Reverts each unflushed sector for which `is_lost` returns true, and treats the result as flushed.
    fn resolve_unflushed_writes(&mut self, mut is_lost: impl FnMut() -> bool) {
        for (position, sector) in std::mem::take(&mut self.flushed_sectors) {
            if is_lost() {
                self.contents[position..position + sector.len()].copy_from_slice(&sector);
            }
        }
        if self.contents.len() > self.flushed_length && is_lost() {
            self.contents.truncate(self.flushed_length);
        }
        for sector in self.contents[self.flushed_length..].chunks_mut(SECTOR_BYTES) {
            if is_lost() {
                sector.fill(0);
            }
        }
        self.flushed_length = self.contents.len();
    }
}

impl Disk {
    fn start_operation(&mut self) -> io::Result<()> {
        match &mut self.remaining_operation_count {
            Some(0) => return Err(io::Error::other("the simulated process has crashed")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }

    /// Atomically sets or removes `entries`.
    fn change_directory(&mut self, entries: &[(&str, Option<SharedInode>)]) -> io::Result<()> {
        self.start_operation()?;
        let mut change = DirectoryChange::new();
        for (name, inode) in entries {
            change.push((name.to_string(), self.set_entry(name, inode), inode.clone()));
        }
        self.unflushed_changes.push(change);
        Ok(())
    }

    fn set_entry(&mut self, name: &str, inode: &Option<SharedInode>) -> Option<SharedInode> {
        match inode {
            Some(inode) => self.directory.insert(name.to_owned(), inode.clone()),
            None => self.directory.remove(name),
        }
    }

    fn get_inode(&self, name: &str) -> io::Result<SharedInode> {
        self.directory
            .get(name)
            .cloned()
            .ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("no file {name}")))
    }

    fn get_used_bytes(&self) -> u64 {
        self.directory.values().map(|inode| lock(inode).contents.len() as u64).sum()
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.get_used_bytes()))
    }
}

impl SimulatedFileSystem {
    /// Loses or tears unflushed writes and directory changes as `seed` decides, and deletes the restart marker.
    /// A process crash needs no call: drop the `Storage` and its jobs.
    pub fn lose_power(&self, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        let disk = &mut *lock(&self.disk);
        let changes = std::mem::take(&mut disk.unflushed_changes);
        for (name, old_inode, _) in changes.iter().flatten().rev() {
            disk.set_entry(name, old_inode);
        }
        // Some file systems persist the changes in order, but POSIX allows any subset.
        let (ordered_count, later_probability) =
            (random.random_range(0..=changes.len()), [0.0, 0.5][random.random_range(0..2)]);
        for (index, change) in changes.iter().enumerate() {
            if index < ordered_count || random.random_bool(later_probability) {
                change.iter().for_each(|(name, _, new_inode)| drop(disk.set_entry(name, new_inode)));
            }
        }
        for inode in disk.directory.values() {
            let loss_probability = [0.0, 0.1, 0.5, 1.0][random.random_range(0..4)];
            lock(inode).resolve_unflushed_writes(|| random.random_bool(loss_probability));
        }
        disk.restart_marker.clear();
    }

    /// Lets `count` more writes, flushes and directory changes succeed and fails the rest, which
    /// stops a job midway as a crash does. `None` removes the limit.
    pub fn limit_operations(&self, count: Option<u64>) {
        lock(&self.disk).remaining_operation_count = count;
    }

    /// Returns true if the count of [`Self::limit_operations`] is used up.
    pub fn is_operation_limit_reached(&self) -> bool {
        lock(&self.disk).remaining_operation_count == Some(0)
    }

    /// Makes the next flush of a file discard that file's unflushed writes and fail.
    pub fn fail_next_flush(&self) {
        lock(&self.disk).fails_next_flush = true;
    }

    /// Fails each read of `bytes` with EIO, in the files whose names end with `suffix`.
    pub fn fail_reads(&self, suffix: &str, bytes: Range<u64>) {
        lock(&self.disk).unreadable_bytes.push((suffix.to_owned(), bytes));
    }

    /// Fails each read with ENOMEM while `is_out_of_memory` is true.
    pub fn set_out_of_memory(&self, is_out_of_memory: bool) {
        lock(&self.disk).is_out_of_memory = is_out_of_memory;
    }

    /// Undoes every [`Self::fail_reads`].
    pub fn end_read_errors(&self) {
        lock(&self.disk).unreadable_bytes.clear();
    }

    /// Fails each removal of the file `name` with EIO. `None` ends that.
    pub fn fail_removal(&self, name: Option<String>) {
        lock(&self.disk).undeletable_name = name;
    }

    /// Limits the total size of the files. `None` removes the limit.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        lock(&self.disk).capacity_bytes = capacity_bytes;
    }

    /// Makes a write need free space for the bytes that it overwrites too.
    pub fn enable_copy_on_write(&self) {
        lock(&self.disk).is_copy_on_write = true;
    }

    /// Returns the total size of the files.
    pub fn get_used_bytes(&self) -> u64 {
        lock(&self.disk).get_used_bytes()
    }

    /// Returns the number of reads of files so far.
    pub fn get_read_count(&self) -> u64 {
        lock(&self.disk).read_count
    }

    /// Returns the total size of those reads.
    pub fn get_read_bytes(&self) -> u64 {
        lock(&self.disk).read_bytes
    }

    /// Copies the files as a running process sees them.
    pub fn save_image(&self) -> DiskImage {
        let disk = lock(&self.disk);
        DiskImage(disk.directory.iter().map(|(name, inode)| (name.clone(), lock(inode).contents.clone())).collect())
    }

    /// Durably replaces all files, and keeps the restart marker. The empty image wipes the disk.
    pub fn restore_image(&self, image: DiskImage) {
        let create_inode = |contents: Vec<u8>| Inode { flushed_length: contents.len(), contents, ..Inode::default() };
        let disk = &mut *lock(&self.disk);
        disk.unflushed_changes.clear();
        disk.directory =
            image.0.into_iter().map(|(name, contents)| (name, Arc::new(Mutex::new(create_inode(contents))))).collect();
    }

    /// Inverts one bit of the byte at `position`, and in the copy or the parity that a WAL file has of it. Returns false if there is no such byte.
    pub fn flip_bit(&self, name: &str, position: usize) -> bool {
        let Ok(inode) = lock(&self.disk).get_inode(name) else { return false };
        let redundant_position = find_redundant_position(&lock(&inode).contents, position);
        if let Some(position) = redundant_position.filter(|_| name.ends_with(".wal")) {
            self.flip_bit_of_one_copy(name, position);
        }
        self.flip_bit_of_one_copy(name, position)
    }

    /// Like [`Self::flip_bit`], and leaves the other copy of a WAL page intact.
    pub fn flip_bit_of_one_copy(&self, name: &str, position: usize) -> bool {
        let Ok(inode) = lock(&self.disk).get_inode(name) else { return false };
        lock(&inode).contents.get_mut(position).map(|byte| *byte ^= 1 << (position % 8)).is_some()
    }
}

/// Returns where the WAL file with `contents` has the other copy or the parity of the byte at `position`.
pub fn find_redundant_position(contents: &[u8], position: usize) -> Option<usize> {
    // The low bits of a striped sector's trailer are its role, and then the distance to its parity in pages.
    let read_trailer = |position: usize| contents.get((position / SECTOR_BYTES + 1) * SECTOR_BYTES - 8).copied();
    let data_trailer = read_trailer(position).filter(|trailer| trailer & 3 == 1);
    let parity_position = data_trailer
        .map(|trailer| position + usize::from(trailer >> 2 & 15) * PAGE_BYTES)
        .filter(|position| read_trailer(*position).is_some_and(|trailer| trailer & 3 == 2));
    is_mirrored_page(contents, position).then_some(position ^ PAGE_BYTES).or(parity_position)
}

/// Returns whether the page of `position` in the WAL file with `contents` has an equal copy, at `position ^ PAGE_BYTES`.
pub fn is_mirrored_page(contents: &[u8], position: usize) -> bool {
    let pages = contents.chunks_exact(2 * PAGE_BYTES).nth(position / (2 * PAGE_BYTES));
    pages.is_some_and(|pages| pages[..PAGE_BYTES] == pages[PAGE_BYTES..])
}

impl FileSystem for SimulatedFileSystem {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let disk = &mut *lock(&self.disk);
        if mode.is_creating() {
            disk.change_directory(&[(name, Some(SharedInode::default()))])?;
        }
        Ok(Box::new(SimulatedFile { disk: self.disk.clone(), inode: disk.get_inode(name)?, name: name.to_owned() }))
    }

    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let disk = lock(&self.disk);
        Ok(disk.directory.iter().map(|(name, inode)| (name.clone(), lock(inode).contents.len() as u64)).collect())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let disk = &mut *lock(&self.disk);
        let inode = disk.get_inode(old_name)?;
        disk.change_directory(&[(old_name, None), (new_name, Some(inode))])
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let disk = &mut *lock(&self.disk);
        disk.get_inode(name)?;
        if disk.undeletable_name.as_deref() == Some(name) {
            return Err(rustix::io::Errno::IO.into());
        }
        disk.change_directory(&[(name, None)])
    }

    fn sync_directory(&self) -> io::Result<()> {
        let disk = &mut *lock(&self.disk);
        disk.start_operation()?;
        disk.unflushed_changes.clear();
        Ok(())
    }

    fn frees_partial_extents(&self) -> bool {
        !lock(&self.disk).is_copy_on_write
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(lock(&self.disk).get_available_bytes())
    }

    /// Only reads take time, 100 µs each.
    fn read_clock(&self) -> std::time::Duration {
        std::time::Duration::from_micros(100 * self.get_read_count())
    }

    fn read_restart_marker(&self) -> io::Result<Vec<u8>> {
        Ok(lock(&self.disk).restart_marker.clone())
    }

    fn write_restart_marker(&self, marker: &[u8]) -> io::Result<()> {
        let disk = &mut *lock(&self.disk);
        disk.start_operation()?;
        let replaced_length = marker.len().min(disk.restart_marker.len());
        disk.restart_marker.splice(..replaced_length, marker.iter().copied());
        Ok(())
    }
}

struct SimulatedFile {
    disk: Arc<Mutex<Disk>>,
    inode: SharedInode,
    name: String,
}

impl File for SimulatedFile {
    fn read_at(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        let disk = &mut *lock(&self.disk);
        disk.read_count += 1;
        disk.read_bytes += buffer.len() as u64;
        if disk.is_out_of_memory {
            return Err(rustix::io::Errno::NOMEM.into());
        }
        let overlaps = |bytes: &Range<u64>| bytes.start.max(position) < bytes.end.min(position + buffer.len() as u64);
        if disk.unreadable_bytes.iter().any(|(suffix, bytes)| self.name.ends_with(suffix) && overlaps(bytes)) {
            return Err(rustix::io::Errno::IO.into());
        }
        let inode = lock(&self.inode);
        let bytes = inode.contents.get(position as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], position: u64) -> io::Result<()> {
        let (start, end) = (position as usize, position as usize + bytes.len());
        if [start, end, bytes.as_ptr().addr()].iter().any(|value| value % PAGE_BYTES != 0) {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, format!("write {start}..{end} is not aligned")));
        }
        let disk = &mut *lock(&self.disk);
        disk.start_operation()?;
        let available_bytes = disk.get_available_bytes();
        let inode = &mut *lock(&self.inode);
        let first_new_position =
            if disk.is_copy_on_write { start.min(inode.contents.len()) } else { inode.contents.len() };
        if end.saturating_sub(first_new_position) as u64 > available_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        for sector_start in (start..end.min(inode.flushed_length)).step_by(SECTOR_BYTES) {
            let sector = &inode.contents[sector_start..inode.flushed_length.min(sector_start + SECTOR_BYTES)];
            inode.flushed_sectors.entry(sector_start).or_insert_with(|| sector.to_vec());
        }
        inode.contents.resize(inode.contents.len().max(end), 0);
        inode.contents[start..end].copy_from_slice(bytes);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let disk = &mut *lock(&self.disk);
        disk.start_operation()?;
        let fails = std::mem::take(&mut disk.fails_next_flush);
        lock(&self.inode).resolve_unflushed_writes(|| fails);
        if fails { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        lock(&self.disk).start_operation()?;
        let inode = &mut *lock(&self.inode);
        inode.contents.truncate(size as usize);
        inode.flushed_length = inode.flushed_length.min(inode.contents.len());
        inode.flushed_sectors.clear();
        Ok(())
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(lock(&self.inode).contents.len() as u64)
    }
}
