//! Bounds on the end of a log at any point in time.

use super::GroupHistory;
use super::log::Log;
use crate::history::{Attempt, Body, ReadSource, Request};

/// The highest value that had been reported by a given time.
pub struct RunningMaximum(Vec<(u64, u64)>);

impl RunningMaximum {
    /// `samples` are pairs of a time and a value, in any order.
    pub fn new(samples: impl IntoIterator<Item = (u64, u64)>) -> Self {
        let mut samples: Vec<_> = samples.into_iter().collect();
        samples.sort_unstable();
        let mut maximum = 0;
        for (_, value) in &mut samples {
            maximum = maximum.max(*value);
            *value = maximum;
        }
        Self(samples)
    }

    /// Returns the highest value with a time before `time_us`, or 0.
    pub fn get_maximum_before(&self, time_us: u64) -> u64 {
        self.0[..self.0.partition_point(|(sample_us, _)| *sample_us < time_us)].last().map_or(0, |(_, value)| *value)
    }
}

pub struct Timeline {
    /// The end offsets that replies showed to be committed, by the time of the reply.
    committed_offsets: RunningMaximum,
    /// The positions of linearizable calls by their start, with both numbers inverted to give a minimum over later calls.
    inverted_positions: RunningMaximum,
}

/// Returns the end of the log at the point at which a linearizable read took effect.
pub fn get_read_position(attempt: &Attempt) -> Option<u64> {
    match (&attempt.request, attempt.get_body()?) {
        (_, Body::Get { end_offset, .. }) => Some(*end_offset),
        (Request::Read { source: ReadSource::Read, .. }, Body::Read(page)) => Some(page.end_offset),
        _ => None,
    }
}

impl Timeline {
    pub fn build(group: &GroupHistory, attempts: &[&Attempt], log: &Log) -> Self {
        let committed_offsets = attempts.iter().filter_map(|attempt| {
            let end_offset = match (&attempt.request, attempt.get_body()?) {
                (Request::Append { id }, Body::Append(acknowledgement)) => {
                    acknowledgement.first_offset + group.appends.get(id)?.append.mutations.len() as u64
                }
                (_, Body::Read(page)) => page.end_offset,
                _ => get_read_position(attempt)?,
            };
            Some((attempt.end_us, end_offset))
        });
        let read_positions =
            attempts.iter().filter_map(|attempt| Some((attempt.start_us, get_read_position(attempt)?)));
        let append_positions = (log.first_offsets.iter())
            .filter_map(|(id, first_offset)| Some((group.appends[id].get_effective_start_us()?, *first_offset)));
        let inverted_positions = read_positions.chain(append_positions).map(|(start_us, offset)| (!start_us, !offset));
        Self {
            committed_offsets: RunningMaximum::new(committed_offsets.chain([(0, group.start.end_offset)])),
            inverted_positions: RunningMaximum::new(inverted_positions),
        }
    }

    /// Returns the lowest position that a call that starts at `start_us` may take.
    pub fn get_minimum_position(&self, start_us: u64) -> u64 {
        self.committed_offsets.get_maximum_before(start_us)
    }

    /// Returns the highest position that a call that ends at `end_us` may take. `u64::MAX` if no later call bounds it.
    pub fn get_maximum_position(&self, end_us: u64) -> u64 {
        !self.inverted_positions.get_maximum_before(!end_us)
    }
}
