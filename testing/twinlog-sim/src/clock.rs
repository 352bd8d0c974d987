//! The nodes' clocks, of which those of one rack can be wrong, and the final check that old data does not stay.

use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime};
use twinlog_shard::Now;

use crate::{Fault, Simulation, Violation};

const UNIX_START_MS: u64 = 1_800_000_000_000;
const DAY_MS: i64 = 86_400_000;
/// From within the tolerated offset to the years 1971 and 2100.
pub(crate) const CLOCK_ERRORS_MS: [i64; 12] = [
    -56 * 365 * DAY_MS,
    -91 * DAY_MS,
    -7_200_000,
    -2500,
    -450,
    -15,
    15,
    450,
    2500,
    7_200_000,
    91 * DAY_MS,
    73 * 365 * DAY_MS,
];
/// Data goes at most this long after its age: the margin for clock offsets, and a few rounds of maintenance.
const DELETION_DELAY: Duration = Duration::from_secs(8);
/// Records stay in memory, where retention does not see them, for at most this long.
const MAX_CHECKPOINT_DELAY: Duration = Duration::from_secs(600);
/// A simulation does not wait for the end of a longer age.
const MAX_AWAITED_AGE: Duration = Duration::from_secs(60);

/// Returns what a right clock shows at the simulated `time`.
pub(crate) fn convert_to_unix_ms(time: Duration) -> u64 {
    UNIX_START_MS + time.as_millis() as u64
}

impl Simulation {
    /// Returns the clocks of a process of `node_id` that started at `start_time`.
    pub(crate) fn read_clocks(&self, node_id: u32, start_time: Duration) -> Now {
        let injected_errors = self.faults.values().filter_map(|fault| match *fault {
            Fault::WrongClock { node_id, error_ms } => Some((node_id, error_ms)),
            _ => None,
        });
        let mut errors = self.config.wrong_clock.into_iter().chain(injected_errors);
        let get_rack = |node_id| self.get_metadata().find_node(node_id).map(|node| &node.rack);
        let shares_clock = |id| id == node_id || (self.config.has_rack_clocks && get_rack(id) == get_rack(node_id));
        let error_ms = errors.rfind(|(id, _)| shares_clock(*id)).map_or(0, |(_, error_ms)| error_ms);
        Now {
            monotonic: MonotonicTime::default() + (self.now - start_time),
            unix_ms: convert_to_unix_ms(self.now).saturating_add_signed(error_ms),
        }
    }

    /// Requires that the idle cluster trims all records in segments and expires all producers, if their ages are
    /// short, and that nothing was ever deleted early.
    pub(crate) fn check_deletions(&mut self) -> Result<(), Violation> {
        let max_age = Duration::from_millis(self.config.retention.max_age_ms);
        if !max_age.is_zero() && max_age <= MAX_AWAITED_AGE {
            let end_offsets: Vec<u64> =
                (0..self.config.group_count).map(|group| self.list_segment_ends(group).min().unwrap_or(0)).collect();
            let description = format!("retention trims to {end_offsets:?}");
            // After a late move, the new replica may lead with those records in memory.
            self.run_until(&description, max_age + DELETION_DELAY, |simulation| {
                Ok((0..).zip(&end_offsets).all(|(group, end_offset)| {
                    let leader_end_offset = simulation.list_segment_ends(group).next().unwrap_or(u64::MAX);
                    simulation.get_start_offset(group) >= leader_end_offset.min(*end_offset)
                }))
            })?;
            self.run_until(&description, MAX_CHECKPOINT_DELAY + DELETION_DELAY, |simulation| {
                Ok((0..).zip(&end_offsets).all(|(group, end_offset)| simulation.get_start_offset(group) >= *end_offset))
            })?;
        }
        let idle_timeout = self.config.shard.producer_idle_timeout;
        if idle_timeout <= MAX_AWAITED_AGE {
            let deadline = self.now + idle_timeout + DELETION_DELAY;
            for group in 0..self.config.group_count {
                let description = format!("every producer of group {group} expires");
                let timeout = deadline.saturating_sub(self.now);
                self.run_until(&description, timeout, |simulation| {
                    if simulation.find_pair(group).is_none() {
                        // A late request of the load may have filled a replica's disk.
                        simulation.free_full_disks()?;
                    }
                    Ok(!simulation.has_producers(group))
                })?;
            }
        }
        self.checker.check_ages(&self.config, &mut self.statistics)
    }

    /// Returns the offsets up to which the leader and then the follower of a paired group have their records in segments.
    fn list_segment_ends(&self, group: u32) -> impl Iterator<Item = u64> {
        self.list_paired_logs(group).map(|log| log.get_end_offset_at(log.get_checkpoint_index()))
    }

    fn has_producers(&self, group: u32) -> bool {
        let mut logs = self.list_paired_logs(group).peekable();
        logs.peek().is_none() || logs.any(|log| log.get_state().get_producers().len() > 0)
    }

    fn list_paired_logs(&self, group: u32) -> impl Iterator<Item = &twinlog_storage::GroupLog> {
        let processes = self.find_pair(group).into_iter().flatten().filter_map(|node_id| self.get_process(node_id));
        processes.filter_map(move |process| process.shard.get_storage().get_log(GroupId(group)))
    }
}
