//! What a replica receives with every input, and what it asks its caller to do.

use std::time::Duration;

use crate::{
    Entries, HardState, LogIndex, Message, MonotonicTime, ProcessId, RegisterCallTag, RegisterRequest, ReplicaId,
    StaleInput, TailRequest, WriteId,
};

/// The environment of one call on a [`Replica`](crate::Replica).
#[derive(Debug)]
pub struct Context<'a> {
    pub now: MonotonicTime,
    /// The measured duration of a register call, queueing included. It scales the back-off (R6).
    pub witness_round_trip: Duration,
    /// A uniformly random number for jitter. It should differ between groups.
    pub random: u64,
    /// The holder of a solo epoch that starts in this call.
    pub holder: Option<ProcessId>,
    /// The replica appends to this. The caller must perform the outputs in order, and before it reads the
    /// replica's log from storage.
    pub outputs: &'a mut Vec<Output>,
}

impl Context<'_> {
    pub(crate) fn report_stale_message(&mut self) {
        self.outputs.push(Output::InputWasStale(StaleInput::Message));
    }
}

/// A request or a notification from a replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// Performs `write` after all earlier writes. A crash must keep a prefix of the writes.
    /// Report completion with [`Replica::handle_writes_durable`](crate::Replica::handle_writes_durable).
    Write { write_id: WriteId, write: DiskWrite },
    /// Sends `message` now, or drops it if no link to a process with exactly this replica ID is up.
    Send { recipient: ReplicaId, message: Message },
    /// Sends `request` like [`Self::Send`], to the holder on that node and disk.
    SendToHolder { holder: ReplicaId, request: Box<TailRequest> },
    /// Makes a register call, which must get exactly one reply (`Unknown` after a timeout). A replica has at most
    /// one call in flight, and backs off by itself after a failure. No client waits for a background call.
    CallRegister { tag: RegisterCallTag, request: RegisterRequest, is_background: bool },
    /// The background call in flight now delays a fence or an election, so it should get their priority.
    ExpediteRegisterCall,
    /// Call [`Replica::handle_deadline`](crate::Replica::handle_deadline) at this time or later.
    /// Calls for superseded deadlines are harmless.
    SetDeadline(MonotonicTime),
    /// One of these indexes has changed. `commit_index` never decreases, and is durable locally.
    Committed { commit_index: LogIndex, replicated_index: LogIndex, two_copy_index: LogIndex },
    /// The replica leads from here on. The write of its first entry follows.
    BecameLeader,
    /// The replica no longer leads. The outcome of its uncommitted entries is unknown, and its read rounds are void.
    SteppedDown,
    /// A leader has discarded its progress of `follower`, or has moved its `next_index` without an `Append`.
    /// What the caller was reading or transferring for that follower is obsolete.
    ProgressReset { follower: ReplicaId },
    /// Read rounds that were pending may now be confirmed.
    ReadsConfirmed,
    /// [`Replica::get_status`](crate::Replica::get_status) has changed, or a follower has been synchronized.
    StatusChanged,
    /// The input was out of date, and had no effect beyond its term and a reply that says so.
    InputWasStale(StaleInput),
}

/// A change of the replica's durable state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum DiskWrite {
    /// Appends at least one entry directly after the last one.
    AppendEntries(Entries),
    /// Removes the entries after `last_kept_index`. None of them is committed.
    Truncate {
        last_kept_index: LogIndex,
    },
    SaveHardState(Box<HardState>),
    /// Atomically replaces the log and the applied state by the staged snapshot (R14).
    /// Only `SaveHardState` writes follow until this one is durable.
    InstallSnapshot,
}
