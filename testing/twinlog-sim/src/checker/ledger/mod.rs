//! Checks transfers, holds and snapshots (X1 to X29 of `docs/internals/transfers.md`).
//!
//! Every credit of the load has a header with a unique number, by which it is found at both ends of its channel.

mod channels;
mod rack_order;
mod replies;

use std::collections::BTreeSet;

use twinlog_consensus::Generation;
use twinlog_proto::format::ClusterVersion;

pub(super) use self::replies::Seal;

/// What has been checked of the histories, and which faults excuse a violation.
#[derive(Default)]
pub(super) struct LedgerChecks {
    /// For each group, the generation and the offset up to which its records have been checked.
    checked_ends: Vec<(Generation, u64)>,
    /// The groups in which a forced recovery has lost an entry that had two copies.
    groups_with_loss: BTreeSet<u32>,
    /// The source and the destination of each channel that was repaired although records were trimmed or lost.
    incomplete_channels: BTreeSet<(u32, u32)>,
    seals: Vec<Seal>,
    rack_order: rack_order::RackOrder,
    /// Set once corruption may have made a key unreadable.
    may_have_lost_keys: bool,
    /// Set if the cluster has started at format version 7, so that every credit names its payment.
    requires_debits: bool,
}

impl LedgerChecks {
    /// The cluster starts at `format_version`.
    pub fn new(format_version: ClusterVersion) -> Self {
        Self { requires_debits: format_version >= ClusterVersion::V7, ..Self::default() }
    }
}
