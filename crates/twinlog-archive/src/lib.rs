//! The archive of one log: Parquet files in an object store, from which a new cluster can be filled.
//!
//! The groups are divided into *partitions*, each with consecutively numbered files. A file holds its records and the
//! manifests of their groups, and is created only if its number is unused. So one request publishes both or neither,
//! and no two files have the same records. `docs/backup.md` has the layout.

mod archiver;
mod catalog;
mod directory;
mod manifest;
mod record_file;
mod restore;
mod store;
mod verification;

pub use archiver::{ArchiverOptions, ArchiverTotals, Share, run_archiver};
pub use catalog::Archive;
pub use restore::{RestoreOptions, RestoreTotals, restore_archive};
pub use store::{ArchiveStore, StoreOptions};
pub use verification::{ArchiveSummary, verify_archive};

/// Receives the progress of a long operation: its phase, the finished files, and all files.
pub type ProgressCallback<'a> = &'a (dyn Fn(&'static str, u64, u64) + Sync);
