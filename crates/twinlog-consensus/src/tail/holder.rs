//! The tails that one node holds for the solo leaders of other nodes (T1, T3, T7 to T9).

mod adoption;
mod release;
mod retention;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};

use self::release::{EndedSession, Readers};
pub use self::retention::TailSpace;
use super::message::{
    ClosedTail, TailAcknowledgement, TailAppend, TailReply, TailReplyBody, TailRequest, TailRequestBody,
    extend_checksum,
};
use super::record_gate::{RecordGate, RecordPurpose};
use super::stored::{StoredTail, TailId, TailKey, TailState, TailWrite};
use crate::{
    BootId, DiskCheckResult, Entries, Entry, GroupId, LogIndex, LogPosition, ProcessId, Verification, WriteId,
};

/// The environment of one call on a [`Holder`].
pub struct HolderContext<'a> {
    /// False if the disk is full. An append with entries then closes its tail.
    pub has_space: bool,
    /// Returns how much of their budget the tails take.
    pub get_tail_space: &'a dyn Fn() -> TailSpace,
    /// Returns whether the node hears this leader process. Only that replica can then close its tails, and only then
    /// can they be trimmed.
    pub is_leader_healthy: &'a dyn Fn(ProcessId) -> bool,
    /// The holder appends to this. The caller must perform the outputs in order.
    pub outputs: &'a mut Vec<HolderOutput>,
}

/// A request from a holder.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum HolderOutput {
    /// Performs `write` after all earlier writes. A crash must keep a prefix of the writes.
    /// Report completion with [`Holder::handle_writes_durable`].
    Write { write_id: WriteId, write: TailWrite },
    /// Sends `reply` now, or drops it if no link to `recipient` is up.
    Send { recipient: ProcessId, group_id: GroupId, reply: TailReply },
    /// Reads the first entries after `previous`, durable or not. Report them with [`Holder::handle_entries_read`], or
    /// drop the read, because its request is repeated.
    ReadEntries(TailRead),
    /// Makes a call on the node's record. The stamp of a write must follow all earlier writes of the holder. Report
    /// its success with [`Holder::handle_record_confirmed`].
    CallRecord { key: TailKey, purpose: RecordPurpose },
}

/// A request for a part of a closed tail, which waits for its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TailRead {
    pub recipient: ProcessId,
    pub key: TailKey,
    pub previous: LogPosition,
    request: CloseRequest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct CloseRequest {
    after_index: LogIndex,
    is_tail_failover: bool,
}

/// The write of the node's record that follows a close, and precedes any reply to the survivor's peer (T9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum TailFailoverRecord {
    NotRequested,
    /// Has the last request, which the confirmation answers.
    Pending(ProcessId, CloseRequest),
    Confirmed,
}

/// One tail of a holder, including the writes that are not durable yet.
#[derive(Clone, Copy, Debug)]
pub struct TailInfo<'a> {
    pub key: TailKey,
    pub stored: &'a StoredTail,
    /// The process that may append. `None` if the tail is closed.
    pub leader: Option<ProcessId>,
    /// The scrub of this process has had an I/O error for the entries.
    pub is_unreadable: bool,
}

/// All tails of one node, as a state machine without I/O. It keeps positions, and no entries.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Holder {
    boot_id: BootId,
    /// The result of this process's disk checks, which is the verification of a missing tail.
    disk_verification: Verification,
    tails: BTreeMap<TailKey, Tail>,
    /// The highest tail of each group that this process has closed. No append creates a tail up to that one.
    closed_tail_ids: BTreeMap<GroupId, TailId>,
    /// The highest tail of each group that was closed before its first append, and who has asked for it.
    missing_tail_readers: BTreeMap<GroupId, (TailId, Readers)>,
    writes: PendingWrites,
    /// The groups whose missing tails may have been destroyed by corruption.
    corrupt_group_ids: BTreeSet<GroupId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Tail {
    stored: StoredTail,
    /// `None` if the tail is closed. It is not durable, so a restart closes every tail.
    session: Option<Session>,
    /// Set if this process has closed the tail.
    ended_session: Option<Box<EndedSession>>,
    tail_failover_record: TailFailoverRecord,
    /// This process has received the first entry of the tail's epoch, which is a bypass epoch.
    is_bypass: bool,
    /// The leader whose prefill has created the tail, which no register names.
    prefill_sender: Option<ProcessId>,
    /// This process has had an I/O error for the entries, so no later tail adopts them.
    is_unreadable: bool,
    /// The same for corruption that storage corrects.
    is_degraded: bool,
}

/// The state of a tail that accepts appends.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Session {
    leader: ProcessId,
    /// The running checksum up to the last entry.
    checksum: u64,
    acknowledgement: TailAcknowledgement,
    gate: Option<Box<RecordGate>>,
}

impl Session {
    /// Returns as much of the durable state as the leader may be told.
    fn limit_acknowledgement(&mut self, has_commands: bool) -> TailAcknowledgement {
        let durable = self.acknowledgement;
        self.gate.as_mut().map_or(durable, |gate| gate.limit_acknowledgement(durable, has_commands))
    }

    fn send_acknowledgement(&mut self, context: &mut HolderContext, key: TailKey, has_commands: bool) {
        let acknowledgement = self.limit_acknowledgement(has_commands);
        context.send_reply(self.leader, key, TailReplyBody::Acknowledge(acknowledgement));
        let Some(gate) = &mut self.gate else { return };
        while let Some(purpose) = gate.start_call(self.acknowledgement.read_round, has_commands) {
            context.outputs.push(HolderOutput::CallRecord { key, purpose });
        }
    }
}

/// A reply that waits for a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum PendingReply {
    Append(TailAcknowledgement),
    Release { recipient: ProcessId, last_index: LogIndex, checksum: u64 },
}

/// The writes after `durable_write_id`, each with the acknowledgement that waits for it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct PendingWrites {
    durable_write_id: WriteId,
    acknowledgements: VecDeque<Option<(TailKey, PendingReply)>>,
}

/// Leaves out the write ID, so that the model check merges states that behave alike.
impl Hash for PendingWrites {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.acknowledgements.hash(state);
    }
}

impl PendingWrites {
    fn start_write(
        &mut self,
        context: &mut HolderContext,
        write: TailWrite,
        acknowledgement: Option<(TailKey, PendingReply)>,
    ) {
        self.acknowledgements.push_back(acknowledgement);
        let write_id = WriteId(self.durable_write_id.0 + self.acknowledgements.len() as u64);
        context.outputs.push(HolderOutput::Write { write_id, write });
    }
}

impl HolderContext<'_> {
    fn send_reply(&mut self, recipient: ProcessId, key: TailKey, body: TailReplyBody) {
        let reply = TailReply { tail_id: key.tail_id, body };
        self.outputs.push(HolderOutput::Send { recipient, group_id: key.group_id, reply });
    }

    fn send_closed_tail(&mut self, read: TailRead, stored: &StoredTail, entries: Entries) {
        let TailRead { recipient, key, previous, request: CloseRequest { after_index, is_tail_failover } } = read;
        let (state, commit, last) = (stored.state, stored.commit, stored.get_last_position());
        let closed = ClosedTail { after_index, is_tail_failover, state, commit, last, previous, entries };
        self.send_reply(recipient, key, TailReplyBody::Closed(Box::new(closed)));
    }
}

impl Holder {
    /// Restores the holder of process `boot_id` from the durable `tails`, which are closed from here on.
    ///
    /// `disk_verification` is that of `RecoveredState`. It is `RolledBack` if corruption may have destroyed a write of any
    /// tail. The restart marker must not vouch for the disk until the writes that this outputs are durable.
    pub fn recover(
        context: &mut HolderContext,
        boot_id: BootId,
        tails: impl IntoIterator<Item = (TailKey, StoredTail)>,
        disk_verification: Verification,
    ) -> Self {
        let tails = tails.into_iter().map(|(key, stored)| (key, Tail::new_closed_reply(stored))).collect();
        let mut holder = Self {
            boot_id,
            disk_verification,
            corrupt_group_ids: BTreeSet::new(),
            tails,
            closed_tail_ids: BTreeMap::new(),
            missing_tail_readers: BTreeMap::new(),
            writes: PendingWrites::default(),
        };
        holder.save_disk_verification(context);
        holder
    }

    /// Makes a running holder act as if it had restarted on a disk with this `verdict` (R17).
    ///
    /// An old copy that has displaced the disk can have started tails, so the missing ones are old. It cannot have
    /// continued those of this disk, which become unverified.
    pub fn invalidate_disk(&mut self, context: &mut HolderContext, verdict: DiskCheckResult) {
        let verification = match verdict {
            DiskCheckResult::Displaced => Verification::Unverified,
            DiskCheckResult::RolledBack => Verification::RolledBack,
        };
        for key in self.tails.keys().copied().collect::<Vec<_>>() {
            self.end_session(context, key);
            self.lower_verification(context, key, verification);
        }
        self.disk_verification = Verification::RolledBack;
    }

    /// Reports that corruption may have destroyed a write or an entry of any tail of `group_id`, which makes them old.
    pub fn invalidate_group(&mut self, context: &mut HolderContext, group_id: GroupId) {
        self.corrupt_group_ids.insert(group_id);
        let keys = self.tails.range(TailKey { group_id, tail_id: TailId::default() }..).map(|(key, _)| *key);
        for key in keys.take_while(|key| key.group_id == group_id).collect::<Vec<_>>() {
            self.invalidate_tail(context, key);
        }
    }

    /// Reports that entries of the tail of `key` are corrupt, which closes it and makes it old.
    pub fn invalidate_tail(&mut self, context: &mut HolderContext, key: TailKey) {
        self.end_session(context, key);
        self.lower_verification(context, key, Verification::RolledBack);
    }

    /// Reports an I/O error for entries of the tail of `key`. A running leader then starts and backfills another tail.
    pub fn handle_unreadable_tail(&mut self, context: &mut HolderContext, key: TailKey) {
        self.tails.entry(key).and_modify(|tail| tail.is_unreadable = true);
        self.close_tail(context, key);
    }

    /// Like [`Self::handle_unreadable_tail`], for entries that storage can still read, so the tail stays complete.
    pub fn handle_degraded_tail(&mut self, context: &mut HolderContext, key: TailKey) {
        self.tails.entry(key).and_modify(|tail| tail.is_degraded = true);
        self.close_tail(context, key);
    }

    /// Answers `read` with `entries`, which are empty after an I/O error. `None` means that the first is corrupt.
    pub fn handle_entries_read(&mut self, context: &mut HolderContext, read: TailRead, entries: Option<Entries>) {
        if entries.is_none() && self.get_tail(read.key).is_some_and(|tail| tail.stored.base <= read.previous) {
            self.invalidate_tail(context, read.key);
        }
        match (self.get_tail(read.key).filter(|tail| tail.stored.base <= read.previous), entries) {
            // The entries were trimmed or deleted during the read.
            (None, _) => self.handle_close_request(context, read.recipient, read.key, read.request),
            (Some(tail), Some(entries)) => context.send_closed_tail(read, tail.stored, entries),
            // The commit position still shows a restored survivor, and an intact one has it.
            (Some(TailInfo { stored: &StoredTail { commit, state, .. }, .. }), None) => {
                let read = TailRead { previous: commit, ..read };
                context.send_closed_tail(read, &StoredTail::new(commit, state), Entries::new());
            }
        }
    }

    /// Handles a message. `sender` is the process at the other end of the link.
    pub fn handle_request(
        &mut self,
        context: &mut HolderContext,
        sender: ProcessId,
        group_id: GroupId,
        request: TailRequest,
    ) {
        let key = TailKey { group_id, tail_id: request.tail_id };
        match request.body {
            TailRequestBody::Append(append) => self.handle_append(context, sender, key, append),
            TailRequestBody::Close { after_index, is_tail_failover } => {
                self.handle_close_request(context, sender, key, CloseRequest { after_index, is_tail_failover })
            }
            TailRequestBody::Release(release) => self.handle_release(context, sender, key, release),
            TailRequestBody::Prefill { previous, entries } => {
                self.handle_prefill(context, sender, key, previous, entries)
            }
            TailRequestBody::DeleteEarlierTails { includes_retained } => {
                self.delete_tails_before(context, key, includes_retained)
            }
            TailRequestBody::Delete { last } => {
                if self.get_tail(key).is_some_and(|tail| tail.stored.get_last_position() == last) {
                    self.delete_tail(context, key);
                }
            }
            TailRequestBody::Backfill { peer_index, previous, entries } => {
                self.handle_backfill(context, sender, key, peer_index, previous, entries)
            }
        }
    }

    /// Reports that every write up to and including `write_id` is durable, and covered by the restart marker.
    pub fn handle_writes_durable(&mut self, context: &mut HolderContext, write_id: WriteId) {
        while self.writes.durable_write_id < write_id
            && let Some(pending) = self.writes.acknowledgements.pop_front()
        {
            self.writes.durable_write_id.0 += 1;
            if let Some((key, PendingReply::Release { recipient, last_index, checksum })) = pending {
                context.send_reply(recipient, key, TailReplyBody::Released { last_index, checksum });
            } else if let Some((key, PendingReply::Append(durable))) = pending
                && let Some(Tail { stored, session: Some(session), .. }) = self.tails.get_mut(&key)
            {
                session.acknowledgement =
                    TailAcknowledgement { read_round: session.acknowledgement.read_round, ..durable };
                session.send_acknowledgement(context, key, stored.state.has_commands);
            }
        }
    }

    /// Reports the success of a [`HolderOutput::CallRecord`].
    pub fn handle_record_confirmed(&mut self, context: &mut HolderContext, key: TailKey, purpose: RecordPurpose) {
        let Some(Tail { stored, session, tail_failover_record, .. }) = self.tails.get_mut(&key) else { return };
        if matches!(purpose, RecordPurpose::TailFailover | RecordPurpose::BypassTailFailover) {
            if let TailFailoverRecord::Pending(sender, request) = *tail_failover_record {
                *tail_failover_record = TailFailoverRecord::Confirmed;
                self.handle_close_request(context, sender, key, request);
            }
        } else if let Some(session) = session.as_mut().filter(|session| session.gate.is_some()) {
            session.gate.take_if(|gate| gate.complete_call(purpose));
            session.send_acknowledgement(context, key, stored.state.has_commands);
        }
    }

    /// Makes the tail of `key` reject every further append, and tells its leader. This is safe at any time.
    pub fn close_tail(&mut self, context: &mut HolderContext, key: TailKey) {
        self.end_session(context, key);
        if let Some(Tail { stored, .. }) = self.tails.get(&key)
            && stored.state.verification == Verification::Verified
            && !stored.state.is_closed
        {
            self.update_tail(context, key, stored.base, TailState { is_closed: true, ..stored.state }, Entries::new());
        }
    }

    /// Closes each open tail for whose leader `is_selected` returns true.
    pub fn close_open_tails(&mut self, context: &mut HolderContext, is_selected: impl Fn(ProcessId) -> bool) {
        let tails = self.iterate_tails().filter(|tail| tail.leader.is_some_and(&is_selected));
        for key in tails.map(|tail| tail.key).collect::<Vec<_>>() {
            self.close_tail(context, key);
        }
    }

    fn end_session(&mut self, context: &mut HolderContext, key: TailKey) {
        let closed_tail_id = self.closed_tail_ids.entry(key.group_id).or_default();
        *closed_tail_id = key.tail_id.max(*closed_tail_id);
        if let Some(tail) = self.tails.get_mut(&key)
            && let Some(mut session) = tail.session.take()
        {
            let acknowledgement = session.limit_acknowledgement(tail.stored.state.has_commands);
            let acknowledgement = TailAcknowledgement { read_round: 0, ..acknowledgement };
            tail.ended_session = Some(Box::new(EndedSession::new(session.leader, session.checksum, acknowledgement)));
            self.reject_append(context, session.leader, key);
        }
    }

    /// Returns the tails in the order of their keys.
    pub fn iterate_tails(&self) -> impl ExactSizeIterator<Item = TailInfo<'_>> {
        self.tails.iter().map(|(key, tail)| tail.get_info(*key))
    }

    /// Returns the tail of `key`.
    pub fn get_tail(&self, key: TailKey) -> Option<TailInfo<'_>> {
        Some(self.tails.get(&key)?.get_info(key))
    }

    /// Returns whether some write has not been reported durable.
    pub fn has_pending_writes(&self) -> bool {
        !self.writes.acknowledgements.is_empty()
    }

    fn save_disk_verification(&mut self, context: &mut HolderContext) {
        for key in self.tails.keys().copied().collect::<Vec<_>>() {
            if self.disk_verification == Verification::Verified {
                self.close_tail(context, key);
            } else if self.disk_verification == Verification::RolledBack || !self.tails[&key].stored.state.is_closed {
                self.lower_verification(context, key, self.disk_verification);
            }
        }
    }

    fn lower_verification(&mut self, context: &mut HolderContext, key: TailKey, verification: Verification) {
        if let Some(Tail { stored, .. }) =
            self.tails.get(&key).filter(|tail| tail.stored.state.verification < verification)
        {
            self.update_tail(context, key, stored.base, TailState { verification, ..stored.state }, Entries::new());
        }
    }

    fn may_create_tail(&self, key: TailKey, holder_boot_id: BootId) -> bool {
        !self.tails.contains_key(&key)
            && holder_boot_id == self.boot_id
            && self.closed_tail_ids.get(&key.group_id) < Some(&key.tail_id)
    }

    fn handle_append(&mut self, context: &mut HolderContext, leader: ProcessId, key: TailKey, append: TailAppend) {
        let TailAppend {
            holder_boot_id,
            previous,
            previous_checksum,
            commit,
            peer_index,
            time_mark_index,
            read_round,
            is_released,
            mut entries,
        } = append;
        let is_new = self.may_create_tail(key, holder_boot_id) && previous == commit;
        // It counts as a command. Its peer takes over from any complete tail (B4), so no reply needs the record.
        let starts_bypass = entries.iter().any(|entry| entry.starts_bypass_epoch(key.tail_id.epoch));
        if is_new {
            let mut tail = Tail::open(leader, previous, previous_checksum, &entries, time_mark_index);
            tail.session.iter_mut().filter(|_| starts_bypass).for_each(|session| session.gate = None);
            self.tails.insert(key, tail);
        }
        let Some(Tail { stored, session: Some(session), is_bypass, .. }) = self.tails.get_mut(&key) else {
            return self.reject_append(context, leader, key);
        };
        let is_acceptable = session.leader == leader
            && (entries.is_empty() || context.can_extend_tail(stored))
            && commit.index <= previous.index
            && Entry::check_sequence(previous, &entries).is_ok();
        let stored_count = stored.get_last_position().index.0.checked_sub(previous.index.0);
        let Some(stored_count) = stored_count.filter(|_| is_acceptable) else { return self.close_tail(context, key) };

        // Any other append is a repetition, or comes from a leader that was reverted with its memory. The checksum in
        // the acknowledgement tells that leader.
        let continues_tail = entries
            .get(..stored_count as usize)
            .is_some_and(|repeated| repeated.iter().fold(previous_checksum, extend_checksum) == session.checksum);
        if !continues_tail {
            return session.send_acknowledgement(context, key, stored.state.has_commands);
        }
        entries.drain(..stored_count as usize);
        session.acknowledgement.read_round = read_round;
        *is_bypass |= starts_bypass;
        let has_commands = starts_bypass || stored.state.has_commands_with(&entries);
        let is_background = has_commands
            && !starts_bypass
            && !stored.state.has_commands
            && session.gate.is_some()
            && entries.iter().all(|entry| !entry.is_command() || entry.index <= time_mark_index);
        if let Some(gate) = session.gate.as_mut().filter(|_| is_background) {
            gate.record_background_command();
        }
        let state = TailState {
            is_released: stored.state.is_released || is_released,
            has_commands: has_commands && !is_background,
            ..stored.state
        };
        // The first commit of the epoch proves its fence. Any other waits for the next write.
        let is_first_commit = stored.commit.epoch < key.tail_id.epoch && commit.epoch == key.tail_id.epoch;
        stored.commit = stored.commit.max(commit);
        let starts_retention = context.can_start_retention(stored.state, stored.base, peer_index);
        if entries.is_empty() && state == stored.state && !is_first_commit && !starts_retention {
            return session.send_acknowledgement(context, key, stored.state.has_commands);
        }
        session.checksum = entries.iter().fold(session.checksum, extend_checksum);
        let (mut base, is_gated) = (stored.base, session.gate.is_some() && has_commands != stored.state.has_commands);
        // The peer flushes everything before a bypass epoch, so each such epoch trims the tail.
        if is_new && !starts_bypass {
            base = self.adopt_earlier_tail(context, key, state, &mut entries).unwrap_or(base);
        }
        let is_retained = state.is_retained || context.can_start_retention(state, base, peer_index);
        self.update_tail(context, key, base, TailState { is_retained, ..state }, entries);
        if is_first_commit || starts_retention {
            self.delete_covered_tails(context, key);
        }
        // This starts the write of the record, whose stamp then shares the flush of the command.
        if is_gated && let Some(Tail { session: Some(session), .. }) = self.tails.get_mut(&key) {
            session.send_acknowledgement(context, key, state.has_commands);
        }
    }

    /// A holder that cannot keep the entries only reports its base, which costs no commit.
    fn handle_backfill(
        &mut self,
        context: &mut HolderContext,
        leader: ProcessId,
        key: TailKey,
        peer_index: LogIndex,
        base: LogPosition,
        entries: Entries,
    ) {
        let Some(Tail { stored, session: Some(session), .. }) = self.tails.get_mut(&key) else { return };
        if session.leader != leader {
            return;
        }
        let ends_at_base = !entries.is_empty() && Entry::check_sequence(base, &entries) == Ok(stored.base);
        if context.has_backfill_space() && !stored.is_trimmed && ends_at_base {
            let mut state = stored.state;
            state.is_retained |= context.can_start_retention(state, base, peer_index);
            self.update_tail(context, key, base, state, entries);
            self.delete_covered_tails(context, key);
        } else {
            session.send_acknowledgement(context, key, stored.state.has_commands);
        }
    }

    /// Applies and writes an update whose `entries` are all new. An open tail acknowledges it once it is durable.
    fn update_tail(
        &mut self,
        context: &mut HolderContext,
        key: TailKey,
        base: LogPosition,
        state: TailState,
        entries: Entries,
    ) {
        let Some(Tail { stored, session, .. }) = self.tails.get_mut(&key) else { return };
        let commit = stored.commit;
        if !stored.apply_update(base, commit, state, &entries) {
            return self.close_tail(context, key);
        }
        let acknowledgement = session.as_ref().map(|session| {
            let acknowledgement = TailAcknowledgement {
                base_index: base.index,
                durable_index: stored.get_last_position().index,
                checksum: session.checksum,
                read_round: session.acknowledgement.read_round,
                is_released: state.is_released,
                is_retained: state.is_retained,
                is_delayed: false,
            };
            (key, PendingReply::Append(acknowledgement))
        });
        self.writes.start_write(context, TailWrite::Update { key, base, commit, state, entries }, acknowledgement);
    }

    /// The checksum comes first, or a leader that was reverted with its memory would go on with another holder.
    fn reject_append(&self, context: &mut HolderContext, leader: ProcessId, key: TailKey) {
        if let Some(session) = self.tails.get(&key).and_then(|tail| tail.ended_session.as_ref()) {
            context.send_reply(leader, key, TailReplyBody::Acknowledge(session.final_acknowledgement));
        }
        context.send_reply(leader, key, TailReplyBody::Rejected);
    }

    /// The reply waits for no flush: what a crash could remove from it was never acknowledged, and now never will be.
    fn handle_close_request(
        &mut self,
        context: &mut HolderContext,
        sender: ProcessId,
        key: TailKey,
        request: CloseRequest,
    ) {
        let leader = self.get_tail(key).and_then(|tail| tail.leader);
        if let Some(leader) = leader
            && leader.replica_id != sender.replica_id
            && (context.is_leader_healthy)(leader)
        {
            return context.send_reply(leader, key, TailReplyBody::CloseRequested);
        }
        self.close_tail_for_reader(context, key, sender);
        if request.is_tail_failover
            && let Some(Tail { stored, tail_failover_record, is_bypass, .. }) = self.tails.get_mut(&key)
            && stored.state.verification == Verification::Verified
            && *tail_failover_record != TailFailoverRecord::Confirmed
        {
            if std::mem::replace(tail_failover_record, TailFailoverRecord::Pending(sender, request))
                == TailFailoverRecord::NotRequested
            {
                let purpose = if *is_bypass { RecordPurpose::BypassTailFailover } else { RecordPurpose::TailFailover };
                context.outputs.push(HolderOutput::CallRecord { purpose, key });
            }
            return;
        }
        let missing_state = TailState::new(self.disk_verification.max(Verification::Unverified));
        let mut missing = StoredTail::new(LogPosition::default(), missing_state);
        if self.corrupt_group_ids.contains(&key.group_id) {
            missing.state.verification = Verification::RolledBack;
        }
        let stored = self.tails.get(&key).map_or(&missing, |tail| &tail.stored);
        let read =
            TailRead { recipient: sender, key, request, previous: stored.find_nearest_position(request.after_index) };
        if read.previous == stored.get_last_position() {
            context.send_closed_tail(read, stored, Entries::new());
        } else {
            context.outputs.push(HolderOutput::ReadEntries(read));
        }
    }
}

impl Tail {
    /// A tail whose `first_entries` have a command is never stored without one, so it needs no gate.
    fn open(
        leader: ProcessId,
        base: LogPosition,
        checksum: u64,
        first_entries: &[Entry],
        time_mark_index: LogIndex,
    ) -> Self {
        let acknowledgement = TailAcknowledgement {
            base_index: base.index,
            durable_index: base.index,
            checksum,
            read_round: 0,
            is_released: false,
            is_retained: false,
            is_delayed: false,
        };
        let mut state = TailState::new(Verification::Verified);
        if time_mark_index <= first_entries.last().map_or(base.index, |entry| entry.index) {
            state.time_mark_index = time_mark_index;
        }
        let gate = (!state.has_commands_with(first_entries)).then(|| Box::new(RecordGate::new(acknowledgement)));
        let stored = StoredTail::new(base, state);
        Self { session: Some(Session { leader, checksum, acknowledgement, gate }), ..Self::new_closed_reply(stored) }
    }

    fn new_closed_reply(stored: StoredTail) -> Self {
        Self {
            stored,
            session: None,
            ended_session: None,
            tail_failover_record: TailFailoverRecord::NotRequested,
            is_bypass: false,
            prefill_sender: None,
            is_unreadable: false,
            is_degraded: false,
        }
    }

    fn get_info(&self, key: TailKey) -> TailInfo<'_> {
        TailInfo {
            key,
            stored: &self.stored,
            leader: self.session.as_ref().map(|session| session.leader),
            is_unreadable: self.is_unreadable,
        }
    }
}
