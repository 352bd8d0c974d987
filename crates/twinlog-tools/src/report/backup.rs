//! The figures of a backup that has run beside the load.

use std::fmt;

use serde::Serialize;

/// What `twinlog backup run` has reported after the warm-up.
#[derive(Clone, Debug, Serialize)]
pub struct BackupReport {
    pub max_lag_s: f64,
    /// About one sample per second.
    pub lags_s: Vec<f64>,
    /// Since the start of the backup.
    pub file_count: u64,
    pub byte_count: u64,
}

impl fmt::Display for BackupReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { max_lag_s, file_count, byte_count, .. } = self;
        write!(formatter, "at most {max_lag_s:.1} s behind, {file_count} files, {:.1} MB", *byte_count as f64 / 1e6)
    }
}
