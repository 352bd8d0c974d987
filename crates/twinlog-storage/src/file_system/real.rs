//! The operating system's file system.

#[cfg(all(test, target_os = "linux"))]
mod tests;

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
};

use rustix::{
    fs::{AtFlags, Dir, FileType, Mode, OFlags},
    io::Errno,
};

use super::{File, FileSystem, MARKER_BYTES, MARKER_WITH_HISTORY_BYTES, OpenMode, marker_origin::MarkerOrigin};
use crate::OpenError;

/// How a kernel, a file system or a seccomp filter rejects an optional system call.
const UNSUPPORTED_ERRORS: [Errno; 4] = [Errno::NOSYS, Errno::OPNOTSUPP, Errno::INVAL, Errno::PERM];
/// The free space of a file system that reports none. A full disk then shows only in `ENOSPC`.
const UNKNOWN_AVAILABLE_BYTES: u64 = 1 << 60;

/// A data directory that this process holds an exclusive lock on.
#[derive(Debug)]
pub struct RealFileSystem {
    /// Holds the lock, which ends with the process. Names are resolved relative to it, so that no write reaches
    /// a disk that is mounted at the directory's path later.
    directory: fs::File,
    restart_marker: Option<(fs::File, MarkerOrigin)>,
}

impl RealFileSystem {
    /// Locks `data_directory` and opens `restart_marker_path`, creating whatever is missing.
    /// The marker must be in memory-backed storage, such as `/dev/shm` or `/run`.
    pub fn open(data_directory: &Path, restart_marker_path: &Path) -> Result<Self, OpenError> {
        create_directory_durably(data_directory).map_err(describe_path_error(data_directory))?;
        let mut file_system = Self::open_offline(data_directory)?;
        let open_marker = || {
            fs::create_dir_all(restart_marker_path.parent().unwrap_or(Path::new("")))?;
            let marker = fs::File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .mode(0o600)
                .open(restart_marker_path)?;
            marker.try_lock().map_err(|error| match error {
                fs::TryLockError::WouldBlock => io::Error::other("it is the restart marker of another running node"),
                fs::TryLockError::Error(error) => error,
            })?;
            match marker.metadata()?.len() as usize {
                0 | MARKER_BYTES | MARKER_WITH_HISTORY_BYTES => {
                    MarkerOrigin::open(restart_marker_path, &marker).map(|origin| (marker, origin))
                }
                size => Err(io::Error::other(format!(
                    "it has {size} bytes, but a restart marker has {MARKER_BYTES} or {MARKER_WITH_HISTORY_BYTES}"
                ))),
            }
        };
        file_system.restart_marker = Some(open_marker().map_err(describe_path_error(restart_marker_path))?);
        Ok(file_system)
    }

    /// Locks an existing `data_directory` for an [`crate::OfflineReader`], which needs no marker.
    pub fn open_offline(data_directory: &Path) -> Result<Self, OpenError> {
        let directory = fs::File::open(data_directory).map_err(describe_path_error(data_directory))?;
        directory.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => OpenError::Locked(data_directory.to_owned()),
            fs::TryLockError::Error(error) => describe_path_error(data_directory)(error),
        })?;
        Ok(Self { directory, restart_marker: None })
    }

    fn get_restart_marker(&self) -> io::Result<&(fs::File, MarkerOrigin)> {
        self.restart_marker.as_ref().ok_or_else(|| io::Error::other("the directory is open without a restart marker"))
    }
}

fn describe_path_error(path: &Path) -> impl Fn(io::Error) -> OpenError {
    move |error| OpenError::Path { path: path.to_owned(), error }
}

fn create_directory_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(|parent| fs::File::open(parent)?.sync_all())
}

impl FileSystem for RealFileSystem {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let mut flags = OFlags::CLOEXEC | if mode.is_reading() { OFlags::RDONLY } else { OFlags::RDWR };
        flags.set(OFlags::CREATE | OFlags::TRUNC, mode.is_creating());
        let file: fs::File = rustix::fs::openat(&self.directory, name, flags, Mode::from_raw_mode(0o666))
            .map_err(|error| super::add_file_name("open", name, error.into()))?
            .into();
        #[cfg(target_os = "linux")]
        if matches!(mode, OpenMode::Write | OpenMode::Create) {
            // A file system without direct I/O rejects the flag. Buffered writes are equally correct.
            let _ = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT);
        }
        #[cfg(target_os = "linux")]
        if mode == OpenMode::ReadRandom {
            // The call is advice, and a failure only costs bandwidth.
            let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        }
        let had_other_link = mode == OpenMode::Write && file.metadata()?.nlink() > 1;
        Ok(Box::new(RealFile { file, is_cached: mode == OpenMode::CreateCached, had_other_link }))
    }

    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in Dir::read_from(&self.directory)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let status = match rustix::fs::statat(&self.directory, entry.file_name(), AtFlags::SYMLINK_NOFOLLOW) {
                // Another job has renamed or removed the file since the directory was read.
                Err(Errno::NOENT) => continue,
                // The file check then starts its repair. A salvage opens the file, and sees that it is not missing.
                Err(error) if name.ends_with(super::DATA_FILE_EXTENSION) && super::is_file_error(&error.into()) => {
                    continue;
                }
                result => result.map_err(|error| super::add_file_name("stat", &name, error.into()))?,
            };
            // Skips directories, such as the `lost+found` of a mount point.
            if FileType::from_raw_mode(status.st_mode) != FileType::Directory {
                files.push((name, status.st_size as u64));
            }
        }
        Ok(files)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.directory, old_name, &self.directory, new_name)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.directory, name, AtFlags::empty())?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn frees_partial_extents(&self) -> bool {
        const BTRFS_MAGIC: u32 = 0x9123_683e;
        !rustix::fs::fstatfs(&self.directory).is_ok_and(|statistics| statistics.f_type as u32 == BTRFS_MAGIC)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        match rustix::fs::fstatvfs(&self.directory) {
            // A file system that keeps no statistics can also report a size of zero.
            Ok(statistics) if statistics.f_blocks == 0 => Ok(UNKNOWN_AVAILABLE_BYTES),
            Ok(statistics) => Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize)),
            Err(error) if UNSUPPORTED_ERRORS.contains(&error) => Ok(UNKNOWN_AVAILABLE_BYTES),
            Err(error) => Err(error.into()),
        }
    }

    fn read_restart_marker(&self) -> io::Result<Vec<u8>> {
        let (file, _) = self.get_restart_marker()?;
        let mut marker = vec![0; super::PAGE_BYTES];
        let length = FileExt::read_at(file, &mut marker, 0)?;
        marker.truncate(length);
        Ok(marker)
    }

    fn is_restart_marker_copied(&self) -> bool {
        self.restart_marker.as_ref().is_some_and(|(_, origin)| origin.is_copy())
    }

    fn write_restart_marker(&self, marker: &[u8]) -> io::Result<()> {
        let (file, origin) = self.get_restart_marker()?;
        origin.record_write(|| file.write_all_at(marker, 0))
    }
}

struct RealFile {
    file: fs::File,
    is_cached: bool,
    /// True if the file had a second link when it was opened. A rename over its name can leave only that one.
    had_other_link: bool,
}

impl RealFile {
    /// Runs `access`. Some file systems accept `O_DIRECT`, and then reject each access or need a larger
    /// alignment. The file then changes to buffered I/O.
    fn access_file(&self, mut access: impl FnMut(&fs::File) -> io::Result<()>) -> io::Result<()> {
        let result = access(&self.file);
        #[cfg(target_os = "linux")]
        if result.as_ref().is_err_and(|error| Errno::from_io_error(error) == Some(Errno::INVAL)) {
            rustix::fs::fcntl_setfl(&self.file, OFlags::empty())?;
            return access(&self.file);
        }
        result
    }

    /// Sends a dirty range to the device and waits for it. Unlike a flush, this writes no metadata.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "neither std nor rustix wraps sync_file_range")]
    fn write_back(&self, position: u64, length: u64) -> io::Result<()> {
        use std::os::fd::AsRawFd;

        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open.
        let status = unsafe { libc::sync_file_range(self.file.as_raw_fd(), position as _, length as _, flags) };
        if status == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        if Errno::from_io_error(&error).is_some_and(|errno| UNSUPPORTED_ERRORS.contains(&errno)) {
            return self.file.sync_data();
        }
        // The wait consumes a writeback error, which the final flush would then not report.
        Err(error)
    }

    #[cfg(not(target_os = "linux"))]
    fn write_back(&self, _position: u64, _length: u64) -> io::Result<()> {
        self.file.sync_data()
    }
}

impl File for RealFile {
    fn read_at(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        self.access_file(|file| file.read_exact_at(buffer, position))
    }

    fn write_at(&self, bytes: &[u8], position: u64) -> io::Result<()> {
        self.access_file(|file| file.write_all_at(bytes, position))?;
        if self.is_cached {
            // Otherwise the final flush would write the whole file in one burst.
            return self.write_back(position, bytes.len() as u64);
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn allocate_space(&self, size: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, size) {
            Err(error) if UNSUPPORTED_ERRORS.contains(&error) => Err(io::ErrorKind::Unsupported.into()),
            result => Ok(result?),
        }
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        // Another link, such as that of a backup, still needs the contents.
        if self.had_other_link || self.file.metadata()?.nlink() > 1 { Ok(()) } else { self.file.set_len(size) }
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, position: u64, length: u64) {
        // The call is advice, and a failure only makes the read wait.
        let _ = rustix::fs::fadvise(&self.file, position, std::num::NonZero::new(length), rustix::fs::Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn evict_cache(&self, position: u64, length: u64) {
        // The call is advice, and a failure only leaves pages cached.
        let _ = rustix::fs::fadvise(&self.file, position, std::num::NonZero::new(length), rustix::fs::Advice::DontNeed);
    }
}
