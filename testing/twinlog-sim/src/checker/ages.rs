//! Checks by the true time that no committed entry deletes anything or expires a hold before its age, whatever the clocks showed.

use std::{collections::BTreeMap, time::Duration};

use twinlog_consensus::{LogIndex, Term};
use twinlog_proto::v1::call::Request;
use twinlog_state_machine::{
    AppliedState, ClockReading, Command, CommandHeader, ProducerId, Records, SystemRecord, get_command,
};

use super::{Checker, Proposal, history::History};
use crate::{SimulationConfig, Statistics, Violation, violation::require};

/// No simulated node within its budget has a smaller share of memory for the producers of a group.
const MIN_PRODUCER_LIMIT_BYTES: usize = 16 << 10;

/// The largest step of the group time that a leader ignores.
const MAX_IGNORED_STEP: Duration = Duration::from_millis(50);

/// A node counts a longer pause only once the other rack has confirmed it.
const MAX_COUNTED_PAUSE: Duration = Duration::from_secs(10);

/// Replays one history.
struct AgeChecker<'a> {
    config: &'a SimulationConfig,
    /// The offsets to which clients have asked to trim.
    requested_trims: &'a [u64],
    /// An earlier generation has trimmed the same records up to this offset, and the kept replica may log that again.
    lost_trim_offset: u64,
    state: AppliedState,
    /// By first offset.
    appends: BTreeMap<u64, Duration>,
    producers: BTreeMap<ProducerId, Duration>,
    idempotency_keys: BTreeMap<LogIndex, Duration>,
    /// The time of opening and the timeout of each open hold of format version 6, by ID.
    holds: BTreeMap<Vec<u8>, (Duration, Duration)>,
    /// The true time, the group time and the term of the last time mark of format version 6.
    last_reading: Option<(Duration, u64, Term)>,
    /// The true time of the last entry that shows the group time.
    last_stamp_time: Duration,
}

impl Checker {
    /// Checks every trim by age and every expiry that has been committed.
    pub fn check_ages(&self, config: &SimulationConfig, statistics: &mut Statistics) -> Result<(), Violation> {
        let mut requested_trims = vec![Vec::new(); self.groups.len()];
        for operation in &self.operations {
            if let Request::Trim(trim) = &operation.request {
                requested_trims[operation.group].push(trim.before_offset);
            }
        }
        for (group_index, (group, requested_trims)) in self.groups.iter().zip(&requested_trims).enumerate() {
            for (generation, history) in &group.histories {
                let earlier_histories = group.histories.range(..generation).map(|(_, earlier)| earlier);
                let lost_trim_offsets =
                    earlier_histories.map(|earlier| earlier.start_offset.min(find_shared_end_offset(earlier, history)));
                let lost_trim_offset = lost_trim_offsets.max().unwrap_or(0);
                let (state, appends, producers, idempotency_keys, holds) = Default::default();
                let mut checker = AgeChecker {
                    config,
                    requested_trims,
                    lost_trim_offset,
                    state,
                    appends,
                    producers,
                    idempotency_keys,
                    holds,
                    last_reading: None,
                    last_stamp_time: Duration::ZERO,
                };
                for entry_id in &history.entry_ids {
                    checker.check_entry(&group.proposals[entry_id], statistics).map_err(|violation| Violation {
                        message: format!("group {group_index}, {entry_id:?}: {}", violation.message),
                        ..violation
                    })?;
                }
            }
        }
        Ok(())
    }
}

impl AgeChecker<'_> {
    fn check_entry(&mut self, proposal: &Proposal, statistics: &mut Statistics) -> Result<(), Violation> {
        let (index, append_time) = (proposal.entry.index, proposal.append_time);
        let Some(command) = get_command(&proposal.entry) else { return Ok(()) };
        if let Command::Append { records, .. } = command {
            self.check_holds(records, append_time)?;
        }
        match command {
            Command::Append { header, .. } | Command::Refusal { header } | Command::Renewal { header, .. } => {
                self.record_request(index, &header, append_time)
            }
            Command::Trim { before_offset } if self.is_trim_by_age(before_offset) => {
                statistics.add_count("trims_by_age", 1);
                let trimmed_appends =
                    self.appends.range(self.state.get_start_offset().min(before_offset)..before_offset);
                let max_age = Duration::from_millis(self.config.retention.max_age_ms);
                require_age("a record", trimmed_appends.map(|(_, time)| time), append_time, max_age)?;
            }
            Command::ExpireProducers(producer_ids) | Command::ForgetProducers(producer_ids)
                if !self.may_evict_producers() =>
            {
                statistics.add_count("expiries_of_idle_producers", 1);
                statistics.add_count("expiries_without_rows", matches!(command, Command::ForgetProducers(_)).into());
                let times = producer_ids.filter_map(|producer_id| self.producers.get(&producer_id));
                require_age("a producer's last request", times, append_time, self.config.shard.producer_idle_timeout)?;
            }
            Command::ExpireIdempotencyKeys { before_index } => {
                statistics.add_count("expiries_of_idempotency_keys", 1);
                let times = self.idempotency_keys.range(..before_index).map(|(_, time)| time);
                require_age("an idempotency key", times, append_time, self.config.retention.get_idempotency_window())?;
            }
            Command::TimeMark(mark) if let Some(reading) = mark.clock_reading => self.check_step(proposal, reading)?,
            _ => {}
        }
        let min_time_ms = self.state.get_min_group_time_ms();
        self.state.apply(index, &command);
        if self.state.get_min_group_time_ms() != min_time_ms {
            self.last_stamp_time = append_time;
        }
        Ok(())
    }

    /// Bounds the true time that a step withholds from holds and ages. Only a new leader or a long pause may lose any, and
    /// at most that since the last entry.
    fn check_step(&mut self, proposal: &Proposal, reading: ClockReading) -> Result<(), Violation> {
        let (time, term) = (proposal.append_time, proposal.entry.epoch.term);
        let previous = self.last_reading.replace((time, reading.time_ms, term));
        let Some((previous_time, previous_ms, previous_term)) = previous else { return Ok(()) };
        let counted_ms = reading.time_ms.saturating_sub_signed(reading.step_ms).saturating_sub(previous_ms);
        let omitted_time = time.saturating_sub(previous_time + Duration::from_millis(counted_ms));
        let idle_time = time.saturating_sub(self.last_stamp_time);
        let max_time = if term != previous_term || idle_time > MAX_COUNTED_PAUSE { idle_time } else { Duration::ZERO };
        require!(
            omitted_time <= max_time + MAX_IGNORED_STEP * 2,
            Retention,
            "{reading:?} omits {omitted_time:?}, expected at most {max_time:?}"
        );
        Ok(())
    }

    fn check_holds(&mut self, records: Records<'_>, append_time: Duration) -> Result<(), Violation> {
        let mut new_hold = None;
        for (_, record) in records.filter(|(_, record)| record.is_system) {
            match SystemRecord::parse(record.key, record.value, record.is_tombstone) {
                Ok(SystemRecord::Hold { id, hold }) if record.change.is_none() && hold.deadline_ms > 0 => {
                    new_hold = self.state.get_time_marks().get_clock_reading().map(|_| (id, hold.deadline_ms));
                }
                Ok(SystemRecord::Timer { delay_ms, timer: Some(timer), .. }) => {
                    if let Some((id, deadline_ms)) = new_hold.take() {
                        let timeout = Duration::from_millis(deadline_ms + delay_ms - timer.due_ms);
                        self.holds.insert(id.to_vec(), (append_time, timeout));
                    }
                }
                Ok(SystemRecord::ClosedHold { id, has_expired, .. }) => {
                    if let Some((start_time, timeout)) = self.holds.remove(id).filter(|_| has_expired) {
                        let min_age = timeout.saturating_sub(MAX_IGNORED_STEP);
                        require_age("a hold", [&start_time].into_iter(), append_time, min_age)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn record_request(&mut self, index: LogIndex, header: &CommandHeader, append_time: Duration) {
        // A refusal has no offset, and the next append replaces it.
        self.appends.insert(self.state.get_next_offset(), append_time);
        self.producers.extend(header.get_producer().map(|tag| (tag.producer_id, append_time)));
        self.idempotency_keys.extend(header.get_idempotency_key().map(|_| (index, append_time)));
    }

    fn is_trim_by_age(&self, before_offset: u64) -> bool {
        self.config.retention.max_bytes == 0
            && before_offset > self.lost_trim_offset
            && !self.requested_trims.contains(&before_offset)
    }

    fn may_evict_producers(&self) -> bool {
        // A node that is over its budget for producers cuts each group to an equal share of half of it.
        let share_bytes = self.config.storage.memory_budget_bytes / 32 / u64::from(self.config.group_count);
        self.state.get_producers().len() >= self.config.shard.max_producers_per_group
            || self.state.get_producer_bytes() > MIN_PRODUCER_LIMIT_BYTES.min(share_bytes as usize)
    }
}

/// Returns the offset below which two histories of a group have the same records. Later offsets are reused.
fn find_shared_end_offset(earlier: &History, later: &History) -> u64 {
    let shared_entries = earlier.entry_ids.iter().zip(&later.entry_ids).take_while(|(left, right)| left == right);
    let last_shared_index = shared_entries.last().map_or(LogIndex(0), |(entry_id, _)| entry_id.index);
    let first_own_append = later.append_indexes.iter().find(|(_, index)| **index > last_shared_index);
    first_own_append.map_or(later.records.len() as u64, |(offset, _)| *offset)
}

fn require_age<'a>(
    subject: &str,
    write_times: impl Iterator<Item = &'a Duration>,
    deletion_time: Duration,
    expected_age: Duration,
) -> Result<(), Violation> {
    let Some(age) = write_times.map(|time| deletion_time.saturating_sub(*time)).min() else { return Ok(()) };
    require!(
        age >= expected_age,
        Retention,
        "{subject} is deleted at {deletion_time:?}, at an age of {age:?}, expected {expected_age:?}"
    );
    Ok(())
}
