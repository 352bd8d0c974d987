//! Answers the probe of a sweep with the logical time up to which both racks have the group's records (X20).

use std::task::Poll;

use twinlog_consensus::{ReadRound, ReadStatus, ReplicaId};
use twinlog_state_machine::RecordPage;
use twinlog_storage::{Lookup, ReadId, ReadLimits, StorageError};

use crate::calls::EntryLocation;
use crate::channels::ExposedRecord;
use crate::context::ShardContext;
use crate::group::Group;

fn find_first_logical_time(page: &RecordPage) -> Option<u64> {
    Some(page.iterate_records().next()?.attributes.logical_time)
}

impl Group {
    /// Returns whether the loss of one rack would take both replicas, and leave another group. The pair then counts like a tail.
    pub(in crate::group) fn is_pair_in_one_rack(&self, context: &ShardContext) -> bool {
        let spans_racks = |peer: ReplicaId| context.metadata.spans_racks(&[context.get_node_id().0, peer.node_id.0]);
        context.channels.has_group_in_both_racks && self.replica.get_peer().is_some_and(|peer| !spans_racks(peer))
    }

    /// Returns a logical time before which both racks have the committed records, or `u64::MAX` if they have all. Returns `None`
    /// unless this replica leads, no repair is due, and the group is paired or its peer lacks the space to catch up.
    pub(super) fn find_safe_time(&self, context: &ShardContext) -> Option<u64> {
        let state = &self.leader_state.as_ref()?.state;
        let is_unchecked = self.find_recovery_mark(context).is_some_and(|mark| !mark.checked);
        if is_unchecked || self.is_pair_in_one_rack(context) || self.is_locked_for_restore() {
            return None;
        }
        if !self.is_solo() {
            let entry = EntryLocation { is_new: true, ..self.replica.get_commit_index().into() };
            return self.get_replication_state(context).has_two_copies(entry).then_some(u64::MAX);
        }
        let offset = self.find_exposed_offset(context)?;
        if offset >= context.get_log(self.id).get_state().get_next_offset() || !state.has_ledger() {
            return Some(u64::MAX);
        }
        match context.channels.exposed_records.get(&self.id).filter(|record| self.is_exposed_record(record, offset))? {
            ExposedRecord { logical_time: Lookup::Ready(logical_time), .. } => Some(*logical_time),
            _ => None,
        }
    }

    /// Returns the first offset on one copy if a follower runs, and lacks the space to catch up. Any other solo group needs
    /// no trim to pair, so a sweep waits for that.
    fn find_exposed_offset(&self, context: &ShardContext) -> Option<u64> {
        let lacks_space = |follower| {
            !context.peers.is_suspected(follower)
                && (self.streams.has_failed_transfer(follower) || context.peers.is_disk_full(follower))
        };
        let mut followers = self.replica.get_peer().into_iter().chain(self.replica.get_learner());
        (self.is_solo() && followers.any(lacks_space)).then(|| self.get_two_copy_offset(context))
    }

    fn is_exposed_record(&self, record: &ExposedRecord, offset: u64) -> bool {
        (record.term, record.offset) == (self.replica.get_epoch().term, offset)
    }

    /// Reads the logical time of the record at [`Self::find_exposed_offset`], if that has changed.
    pub fn update_exposed_record(&self, context: &mut ShardContext) {
        let has_ledger = self.leader_state.as_ref().is_some_and(|leader| leader.state.has_ledger());
        let exists = |offset: &u64| has_ledger && *offset < context.get_log(self.id).get_state().get_next_offset();
        let Some(offset) = self.find_exposed_offset(context).filter(exists) else {
            context.channels.exposed_records.remove(&self.id);
            return;
        };
        if !context.channels.exposed_records.get(&self.id).is_some_and(|record| self.is_exposed_record(record, offset))
        {
            // A trimmed record can have any time.
            let logical_time = self.read_logical_time(context, offset).unwrap_or(Lookup::Ready(0));
            let record = ExposedRecord { term: self.replica.get_epoch().term, offset, logical_time };
            context.channels.exposed_records.insert(self.id, record);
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
        let logical_time = result.ok().as_ref().and_then(find_first_logical_time);
        let is_awaited =
            |record: &&mut ExposedRecord| matches!(record.logical_time, Lookup::Pending(id) if id == read_id);
        match (context.channels.exposed_records.get_mut(&self.id).filter(is_awaited), logical_time) {
            (Some(record), Some(logical_time)) => record.logical_time = Lookup::Ready(logical_time),
            (Some(_), None) => drop(context.channels.exposed_records.remove(&self.id)),
            (None, _) => self.resume_cursor_search(context, read_id, logical_time),
        }
    }

    /// Starts the proof of leadership for the probe of a sweep, unless the group cannot pass it now.
    pub fn start_probe(&mut self, context: &mut ShardContext) -> Option<ReadRound> {
        self.find_safe_time(context)?;
        let round = self.replica.start_read().ok()?;
        self.mark_ready(context);
        Some(round)
    }

    /// Returns the safe time once the group passes the probe of `round`, or `None` once it fails.
    pub fn poll_probe(&self, context: &ShardContext, round: ReadRound) -> Poll<Option<u64>> {
        match (self.replica.get_read_status(round), self.find_safe_time(context)) {
            (ReadStatus::Pending, Some(_)) => Poll::Pending,
            (status, safe_time) => Poll::Ready(safe_time.filter(|_| status == ReadStatus::Confirmed)),
        }
    }
}
