//! Tells a restart marker that the node has written from a copy of one, which was restored together with its disk.
//!
//! A second file beside the marker names the kernel's boot ID, the marker's inode and the latest change time (`ctime`)
//! that a write of the node can give it. A copy has another inode or a later change time, which no program can set.
//! Errors on that file are ignored, since without it the next start only counts as a reboot.

use std::{
    fs, io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// The minimum time between two updates of the file.
const UPDATE_INTERVAL: Duration = Duration::from_millis(20);
/// How far the marker's change time can follow an update. It exceeds the interval by several ticks of the kernel's clock.
const CHANGE_TIME_MARGIN_MS: i64 = 60;

#[derive(Debug)]
pub(super) struct MarkerOrigin {
    file: Option<fs::File>,
    /// The boot ID and the marker's inode.
    identity: String,
    is_copy: bool,
    /// `None` until the first write of a copied marker, so that it remains a copy if the process ends before that.
    updated_at: Mutex<Option<Instant>>,
}

impl MarkerOrigin {
    /// Opens or creates the file beside `marker_path`, and checks `marker` against it.
    pub fn open(marker_path: &Path, marker: &fs::File) -> io::Result<Self> {
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(marker_path.with_added_extension("origin")).ok();
        let (boot_id, status) = (fs::read_to_string(BOOT_ID_PATH).unwrap_or_default(), marker.metadata()?);
        let identity = format!("{} {}", boot_id.trim(), status.ino());
        let contents = file.as_ref().and_then(|file| io::read_to_string(file).ok()).unwrap_or_default();
        let max_change_time_ms = (contents.trim_end().rsplit_once(' '))
            .and_then(|(stored_identity, time)| time.parse().ok().filter(|_| stored_identity == identity));
        let is_copy = max_change_time_ms.is_none_or(|time_ms: i64| get_change_time_ms(&status) > time_ms);
        let origin = Self { file, identity, is_copy, updated_at: Mutex::new(None) };
        origin.update_if(|_| !is_copy);
        Ok(origin)
    }

    /// Returns whether the marker's contents at the start came from anything but a node's write in this boot.
    pub fn is_copy(&self) -> bool {
        self.is_copy
    }

    /// Runs `write_marker`, and keeps the stored change time ahead of it.
    pub fn record_write(&self, write_marker: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let is_due = |updated_at: Instant| updated_at.elapsed() >= UPDATE_INTERVAL;
        self.update_if(|updated_at| updated_at.is_some_and(is_due));
        write_marker()?;
        // The thread can have been suspended before its write.
        self.update_if(|updated_at| updated_at.is_none_or(is_due));
        Ok(())
    }

    fn update_if(&self, is_due: impl FnOnce(Option<Instant>) -> bool) {
        let mut updated_at = self.updated_at.lock().unwrap_or_else(PoisonError::into_inner);
        if is_due(*updated_at) {
            let is_first = updated_at.replace(Instant::now()).is_none();
            if let Err(error) = self.write_file()
                && is_first
            {
                tracing::warn!(%error, "cannot write the origin of the restart marker, so a restart will count as a reboot");
            }
        }
    }

    fn write_file(&self) -> io::Result<()> {
        let file = self.file.as_ref().ok_or_else(|| io::Error::other("the file could not be opened"))?;
        // The file system's clock can differ from that of the process. A write that changes no byte reads it.
        file.write_all_at(&self.identity.as_bytes()[..1], 0)?;
        let status = file.metadata()?;
        let contents = format!("{} {:020}\n", self.identity, get_change_time_ms(&status) + CHANGE_TIME_MARGIN_MS);
        file.write_all_at(contents.as_bytes(), 0)?;
        if status.len() > contents.len() as u64 { file.set_len(contents.len() as u64) } else { Ok(()) }
    }
}

fn get_change_time_ms(status: &fs::Metadata) -> i64 {
    status.ctime() * 1000 + status.ctime_nsec() / 1_000_000
}
