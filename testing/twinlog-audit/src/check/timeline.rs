//! Bounds on the start and the end of a log at any point in time.

use std::ops::RangeInclusive;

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
    /// The start offsets that linearizable calls reported, by the time of the reply.
    reported_start_offsets: RunningMaximum,
    /// The offsets of the trims that may have been applied, by the start of the call.
    requested_start_offsets: RunningMaximum,
}

/// Returns the end of the log at the point at which a linearizable read took effect.
pub fn get_read_position(attempt: &Attempt) -> Option<u64> {
    match (&attempt.request, attempt.get_body()?) {
        (_, Body::Get { end_offset, .. }) => Some(*end_offset),
        (Request::Read { source: ReadSource::Read, .. }, Body::Read(page)) | (_, Body::Scan(page)) => {
            Some(page.end_offset)
        }
        _ => None,
    }
}

pub fn get_linearizable_start_offset(attempt: &Attempt) -> Option<u64> {
    match attempt.get_body()? {
        Body::Trim { start_offset } => Some(*start_offset),
        Body::Read(page) | Body::Scan(page) => get_read_position(attempt).map(|_| page.start_offset),
        _ => None,
    }
}

impl Timeline {
    pub fn build(group: &GroupHistory, attempts: &[&Attempt], log: &Log) -> Self {
        let committed_offsets = attempts.iter().filter_map(|attempt| {
            let end_offset = match (&attempt.request, attempt.get_body()?) {
                (Request::Append { id, .. }, Body::Append(acknowledgement)) => {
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
        let reported_start_offsets =
            attempts.iter().filter_map(|attempt| Some((attempt.end_us, get_linearizable_start_offset(attempt)?)));
        let requested_start_offsets = group.attempts.iter().filter_map(|attempt| match attempt.request {
            Request::Trim { before_offset } if !attempt.is_not_applied() => Some((attempt.start_us, before_offset)),
            _ => None,
        });
        let foreign_start_offset = if group.setup.is_exclusive { group.start.end_offset } else { u64::MAX };
        Self {
            reported_start_offsets: RunningMaximum::new(reported_start_offsets),
            requested_start_offsets: RunningMaximum::new(requested_start_offsets.chain([(0, foreign_start_offset)])),
            committed_offsets: RunningMaximum::new(committed_offsets.chain([(0, group.start.end_offset)])),
            inverted_positions: RunningMaximum::new(inverted_positions),
        }
    }

    /// Returns the start offsets that the log can have from `start_us` to `end_us`.
    pub fn get_start_offset_range(&self, start_us: u64, end_us: u64) -> RangeInclusive<u64> {
        self.reported_start_offsets.get_maximum_before(start_us)
            ..=self.requested_start_offsets.get_maximum_before(end_us)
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
