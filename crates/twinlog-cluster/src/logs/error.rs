//! The errors of the procedures for logs.

use std::time::Duration;

/// Why a log was not created, changed or deleted.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("log {name} already exists, with {group_count} groups")]
    AlreadyExists { name: String, group_count: u32 },
    #[error("{subject} would be {value}, which exceeds the limit of {limit}")]
    LimitExceeded { subject: &'static str, value: usize, limit: usize },
    #[error("no node of rack {rack:?} can take a replica: each is unreachable, failed, draining or full")]
    NoUsableNode { rack: String },
    #[error("the log was not created, because {cause} during its creation; run the command again")]
    CreationInterrupted { cause: &'static str },
    #[error(
        "the log was not created: {unready_count} of its groups are not paired after {timeout:?}; see `twinlog cluster \
         status`, then run the command again"
    )]
    StartTimeout { unready_count: usize, timeout: Duration },
    #[error("the log default cannot be deleted")]
    DefaultLogDeletion,
    #[error(
        "nothing was deleted: log {name} has {record_count} records that are not archived; run `twinlog archive run \
         --log {name} --to URL --once`, or add --force to lose them"
    )]
    NotArchived { name: String, record_count: u64 },
    #[error(
        "nothing was deleted: {group_count} groups of log {name} have no leader, and may have records that are not \
         archived; start their nodes, or add --force to lose them"
    )]
    ArchiveStateUnknown { name: String, group_count: usize },
    #[error(
        "the certificate name {certificate_name:?} is invalid: use 1 to {max_bytes} bytes without control characters, \
         and without a space at either end"
    )]
    InvalidCertificateName { certificate_name: String, max_bytes: usize },
    #[error("log {name} has no grant for {certificate_name:?}; `twinlog log describe {name}` prints its grants")]
    NoGrant { name: String, certificate_name: String },
}
