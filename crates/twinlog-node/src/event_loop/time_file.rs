//! Keeps the confirmed time across restarts of the process, so that a step of the wall clock cannot enter then.

use std::path::{Path, PathBuf};
use std::{fs, io, time::Duration};

use rustix::time::{ClockId, clock_gettime};

use crate::disk::BOOT_ID_PATH;

/// A file beside the restart marker. It holds the confirmed Unix time of the boot in ms, and the kernel's boot ID.
#[derive(Clone)]
pub(crate) struct TimeFile {
    path: PathBuf,
}

impl TimeFile {
    pub fn new(marker_path: &Path) -> Self {
        let mut path = marker_path.as_os_str().to_owned();
        path.push(".time");
        Self { path: path.into() }
    }

    /// Returns the saved time plus the time since, if it was saved in this boot.
    pub fn read_unix_ms(&self) -> Option<u64> {
        let text = fs::read_to_string(&self.path).ok()?;
        let (boot_unix_ms, boot_id) = text.split_once(' ')?;
        if boot_id != fs::read_to_string(BOOT_ID_PATH).ok()? {
            return None;
        }
        read_time_since_boot_ms().checked_add(boot_unix_ms.parse().ok()?)
    }

    /// Saves that the time is now `unix_ms`, without waiting for the file system.
    pub fn start_save(&self, unix_ms: u64) {
        let (file, boot_unix_ms) = (self.clone(), unix_ms.saturating_sub(read_time_since_boot_ms()));
        tokio::task::spawn_blocking(move || {
            if let Err(error) = file.write_boot_time(boot_unix_ms) {
                tracing::warn!(path = %file.path.display(), %error, "cannot save the confirmed time for a restart");
            }
        });
    }

    fn write_boot_time(&self, boot_unix_ms: u64) -> io::Result<()> {
        // The boot ID is last, so a truncated file does not match.
        fs::write(&self.path, format!("{boot_unix_ms} {}", fs::read_to_string(BOOT_ID_PATH)?))
    }
}

fn read_time_since_boot_ms() -> u64 {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_time_counts_only_in_its_own_boot() {
        let directory = tempfile::tempdir().unwrap();
        let file = TimeFile::new(&directory.path().join("marker"));
        assert_eq!(file.read_unix_ms(), None);
        file.write_boot_time(5000).unwrap();
        let earliest_ms = 5000 + read_time_since_boot_ms();
        let unix_ms = file.read_unix_ms().unwrap();
        assert!((earliest_ms..=5000 + read_time_since_boot_ms()).contains(&unix_ms));
        fs::write(&file.path, "5000 another-boot\n").unwrap();
        assert_eq!(file.read_unix_ms(), None);
    }
}
