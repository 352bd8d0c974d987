//! Moves a tail away from a holder that stops, drains or is slow (T6), or to the other rack (T10). The next holder gets the committed entries before the
//! fence names it, so they stay protected. A holder that returns gets those that it has missed in the same way.

use twinlog_consensus::{CommitMode, Entry, Epoch, LogIndex, ProcessId, Replica};

use super::backfill::{await_backfill_window, charge_part, get_part_bytes};
use crate::context::ShardContext;
use crate::group::Group;
use crate::interface::LinkId;
use crate::lifecycle::Lifecycle;

/// What one connection has carried in one epoch.
pub(super) struct Prefill {
    link_id: LinkId,
    epoch: Epoch,
    next_index: LogIndex,
    /// The commit index at the start. Later entries are not paced, so that the prefill ends at any rate of writes.
    paced_index: LogIndex,
}

impl Group {
    /// Returns the holder that a leader without one would take, and the end of the entries that it has protected, if it
    /// lacks later ones. A backfill would store the whole tail a second time.
    pub(super) fn find_returned_holder(&self, context: &ShardContext) -> Option<(ProcessId, LogIndex)> {
        if self.tail.started_tails.is_empty() || self.replica.get_commit_mode() != Some(CommitMode::Solo) {
            return None;
        }
        let holder = self.choose_holder(context)?;
        let started = self.tail.started_tails.iter().find(|started| started.holder == holder.replica_id)?;
        let index = started.protected_index;
        let is_due = self.replica.get_holder().is_none()
            && (self.get_required_base(context).get_next()..self.replica.get_commit_index()).contains(&index)
            && context.get_log(self.id).get_first_sendable_index() <= index.get_next()
            && context.lifecycle == Lifecycle::Running
            && self.has_unprotected_commands(context)
            && self.has_register(context);
        is_due.then_some((holder, index))
    }

    /// Returns the node that is due a prefill: a returned holder, or the successor of one whose tail protects entries or
    /// belongs in the other rack, if that should move and can.
    pub(super) fn find_next_holder(&self, context: &ShardContext) -> Option<ProcessId> {
        if self.replica.get_holder().is_none() {
            return Some(self.find_returned_holder(context)?.0);
        }
        let is_remote_move_due = self.is_remote_move_due(context);
        self.replica
            .get_holder()
            .filter(|_| !self.replica.is_bypassing_peer())
            .filter(|holder| self.should_leave_holder(context, *holder) || is_remote_move_due)?;
        // Credits wait for the other rack, also while the present tail is incomplete. A learner gets the same entries,
        // but in a rebuild only after the whole log.
        let is_learner_sufficient = self.replica.get_learner().is_some() && !self.is_rebuilding();
        let has_entries = self.get_prefill_base(context) < self.replica.get_commit_index();
        let needs_prefill =
            self.relies_on_tail(context) || (is_remote_move_due && has_entries && !is_learner_sufficient);
        self.choose_holder(context).filter(|_| needs_prefill && self.can_move_tail(context))
    }

    /// Returns whether the current tail protects entries that the peer lacks.
    pub(super) fn relies_on_tail(&self, context: &ShardContext) -> bool {
        self.get_replication_state(context).tail_index > self.replica.get_replicated_index()
    }

    /// Returns the index after which a prefill starts. A complete tail stays complete, also in a rebuild.
    fn get_prefill_base(&self, context: &ShardContext) -> LogIndex {
        if self.relies_on_tail(context) { self.replica.get_replicated_index() } else { self.get_required_base(context) }
    }

    /// Returns whether the leader can fence with another holder, and its log still has the entries that the peer lacks.
    pub(crate) fn can_move_tail(&self, context: &ShardContext) -> bool {
        self.replica.get_holder().is_some_and(|holder| {
            context.tails.get_candidates().has_successor(holder)
                || self.find_remote_holder(context).is_some_and(|other| other != holder)
        }) && context.get_log(self.id).get_first_sendable_index() <= self.get_prefill_base(context).get_next()
            && self.has_register(context)
    }

    pub(super) fn start_prefill_part(&mut self, context: &mut ShardContext, holder: ProcessId) {
        let Some(link_id) = await_backfill_window(context, holder) else { return };
        let (epoch, paced_index) = (self.replica.get_epoch(), self.replica.get_commit_index());
        let stored_index = self.find_returned_holder(context).map(|(_, index)| index);
        let next_index = stored_index.unwrap_or_else(|| self.get_prefill_base(context)).get_next();
        self.tail.prefill.take_if(|prefill| (prefill.link_id, prefill.epoch) != (link_id, epoch));
        let prefill =
            self.tail.prefill.get_or_insert_with(|| Box::new(Prefill { link_id, epoch, next_index, paced_index }));
        let first_index = prefill.next_index;
        let max_bytes = get_part_bytes(context, holder);
        self.read_backfill_part(context, first_index, max_bytes);
    }

    /// After the last part it starts the next epoch at once, whose first append then continues that part.
    pub(super) fn send_prefill_part(&mut self, context: &mut ShardContext, holder: ProcessId, mut entries: Vec<Entry>) {
        let commit_index = self.replica.get_commit_index();
        entries.retain(|entry| entry.index <= commit_index);
        let first_index = entries.first().map(|entry| entry.index);
        if first_index.is_none() {
            // A leader without a holder must not wait for entries that it cannot read.
            self.tail.started_tails.iter_mut().for_each(|started| started.protected_index = LogIndex(0));
        }
        let Some(mut prefill) = self.tail.prefill.take_if(|prefill| first_index == Some(prefill.next_index)) else {
            return context.catch_up.get_backfills().record_failure(context.now.monotonic);
        };
        prefill.next_index.0 += entries.len() as u64;
        charge_part(context, &entries[..entries.partition_point(|entry| entry.index <= prefill.paced_index)]);
        let Ok(request) = self.replica.build_tail_prefill(entries.into()) else {
            return context.catch_up.get_backfills().record_failure(context.now.monotonic);
        };
        self.send_part(context, holder, request);
        if prefill.next_index <= commit_index {
            self.tail.prefill = Some(prefill);
        } else {
            context.catch_up.get_backfills().remove_current_group();
            context.counters.holder_changes += 1;
            self.step_replica(context, Replica::replace_holder);
        }
    }
}
