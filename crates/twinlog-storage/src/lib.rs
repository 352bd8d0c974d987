//! The storage of one node: the shared WAL, per-group segments and the key index.
//!
//! [`Storage`] is the in-memory front, which one thread owns. All file I/O happens in the [`Job`]s
//! that it hands out. `docs/internals/storage.md` describes the design and the disk format.

mod codec;
mod collector;
mod config;
mod disk;
mod error;
mod file_system;
#[cfg(test)]
mod golden;
mod memory;
mod migration;
mod offline;
mod orphans;
mod recovery;
mod storage;
mod tails;
mod types;
mod wal;

pub use codec::{DecodeError, compute_checksum};
pub use config::StorageConfig;
pub use disk::node_file::NodeFile;
pub use disk::tail_chain::decode_tail_link_bytes;
pub use error::{OpenError, StorageError};
pub use file_system::{
    DiskFaults, DiskImage, FaultyFileSystem, File, FileSystem, OpenMode, PAGE_BYTES, RealFileSystem, SharedFileSystem,
    SimulatedFileSystem, find_redundant_position, is_mirrored_page,
};
pub use memory::{CommitPrefetchStep, GroupLog};
pub use migration::{migrate_directory, read_offline_node_file};
pub use offline::OfflineReader;
pub use orphans::OLD_DISK_FILE_NAME;
pub use orphans::entry_search::LostEntries;
pub use recovery::fuzzing::replay_wal_bytes;
pub use storage::{
    BACKGROUND_THREAD_COUNT, Job, JobClass, JobResult, LOOKUP_THREAD_COUNT, LayoutTotals, Recovery, Storage,
};
pub use twinlog_core::{ClusterVersion, StoredVersion};
pub use twinlog_state_machine::{LatestRecord, Record, RecordPage};
pub use types::*;
