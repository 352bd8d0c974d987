//! Answers the probe of a sweep with the logical time up to which both racks have the group's records (X20).

use std::task::Poll;

use twinlog_consensus::{Entry, LogIndex, ReadStatus};
use twinlog_state_machine::{Command, RecordPage, get_command_bytes};
use twinlog_storage::{Lookup, ReadId, ReadLimits, StorageError};

use crate::channels::{ExposedRecord, PendingProbe};
use crate::context::ShardContext;
use crate::group::Group;

fn find_first_logical_time(page: &RecordPage) -> Option<u64> {
    Some(page.iterate_records().next()?.attributes.logical_time)
}

const ENTRY_READ_BYTES: usize = 256 << 10;

/// Returns the logical time of the first record after `previous_index`, or 0 if `entries` do not show it. The group then
/// limits all cursors, and so takes the next step.
fn find_safe_bound(entries: &[Entry], previous_index: LogIndex) -> u64 {
    let consecutive = entries.iter().zip(previous_index.0 + 1..).take_while(|(entry, index)| entry.index.0 == *index);
    let mut times = consecutive.filter_map(|(entry, _)| match Command::parse(get_command_bytes(entry)?) {
        Ok(Command::Append { header, .. }) => Some(header.get_logical_time()),
        Ok(_) => None,
        Err(_) => Some(0),
    });
    times.next().unwrap_or(0)
}

impl Group {
    /// Returns a logical time before which both racks have the committed records, or `u64::MAX` if they have all. Returns `None`
    /// unless this replica leads, no repair is due, and the group is paired, is in a rebuild, or has a peer that is
    /// bypassed or lacks the space to catch up.
    pub(super) fn find_safe_time(&self, context: &ShardContext) -> Option<u64> {
        let state = &self.leader_state.as_ref()?.state;
        let is_unchecked = self.find_recovery_mark(context).is_some_and(|mark| !mark.checked);
        if is_unchecked || self.is_locked_for_restore() {
            return None;
        }
        // Under load a bypassed peer always lacks the last entries, so `poll_probe` waits for those that matter.
        let is_following = self.is_bypassed_peer_following(context);
        let index = if is_following { self.replica.get_two_copy_index() } else { self.replica.get_commit_index() };
        if self.get_log_safety(context).allows_partner_trims(index) {
            return Some(u64::MAX);
        }
        if self.is_pair_in_one_rack(context) {
            return None;
        }
        let offset = self.find_exposed_offset(context)?;
        if offset >= context.get_log(self.id).get_state().get_next_offset() || !state.has_ledger() {
            return Some(u64::MAX);
        }
        match self.find_exposed_record(context)? {
            ExposedRecord { logical_time: Lookup::Ready(logical_time), .. } => Some(*logical_time),
            _ => None,
        }
    }

    /// Returns the first offset on one copy if a follower runs, and lacks the space to catch up. Any other solo group needs
    /// no trim to pair, so a sweep waits for that.
    fn find_exposed_offset(&self, context: &ShardContext) -> Option<u64> {
        let lacks_space = |follower| {
            !context.peers.is_suspected(follower)
                && (self.streams.has_failed_state_sync(follower) || context.peers.is_disk_full(follower))
        };
        let mut followers = self.replica.get_peer().into_iter().chain(self.replica.get_learner());
        (self.is_solo() && followers.any(lacks_space)).then(|| self.get_two_copy_offset(context))
    }

    /// Returns the node's note of the first record on one copy, unless that is outdated.
    fn find_exposed_record<'a>(&self, context: &'a ShardContext) -> Option<&'a ExposedRecord> {
        let record = context.channels.get_repair_cursors().get_exposed_record(self.id)?;
        let current = (self.replica.get_epoch().term, self.replica.get_two_copy_index());
        ((record.term, record.previous_index) == current).then_some(record)
    }

    /// Reads the logical time of the first record on one copy, if that has changed. An offset would name only its segment.
    pub fn update_exposed_record(&self, context: &mut ShardContext) {
        let has_ledger = self.leader_state.as_ref().is_some_and(|leader| leader.state.has_ledger());
        let exists = |offset: &u64| has_ledger && *offset < context.get_log(self.id).get_state().get_next_offset();
        if self.find_exposed_offset(context).filter(exists).is_none() {
            context.channels.get_repair_cursors_mut().set_exposed_record(self.id, None);
        } else if self.find_exposed_record(context).is_none() {
            let previous_index = self.get_replication_state(context).two_copy_index;
            // An earlier record of the same segment may be the first that a replica cannot read.
            let is_intact = self.get_replication_state(context).first_corrupt_offset.is_none()
                && context.get_log(self.id).get_first_sendable_index() <= previous_index.get_next();
            let first_index = previous_index.get_next();
            let logical_time =
                match is_intact.then(|| context.storage.read_stored_entries(self.id, first_index, ENTRY_READ_BYTES)) {
                    Some(Ok(Lookup::Ready(entries))) => Lookup::Ready(find_safe_bound(&entries, previous_index)),
                    Some(Ok(Lookup::Pending(read_id))) => {
                        context.channels.add_lookup(read_id, self.id);
                        Lookup::Pending(read_id)
                    }
                    Some(Err(_)) => return,
                    // A compacted record can have any time.
                    None => Lookup::Ready(0),
                };
            let record = ExposedRecord { term: self.replica.get_epoch().term, previous_index, logical_time };
            context.channels.get_repair_cursors_mut().set_exposed_record(self.id, Some(record));
        }
    }

    pub fn handle_exposed_entries(
        &self,
        context: &mut ShardContext,
        read_id: ReadId,
        result: Result<Vec<Entry>, StorageError>,
    ) {
        let cursors = context.channels.get_repair_cursors_mut();
        if let Some(&ExposedRecord { term, previous_index, logical_time: Lookup::Pending(awaited_id) }) =
            cursors.get_exposed_record(self.id)
            && awaited_id == read_id
        {
            let logical_time = result.ok().map(|entries| Lookup::Ready(find_safe_bound(&entries, previous_index)));
            let record = logical_time.map(|logical_time| ExposedRecord { term, previous_index, logical_time });
            cursors.set_exposed_record(self.id, record);
        }
    }

    /// Returns `None` if the record at `offset` is unreadable. [`Self::handle_logical_time_read`] gets a pending result.
    pub(super) fn read_logical_time(&self, context: &mut ShardContext, offset: u64) -> Option<Lookup<u64>> {
        match context.storage.read_records(self.id, offset, ReadLimits { max_records: 1, max_bytes: 1 }).ok()? {
            Lookup::Ready(page) => find_first_logical_time(&page).map(Lookup::Ready),
            Lookup::Pending(read_id) => {
                context.channels.add_lookup(read_id, self.id);
                Some(Lookup::Pending(read_id))
            }
        }
    }

    pub fn handle_logical_time_read(
        &mut self,
        context: &mut ShardContext,
        read_id: ReadId,
        result: Result<RecordPage, StorageError>,
    ) {
        self.resume_cursor_search(context, read_id, result.ok().as_ref().and_then(find_first_logical_time));
    }

    /// Starts the proof of leadership for the probe of a sweep, unless the group cannot pass it now.
    pub fn start_probe(&mut self, context: &mut ShardContext) -> Option<PendingProbe> {
        self.find_safe_time(context)?;
        let round = self.replica.start_read().ok()?;
        self.mark_ready(context);
        Some(PendingProbe { round, commit_index: self.replica.get_commit_index() })
    }

    /// Returns the safe time once the group passes `probe`, or `None` once it fails.
    pub fn poll_probe(&self, context: &ShardContext, probe: PendingProbe) -> Poll<Option<u64>> {
        let awaits_peer = self.is_bypassed_peer_following(context)
            && (self.replica.get_two_copy_index() < probe.commit_index || !self.replica.is_read_echoed(probe.round));
        match (self.replica.get_read_status(probe.round), self.find_safe_time(context)) {
            (ReadStatus::Pending, Some(_)) => Poll::Pending,
            (ReadStatus::Confirmed, Some(_)) if awaits_peer => Poll::Pending,
            (status, safe_time) => Poll::Ready(safe_time.filter(|_| status == ReadStatus::Confirmed)),
        }
    }
}
