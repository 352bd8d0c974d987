//! The states in which a fault would exceed the limits of docs/reference/guarantees.md. Schedules skip the fault only then.

use twinlog_consensus::{Generation, GroupId, HardState, StoreId};

use crate::{Fault, Simulation, store::StoreContents};

impl Simulation {
    /// Returns whether `fault` would now make a loss that neither a replica nor the store can detect.
    pub(crate) fn exceeds_limits(&self, fault: Fault) -> bool {
        match fault {
            Fault::Wipe { node_id } => self.is_generation_lost(&self.store.contents, Some(node_id)),
            Fault::EmptyStore => self.is_generation_lost(&StoreContents::new_empty(self.config.group_count), None),
            Fault::RestoreStore => (self.store.backup.as_ref())
                .is_some_and(|backup| self.is_generation_lost(backup, None) || self.is_restore_undetectable(backup)),
            Fault::Copy { node_id } => !self.is_backup_outdated(node_id),
            // The disk that returns is outdated by what its copy did, which only the record shows.
            Fault::SwapDisk { node_id } => {
                let node = &self.nodes[node_id as usize];
                !self.is_backup_outdated(node_id) || node.removed_disk.is_some() || node.is_undetectably_old
            }
            _ => false,
        }
    }

    /// Returns the node and the durable hard state of each replica of `group`, whether or not its process runs.
    fn list_hard_states(&self, group: u32) -> impl Iterator<Item = (u32, Option<&HardState>)> {
        (0..).zip(&self.nodes).filter_map(move |(id, node)| Some((id, node.hard_states.get(&GroupId(group))?.as_ref())))
    }

    /// Returns whether neither `store`, the metadata nor a replica outside `lost_node_id` knows some group's newest
    /// generation, so that a forced recovery would use it again (R12). A removed node counts as lost.
    fn is_generation_lost(&self, store: &StoreContents, lost_node_id: Option<u32>) -> bool {
        (0..).zip(&store.registers).any(|(group, stored)| {
            let generations =
                || self.list_hard_states(group).filter_map(|(id, hard_state)| Some((id, hard_state?.generation)));
            let committed_generation = self.checker.get_history(group as usize).0;
            let newest = generations().map(|(_, generation)| generation).fold(committed_generation, Ord::max);
            let stored_generation = stored.as_ref().map_or(Generation(1), |stored| stored.register.generation);
            let is_kept = |node_id| Some(node_id) != lost_node_id && self.get_metadata().find_node(node_id).is_some();
            let recorded_generation = Generation(self.get_metadata().get_generation(group));
            stored_generation.max(recorded_generation) < newest
                && !generations().any(|(id, generation)| generation == newest && is_kept(id))
        })
    }

    /// Returns whether a replica would take an outdated register of `backup` for the current one (R13, R17).
    fn is_restore_undetectable(&self, backup: &StoreContents) -> bool {
        let current_store_id = StoreId(self.get_metadata().store_id);
        (0..).zip(backup.registers.iter().zip(&self.store.contents.registers)).any(|(group, (restored, current))| {
            let Some(restored) = restored.as_ref().filter(|_| restored != current) else { return false };
            let has_seen_newer = |hard_state: &HardState| match hard_state.newest_register {
                Some((store_id, rank)) if store_id == restored.register.store_id => rank > restored.register.get_rank(),
                Some((store_id, _)) => store_id == current_store_id,
                None => false,
            };
            // Both members of a paired group hold every committed entry, so either may win with any register.
            let pair = self.find_pair(group);
            self.list_hard_states(group).any(|(node_id, hard_state)| {
                let progress = &self.nodes[node_id as usize].record_progress;
                !progress.detects_restore(&backup.records, restored.register.store_id)
                    && !hard_state.is_some_and(has_seen_newer)
                    && !pair.is_some_and(|pair| pair.contains(&node_id))
            })
        })
    }
}
