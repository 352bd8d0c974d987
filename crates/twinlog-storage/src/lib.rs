//! The storage of one node: the shared WAL, per-group segments and the key index.

#![allow(dead_code)]

mod api;
mod codec;
mod command;
mod config;
mod error;
mod file_system;
mod group_state;
mod types;

pub use api::*;
pub use codec::{DecodeError, compute_checksum};
pub use command::{Command, CommandEncoder, ProducerId, ProducerIds, ProducerTag, RecordRef, Records};
pub use config::StorageConfig;
pub use error::{OpenError, StorageError};
pub use file_system::{
    DiskFaults, DiskImage, FaultyFileSystem, File, FileSystem, OpenMode, PAGE_BYTES, RealFileSystem, SharedFileSystem,
    SimulatedFileSystem,
};
pub use group_state::{GroupState, Producer, ProducerResult};
pub use types::*;
