//! Compares the generations of the node's leaders with those in the cluster metadata (R12).

use std::collections::BTreeMap;
use std::time::Duration;

use twinlog_consensus::{CommitMode, Generation, MonotonicTime};
use twinlog_state_machine::AppliedState;

use super::Shard;
use crate::interface::Output;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The timers of the comparison.
#[derive(Default)]
pub(crate) struct GenerationCheck {
    next_check_at: MonotonicTime,
    next_refresh_at: MonotonicTime,
    /// Whether a leader committed alone at the last comparison.
    pub has_solo_leader: bool,
    /// Whether one of those had a peer that cannot take over by itself.
    pub has_lost_peer: bool,
    has_opened_group: bool,
}

impl GenerationCheck {
    /// Makes the next tick compare, because the metadata has changed.
    pub fn request_check(&mut self) {
        self.next_check_at = MonotonicTime::default();
    }
}

/// Returns whether a restore has opened the group with `state`, and the repair that may follow has released its cursor.
fn is_restored_and_repaired(state: &AppliedState) -> bool {
    state
        .get_restored_source()
        .is_some_and(|source| !source.had_recovery || state.get_cursors().find_repair_offset().is_none())
}

impl Shard {
    /// Returns whether a restore has opened and repaired its last group, which the node leads, while the metadata has `created_for_restore`.
    /// The driver then clears that flag at an [`Output::RefreshMetadata`].
    pub fn has_unrecorded_restore(&self) -> bool {
        self.generation_check.has_opened_group
    }

    /// Has the driver record the generations that the metadata lacks, and makes a solo leader look for a later one in
    /// the store. Nothing else would stop it, if an operator has wrongly attested that it is gone.
    pub(crate) fn check_generations(&mut self) {
        let (context, check) = (&mut self.context, &mut self.generation_check);
        let now = context.now.monotonic;
        if now < check.next_check_at {
            return;
        }
        check.next_check_at = now + CHECK_INTERVAL;
        let (mut unrecorded_generations, mut has_solo_leader) = (BTreeMap::new(), false);
        // A full disk can keep the node from adopting the metadata that would show a later generation.
        let may_miss_metadata = context.storage.get_pressure().is_disk_full && now >= check.next_refresh_at;
        let unsaved_generations = &self.maintenance.metadata_poll.unsaved_generations;
        (check.has_opened_group, check.has_lost_peer) = (false, false);
        self.groups.for_each_group(|group| {
            let Some(commit_mode) = group.replica.get_commit_mode() else { return };
            // A restore opens group 0 last.
            check.has_opened_group |= context.metadata.created_for_restore
                && group.id.0 == 0
                && is_restored_and_repaired(context.get_log(group.id).get_state());
            has_solo_leader |= commit_mode == CommitMode::Solo;
            check.has_lost_peer |= group.has_lost_peer();
            let (generation, recorded) =
                (group.replica.get_generation().0, context.metadata.get_generation(group.id.0));
            if let Some(&unsaved) = unsaved_generations.get(&group.id.0).filter(|unsaved| **unsaved > generation) {
                group.step_replica(context, |replica, step_context| {
                    replica.check_recorded_generation(step_context, Generation(unsaved))
                });
            } else if generation > recorded {
                unrecorded_generations.insert(group.id.0, generation);
            } else if may_miss_metadata {
                group.step_replica(context, |replica, step_context| replica.recheck_fence(step_context));
            }
        });
        if !unrecorded_generations.is_empty() && context.witness.get_rollback_guard().get_store_loss().is_none() {
            context.outputs.push(Output::RecordGenerations(unrecorded_generations));
        }
        check.has_solo_leader = has_solo_leader;
        if (has_solo_leader || check.has_opened_group) && now >= check.next_refresh_at {
            check.next_refresh_at = now + context.witness.get_rollback_driver().get_period();
            context.outputs.push(Output::RefreshMetadata);
        }
    }
}
