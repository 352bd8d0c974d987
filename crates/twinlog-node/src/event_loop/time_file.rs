//! Keeps the confirmed time across restarts of the process, so that a step of the wall clock cannot enter then.

use std::path::{Path, PathBuf};
use std::{fs, io, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use twinlog_shard::SavedTime;

use crate::disk::BOOT_ID_PATH;

/// A file beside the restart marker. It holds the confirmed Unix time of the boot in ms, `-` and its lag unless
/// that is 0, `@` and the time from the boot to its first confirmation, and the kernel's boot ID.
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
    pub fn read_time(&self) -> Option<SavedTime> {
        let text = fs::read_to_string(&self.path).ok()?;
        let (times, boot_id) = text.split_once(' ')?;
        if boot_id != fs::read_to_string(BOOT_ID_PATH).ok()? {
            return None;
        }
        let boot_age_ms = read_time_since_boot_ms();
        // Release 0.5 saves no first confirmation.
        let (times, tracked_ms) = match times.split_once('@') {
            Some((times, start_ms)) => (times, boot_age_ms.saturating_sub(start_ms.parse().ok()?)),
            None => (times, 0),
        };
        let (boot_unix_ms, lag_ms) = times.split_once('-').unwrap_or((times, "0"));
        let unix_ms = boot_age_ms.checked_add(boot_unix_ms.parse().ok()?)?;
        Some(SavedTime { unix_ms, lag_ms: lag_ms.parse().ok()?, tracked_ms })
    }

    /// Saves that the time is now `unix_ms`, without waiting for the file system.
    pub fn start_save(&self, SavedTime { unix_ms, lag_ms, tracked_ms }: SavedTime) {
        let (file, boot_age_ms) = (self.clone(), read_time_since_boot_ms());
        let (boot_unix_ms, start_ms) = (unix_ms.saturating_sub(boot_age_ms), boot_age_ms.saturating_sub(tracked_ms));
        tokio::task::spawn_blocking(move || {
            if let Err(error) = file.write_boot_time(boot_unix_ms, lag_ms, start_ms) {
                tracing::warn!(path = %file.path.display(), %error, "cannot save the confirmed time for a restart");
            }
        });
    }

    fn write_boot_time(&self, boot_unix_ms: u64, lag_ms: u64, start_ms: u64) -> io::Result<()> {
        let lag = if lag_ms > 0 { format!("-{lag_ms}") } else { String::new() };
        // The boot ID is last, so a truncated file does not match.
        fs::write(&self.path, format!("{boot_unix_ms}{lag}@{start_ms} {}", fs::read_to_string(BOOT_ID_PATH)?))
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
        assert_eq!(file.read_time(), None);
        for expected_lag_ms in [0, 700] {
            file.write_boot_time(5000, expected_lag_ms, 300).unwrap();
            let earliest_ms = 5000 + read_time_since_boot_ms();
            let SavedTime { unix_ms, lag_ms, tracked_ms } = file.read_time().unwrap();
            assert!((earliest_ms..=5000 + read_time_since_boot_ms()).contains(&unix_ms));
            assert_eq!((lag_ms, unix_ms - tracked_ms), (expected_lag_ms, 5300));
        }
        fs::write(&file.path, format!("5000 {}", fs::read_to_string(BOOT_ID_PATH).unwrap())).unwrap();
        assert_eq!(file.read_time().unwrap().tracked_ms, 0);
        fs::write(&file.path, "5000 another-boot\n").unwrap();
        assert_eq!(file.read_time(), None);
    }
}
