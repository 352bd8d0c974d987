//! Keeps the points of a log at which the group time has moved by more or less than the measured time.
//!
//! A consumer with `last_records` finds the end that the log had at its start from them (journal/clients/late-start.md).

use twinlog_core::{DecodeError, Decoder, put_varint};
use twinlog_proto::v1::TimePeriod;

use crate::ClockReading;

/// Beyond this, the time between the two oldest jumps counts as 0.
const MAX_JUMP_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct TimeJump {
    from_time_ms: u64,
    to_time_ms: u64,
    /// That of the mark.
    timestamp_ms: u64,
    downtime_ms: u64,
}

/// The last jumps of one group, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimeJumps(Vec<TimeJump>);

impl TimeJumps {
    /// Adds the jump of the mark with `timestamp_ms` and `reading`, if it has one.
    pub fn record_reading(&mut self, timestamp_ms: u64, reading: ClockReading) {
        let ClockReading { time_ms: to_time_ms, step_ms, downtime_ms, .. } = reading;
        let jump_ms = step_ms.saturating_add(downtime_ms);
        if jump_ms == 0 {
            return;
        }
        let from_time_ms = to_time_ms.saturating_sub_signed(jump_ms);
        // A leader without a compared clock logs all of its downtime, or the error of ages, as a step.
        let is_step_proven = reading.has_confirmed_origin && step_ms.unsigned_abs() > reading.age_error_ms;
        let downtime_ms = u64::try_from(if is_step_proven { downtime_ms } else { jump_ms }).unwrap_or(0);
        self.0.push(TimeJump { from_time_ms, to_time_ms, timestamp_ms, downtime_ms });
        if self.0.len() > MAX_JUMP_COUNT {
            self.0[0].to_time_ms = self.0.remove(1).to_time_ms;
        }
    }

    /// Returns the periods between the jumps, newest first. The first one ends at the group time `time_ms`.
    pub fn list_periods(&self, time_ms: u64) -> Vec<TimePeriod> {
        let (mut end_time_ms, mut downtime_ms) = (time_ms, 0);
        let create_period = |jump: TimeJump| TimePeriod {
            start_time_ms: jump.to_time_ms,
            end_time_ms: std::mem::replace(&mut end_time_ms, jump.from_time_ms),
            min_timestamp_ms: jump.timestamp_ms,
            downtime_ms: std::mem::replace(&mut downtime_ms, jump.downtime_ms),
        };
        self.0.iter().rev().copied().chain([TimeJump::default()]).map(create_period).collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.0.len() as u64);
        for jump in &self.0 {
            let fields = [jump.from_time_ms, jump.to_time_ms, jump.timestamp_ms, jump.downtime_ms];
            fields.into_iter().for_each(|field| put_varint(output, field));
        }
    }

    pub(crate) fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let jumps = (0..decoder.read_varint()?).map(|_| {
            Ok(TimeJump {
                from_time_ms: decoder.read_varint()?,
                to_time_ms: decoder.read_varint()?,
                timestamp_ms: decoder.read_varint()?,
                downtime_ms: decoder.read_varint()?,
            })
        });
        jumps.collect::<Result<_, _>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periods_omit_steps_and_downtimes_and_never_overstate_an_age() {
        let mut jumps = TimeJumps::default();
        // Each period lasts 100 ms, and is followed by a downtime of 700 ms and a step of 200 ms.
        for time_ms in (1000..=20_000).step_by(1000) {
            jumps.record_reading(
                time_ms,
                ClockReading {
                    time_ms,
                    step_ms: 200,
                    downtime_ms: 700,
                    has_confirmed_origin: true,
                    ..Default::default()
                },
            );
            jumps.record_reading(time_ms + 50, ClockReading { time_ms: time_ms + 50, ..Default::default() });
        }
        let periods = jumps.list_periods(20_100);
        assert_eq!(periods.len(), MAX_JUMP_COUNT + 1);
        assert!(periods.iter().all(|period| period.end_time_ms - period.start_time_ms == 100), "{periods:?}");
        let merged_period =
            TimePeriod { start_time_ms: 5000, end_time_ms: 5100, min_timestamp_ms: 1000, downtime_ms: 700 };
        assert_eq!(periods[MAX_JUMP_COUNT - 1], merged_period);
        let mut bytes = Vec::new();
        jumps.encode(&mut bytes);
        assert_eq!(TimeJumps::decode(&mut Decoder::new(&bytes)).unwrap(), jumps);
    }
}
