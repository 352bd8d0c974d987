//! Snapshots and compaction (R14).

use super::Replica;
use crate::{Context, LogIndex, LogSummary, MessageBody, ReplicaId};

impl Replica {
    /// Decides on a staged snapshot of committed entries from `sender` (R14). On `true` the replica has output
    /// [`crate::DiskWrite::InstallSnapshot`], and its commit index is the snapshot's last index. On `false` discard the
    /// snapshot. In both cases the leader then resynchronizes with this replica.
    pub fn offer_snapshot(&mut self, context: &mut Context, sender: ReplicaId, snapshot: LogSummary) -> bool {
        self.process_input(context, |replica, context| {
            let is_accepted = replica.is_snapshot_needed(sender, &snapshot);
            if is_accepted {
                let last_index = snapshot.get_last_index();
                replica.log = snapshot;
                replica.write_snapshot(context);
                replica.commit_index = last_index;
                replica.peer_index = last_index;
                replica.following.matched_index = last_index;
            }
            if !replica.is_leader() {
                replica.send_message(context, sender, MessageBody::NotLeading);
            }
            is_accepted
        })
    }

    /// Acts on the summary of a snapshot that this replica needs but has no space for (R14). It removes the entries that
    /// contradict the snapshot, and commits those that are in it. Returns whether there were any.
    pub fn resolve_tail(&mut self, context: &mut Context, sender: ReplicaId, snapshot: &LogSummary) -> bool {
        let has_own_generation = |log: &LogSummary| {
            log.get_last_epoch_start().is_some_and(|start| start.generation == self.hard_state.generation)
        };
        if !(self.is_snapshot_needed(sender, snapshot) && has_own_generation(snapshot) && has_own_generation(&self.log))
        {
            return false;
        }
        self.process_input(context, |replica, context| {
            let log = &replica.log;
            let compare_epochs = |index| Some(log.get_epoch(index)? == snapshot.get_epoch(index)?);
            // Two logs first differ where one of them starts an epoch.
            let run_starts = log.get_runs().iter().chain(snapshot.get_runs()).map(|run| run.first_index);
            let first_conflict_index =
                run_starts.filter(|index| *index > replica.commit_index && compare_epochs(*index) == Some(false)).min();
            let last_kept_index = first_conflict_index.map_or(log.get_last_index(), LogIndex::get_previous);
            let commit_index = last_kept_index.min(replica.disk.durable_index);
            let commits_entries = commit_index > replica.commit_index && compare_epochs(last_kept_index) == Some(true);
            if first_conflict_index.is_some() {
                replica.write_truncation(context, last_kept_index);
            }
            if commits_entries {
                replica.update_indexes(context, commit_index, commit_index);
            }
            first_conflict_index.is_some() || commits_entries
        })
    }

    /// A log that already holds the snapshot's last entry is kept, because it may hold acknowledged entries after it.
    fn is_snapshot_needed(&self, sender: ReplicaId, snapshot: &LogSummary) -> bool {
        let last = snapshot.get_last_position();
        let commit_position = self.log.get_position(self.commit_index).unwrap_or_default();
        self.following.leader == Some(sender)
            && !self.disk.is_installing_snapshot()
            && snapshot.validate().is_ok()
            && snapshot.get_last_epoch_start().is_some_and(|start| start.generation <= self.hard_state.generation)
            && last.epoch.term <= self.hard_state.term
            && last.index > self.commit_index
            && !self.log.contains(last)
            && !snapshot.contradicts_committed(commit_position)
    }

    /// Reports that storage no longer holds the committed entries up to and including `compacted_index`.
    pub fn compact_log(&mut self, compacted_index: LogIndex) {
        self.log.compact(compacted_index.min(self.commit_index));
    }
}
