//! What the witness driver borrows from the shard, and what it reports.

use std::time::Duration;

use twinlog_consensus::{DiskCheckResult, GroupId, LogPosition, RegisterCallTag};
use twinlog_storage::Storage;
use twinlog_witness_scheduler::ProbeSequence;

use crate::config::ShardConfig;
use crate::counters::Counters;
use crate::interface::{Now, Output};
use crate::replica_handle::ReplicaHandle;

/// The environment of one call on the driver.
pub(crate) struct WitnessIo<'a> {
    pub now: Now,
    pub config: &'a ShardConfig,
    pub storage: &'a mut Storage,
    pub counters: &'a mut Counters,
    pub outputs: &'a mut Vec<Output>,
}

/// The recipient of the reply to a register call.
pub(crate) enum RegisterCaller {
    Replica(ReplicaHandle, RegisterCallTag),
    /// The holder, which deletes the tails of this group that the register has outdated.
    Holder(GroupId),
}

/// What the register calls of a node wait for.
#[derive(Clone, Copy)]
pub(crate) enum RegisterPause {
    /// The answer to this probe, which shows that the node receives.
    Probe(ProbeSequence),
    /// The claim of its rack to take over in a cut, or the expiry of the other rack's.
    TakeoverClaim,
}

/// A result of the calls on the node's record.
pub(crate) enum WitnessEvent {
    /// The witness shows a forced recovery, so solo leaders must verify their fences (R12).
    IdentityChanged,
    /// Another copy of the disk has written the record.
    DiskInvalidated(DiskCheckResult),
    /// The node has become active or inactive.
    ActivityChanged,
    /// The record covers the entries up to `positions` (R9).
    EntriesRecorded { positions: Vec<(ReplicaHandle, LogPosition)>, wait_duration: Duration },
    /// The witness has answered a probe that follows the entries up to `positions` (T2).
    EntriesProbed { positions: Vec<(ReplicaHandle, LogPosition)>, wait_duration: Duration },
    /// A confirmation has arrived for which calls of this group have waited.
    GroupResumed(GroupId),
}
