//! The record of a node's disk in the witness store (R17), and the calls that a node makes on it.
//!
//! The record shows a disk that is older than it looks, a second process that runs as the node, and a store that
//! has gone back in time. [`RollbackGuard`] is the rule.

mod format;
mod guard;

use std::time::Duration;

pub use self::guard::{RollbackGuard, WriteRequestId};
use crate::{BootId, MonotonicTime, ProcessId, RegisterVersion, ReplicaId, StoreId};

/// Identifies one write of a record. The counter orders the writes, and the nonce tells those of two copies apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RecordStamp {
    pub counter: u64,
    pub nonce: u64,
}

/// The value in the store. It never holds a log index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct NodeRecord {
    pub stamp: RecordStamp,
    /// The counter of the value that this one replaced, or 0. In a *rollback mark* it is the counter that the store has
    /// lost, and so above that of `stamp`.
    pub previous_counter: u64,
    pub boot_id: BootId,
    /// The writer's wall clock. It only shortens the wait after a reboot.
    pub unix_ms: u64,
    /// Set if the writer was stopping gracefully.
    pub is_stopped: bool,
    /// The last values that outdated copies of the disk have overwritten, newest last.
    pub displaced_stamps: Vec<RecordStamp>,
}

/// What the node keeps in its WAL.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RecordState {
    /// The store to which the stamps refer.
    pub store_id: StoreId,
    /// The newest write of this disk that the store has returned or accepted. Its counter is 0 if there is none.
    pub confirmed_stamp: RecordStamp,
    /// The later writes that may have been sent, also by earlier processes. Any of them can still land.
    pub proposed_stamps: Vec<RecordStamp>,
}

/// The latest terms of the store itself in which a node has reached each step. A restart of the store starts a term, and 0 is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attestation {
    /// The node was allowed to call registers.
    pub admitted_term: u64,
    /// The store still had the last record that the node had confirmed.
    pub attested_term: u64,
}

/// Names a record. A rebuilt store and an emptied disk each start a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordKey {
    pub store_id: StoreId,
    pub replica_id: ReplicaId,
}

/// Numbers the calls on the record for which reads wait. Many reads share one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordRound(u64);

/// What the node knew when it sent a request. The caller returns it unchanged with the reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CounterCallId {
    pub key: RecordKey,
    /// The newest stamp that the store had shown.
    newest_stamp: RecordStamp,
    round: RecordRound,
    sent_at: MonotonicTime,
    is_probe: bool,
    may_use_relay: bool,
    is_deferrable: bool,
}

impl CounterCallId {
    /// Returns whether the call is a read that overlaps others.
    pub fn is_probe(&self) -> bool {
        self.is_probe
    }

    /// Returns whether the call is a probe that may pass through a relay.
    pub fn may_use_relay(&self) -> bool {
        self.may_use_relay
    }
}

/// A call on a record. Each is answered with a [`RecordReading`], or fails.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RecordRequest {
    Read,
    /// Writes `record` if the stored value has `expected_version`, or is absent if that is `None`.
    Write {
        expected_version: Option<RegisterVersion>,
        record: NodeRecord,
    },
    /// A [`Self::Write`] for which nothing waits.
    DeferrableWrite {
        expected_version: Option<RegisterVersion>,
        record: NodeRecord,
    },
    /// Deletes the store's identity, so that no node acts on its registers any more.
    RevokeStore,
}

impl RecordRequest {
    /// The most by which a store delays a [`Self::DeferrableWrite`].
    pub const MAX_DEFERRAL: Duration = Duration::from_millis(20);

    pub fn find_written_record(&self) -> Option<&NodeRecord> {
        match self {
            Self::Write { record, .. } | Self::DeferrableWrite { record, .. } => Some(record),
            Self::Read | Self::RevokeStore => None,
        }
    }
}

/// A stored record, with the version that a write must name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VersionedRecord {
    pub record: NodeRecord,
    pub version: RegisterVersion,
}

/// What the store held after a [`RecordRequest`], or during a batch of register calls.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecordReading {
    pub stored: Option<VersionedRecord>,
    /// `None` if the store is empty, is another store, or was revoked. Each forced recovery changes it (R12).
    pub identity_version: Option<RegisterVersion>,
    /// The time from the arrival of the call at a relay or a process of the store until its reply, or zero if that is unknown.
    pub service_time: Duration,
    pub is_relayed: bool,
}

/// How the node must treat the register replies that came with a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RegisterTrust {
    Trusted,
    /// As calls with an unknown outcome.
    Unknown,
    /// As missing registers (R13).
    StoreLost,
}

/// What a record that this disk did not write says about the disk, in increasing order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum DiskCheckResult {
    /// The disk was current until an outdated copy of it took over.
    Displaced,
    /// A newer copy of the disk has run.
    RolledBack,
}

/// Why the node treats the store as lost (R13).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum StoreLoss {
    #[error(
        "the witness store has gone back in time: it has lost counter {expected_counter} of this node's record, and \
         now has {stored_counter}; run `twinlog cluster rebuild-store`"
    )]
    RolledBack { stored_counter: u64, expected_counter: u64 },
    #[error(
        "the witness store lacks identity {:016x}: it is empty or the wrong store, or a node has found that it went \
         back in time; check the witness settings, then run `twinlog cluster rebuild-store`",
        store_id.0
    )]
    IdentityMissing { store_id: StoreId },
}

/// Why the process neither dials its peers nor calls a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum InactiveReason {
    #[error("the node has no restart marker, and checks in the witness store that its disk is current")]
    Checking,
    #[error(
        "another copy of this node's disk has run (its record has counter {stored_counter}, expected \
         {expected_counter}); this process takes over unless that copy still runs"
    )]
    Superseded { stored_counter: u64, expected_counter: u64 },
    #[error(
        "a second process runs as this node, and this one has yielded; stop this one, or stop the other and restart this one"
    )]
    Duplicate,
}

/// The settings of a [`RollbackGuard`]. No safety rule depends on a period, but the periods bound what goes undetected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordConfig {
    pub process_id: ProcessId,
    pub store_id: StoreId,
    /// The time between two writes.
    pub period: Duration,
    /// The minimum time between two calls for which solo leaders wait.
    pub call_spacing: Duration,
    /// The same for probes, which write nothing.
    pub probe_spacing: Duration,
    /// For how long after a confirmed write entries commit without another one.
    pub contact_grace: Duration,
    pub limits: RecordCallLimits,
}

/// How far the calls on the record may overlap or wait. The default suits any store and format version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordCallLimits {
    /// The most that a queue in the store raises the spacing of probes to.
    pub max_probe_spacing: Duration,
    /// The most probes in flight to a slow store. At least 1.
    pub max_slow_probes: u32,
    pub may_defer_writes: bool,
    pub has_relays: bool,
    /// The least timeout of a write that a failover needs, which shares the store's queue with the fences of all nodes.
    pub min_urgent_timeout: Duration,
}

impl Default for RecordCallLimits {
    fn default() -> Self {
        Self {
            max_probe_spacing: Duration::ZERO,
            max_slow_probes: 1,
            may_defer_writes: false,
            has_relays: false,
            min_urgent_timeout: Duration::ZERO,
        }
    }
}

/// The clocks and the entropy for one call of a [`RollbackGuard`], and its outputs.
pub struct RecordContext<'a> {
    pub now: MonotonicTime,
    pub unix_ms: u64,
    /// Must differ between two machines that were cloned with their memory.
    pub nonce: u64,
    pub outputs: &'a mut Vec<RecordOutput>,
}

/// What the caller must do, in this order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RecordOutput {
    /// Append the state to the WAL, and call [`RollbackGuard::handle_saves_durable`] once every save is durable.
    Save(RecordState),
    Call {
        call_id: CounterCallId,
        request: RecordRequest,
    },
    /// Log that a reading had `stored_counter` instead of `expected_counter`. Its register replies do not count.
    ReportOutdatedReading {
        stored_counter: u64,
        expected_counter: u64,
    },
    /// Pass the verdict to [`crate::Replica::invalidate_disk`] of every replica. Their writes precede later saves.
    InvalidateDisk(DiskCheckResult),
}
