//! Finds the end that a group's log had some time before a reply to `ListCursors`.

use crate::v1::ListCursorsReply;

impl ListCursorsReply {
    /// Returns an offset that the group had reached `age_ms` before the reply.
    pub fn find_min_offset(&self, age_ms: u64) -> u64 {
        self.end_samples.iter().rfind(|sample| sample.age_ms >= age_ms).map_or(0, |sample| sample.end_offset)
    }

    /// Returns a timestamp below which all records were appended at least `age_ms` before the reply. With
    /// `counts_downtime`, that assumes that no clock has stepped during a reboot.
    pub fn find_min_timestamp_ms(&self, age_ms: u64, counts_downtime: bool) -> u64 {
        let bound_ms =
            self.age_bounds.iter().find(|bound| bound.age_ms >= age_ms).map_or(0, |bound| bound.timestamp_ms);
        if self.time_periods.is_empty() {
            return self.estimate_time_by_samples_ms(age_ms).max(bound_ms);
        }
        let (mut remaining_ms, mut max_timestamp_ms) = (age_ms, u64::MAX);
        for period in &self.time_periods {
            let end_time_ms = period.end_time_ms.saturating_add(if counts_downtime { period.downtime_ms } else { 0 });
            let duration_ms = end_time_ms.saturating_sub(period.start_time_ms);
            if remaining_ms <= duration_ms {
                return (end_time_ms - remaining_ms).max(period.min_timestamp_ms).min(max_timestamp_ms).max(bound_ms);
            }
            (remaining_ms, max_timestamp_ms) = (remaining_ms - duration_ms, period.min_timestamp_ms);
        }
        bound_ms
    }

    /// The clocks may have stepped before or after that moment, so the earliest of their times applies.
    fn estimate_time_by_samples_ms(&self, age_ms: u64) -> u64 {
        let older_count = self.end_samples.partition_point(|sample| sample.age_ms >= age_ms);
        let samples = self.end_samples[older_count.saturating_sub(1)..].iter();
        samples.map(|sample| sample.unix_ms + sample.age_ms).fold(self.unix_ms, u64::min).saturating_sub(age_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::v1::TimePeriod;

    #[test]
    fn timestamp_is_in_the_period_that_certainly_has_the_age() {
        let create_period = |(start_time_ms, end_time_ms, min_timestamp_ms, downtime_ms)| TimePeriod {
            start_time_ms,
            end_time_ms,
            min_timestamp_ms,
            downtime_ms,
        };
        // A downtime of 4 s follows a step back, which has left the timestamps at 3,001 ms.
        let periods = [(5100, 5200, 5100, 0), (1000, 1100, 3001, 4000), (0, 3500, 0, 0)];
        let status = ListCursorsReply { time_periods: periods.map(create_period).into(), ..Default::default() };
        let timestamps_ms = [40, 140, 300, 1200].map(|age_ms| status.find_min_timestamp_ms(age_ms, false));
        assert_eq!(timestamps_ms, [5160, 3001, 3001, 2500]);
        assert_eq!(status.find_min_timestamp_ms(1200, true), 4000);
    }
}
