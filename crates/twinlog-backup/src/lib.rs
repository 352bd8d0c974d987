//! The backup of a cluster: Parquet files in an object store, from which a new cluster can be filled.
//!
//! The groups are divided into *partitions*. Each has a *chain* of log files, with every entry of its groups, and one
//! of base files, with occasional copies of their compacted logs. `docs/internals/backup.md` has the rules and the format.

mod archive;
mod catalog;
mod chain;
mod checksum;
mod copier;
mod data_file;
mod documents;
mod file_presence;
mod idle_times;
mod item;
mod key_count;
mod key_expiry;
mod manifest;
mod manifest_extension;
mod part;
mod plan;
mod prune;
mod restore;
mod settings;
mod store;
mod verification;

pub use archive::{
    ArchiveReader, ArchivedLog, CompactionOptions, CompactionSummary, LogStart, RecordId, TimeRange,
    TrimmedArchiveError,
};
pub use catalog::{
    Backup, CURSOR_PREFIX, Catalog, CreationOptions, Descriptor, format_logical_time, format_time_ranges,
};
pub use copier::{Cluster, Copier, CopierOptions, CopierStatus};
pub use data_file::decode_data_file_bytes;
pub use item::{GroupItems, Item, Payload};
pub use manifest::{Base, ChainKind, FileId};
pub use part::{Part, format_parts};
pub use plan::{GroupPlan, PartitionPlan, RestorePlan};
pub use prune::PruneSummary;
pub use restore::{
    PartSummary, RestoreOptions, RestoreOutcome, RestoreProgress, RestoreStage, RestoreStatus, RestoreSummary,
    add_items, is_backup_cursor,
};
pub use store::{BackupStore, StoreOptions};
pub use verification::{ProgressCallback, VerificationSummary};
