//! The deduplication state of one producer in one group (R16).

use std::collections::VecDeque;

use twinlog_consensus::{LogIndex, prefetch_front};

use crate::{AgeLimit, ProducerTag, Refusal, RequestResult};

/// How far the `first_attempt_ms` of a timed request can be after its timestamp. Part of format version 5.
pub const MAX_ATTEMPT_LEAD_MS: u64 = 1000;
/// The memory of a producer without its results: its slot in the group's table, and spare capacity.
const PRODUCER_OVERHEAD_BYTES: usize = 96;
/// The memory of a result without its outcome: its slot, and spare capacity.
const RESULT_OVERHEAD_BYTES: usize = 96;

/// The deduplication state of one producer in one group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Producer {
    confirmed_sequence: u64,
    last_activity_ms: u64,
    /// In ascending order of sequence.
    results: VecDeque<(u64, RequestResult)>,
    result_bytes: usize,
    /// Set once a request was not timed. Only a row of the key index can then reject its repeats after an expiry.
    pub(crate) has_untimed_request: bool,
}

fn get_result_bytes((_, result): &(u64, RequestResult)) -> usize {
    RESULT_OVERHEAD_BYTES + result.outcome.len()
}

impl Producer {
    /// Restores a producer. `results` are in ascending order of sequence.
    pub(crate) fn new(confirmed_sequence: u64, last_activity_ms: u64, results: Vec<(u64, RequestResult)>) -> Self {
        let result_bytes = results.iter().map(get_result_bytes).sum();
        Self { confirmed_sequence, last_activity_ms, results: results.into(), result_bytes, has_untimed_request: true }
    }

    /// Drops the results that `tag` confirms, and stores that of its request.
    pub(crate) fn record_result(&mut self, timestamp_ms: u64, tag: ProducerTag, result: RequestResult) {
        // Timestamps of version 2 never decrease, but one of version 1 before them may be from the future.
        let is_version_2 = result.fingerprint.is_some();
        self.last_activity_ms = if is_version_2 { timestamp_ms } else { self.last_activity_ms.max(timestamp_ms) };
        self.confirmed_sequence = self.confirmed_sequence.max(tag.confirmed_sequence);
        while let Some(confirmed) = self.results.pop_front_if(|(sequence, _)| *sequence <= self.confirmed_sequence) {
            self.result_bytes -= get_result_bytes(&confirmed);
        }
        // The capacity that a burst has left is not part of the producer's counted memory.
        if self.results.capacity() > 4 * self.results.len() + 16 {
            self.results.shrink_to(2 * self.results.len() + 1);
        }
        if tag.sequence <= self.confirmed_sequence {
            return;
        }
        let Err(position) = self.find_result(tag.sequence) else { return };
        if self.results.capacity() == 0 {
            // Most producers have one unconfirmed result per group.
            self.results.reserve_exact(1);
        }
        let result = (tag.sequence, result);
        self.result_bytes += get_result_bytes(&result);
        self.results.insert(position, result);
    }

    /// Returns the sequence up to which results have been dropped.
    pub fn get_confirmed_sequence(&self) -> u64 {
        self.confirmed_sequence
    }

    /// Returns the highest sequence that is logged or confirmed.
    pub(crate) fn get_last_sequence(&self) -> u64 {
        self.results.back().map_or(self.confirmed_sequence, |(sequence, _)| *sequence)
    }

    /// Returns the latest timestamp of the producer's commands.
    pub fn get_last_activity_ms(&self) -> u64 {
        self.last_activity_ms
    }

    /// Returns an upper bound on the `first_attempt_ms` of the producer's requests, if all of them were timed.
    pub fn get_max_attempt_ms(&self) -> Option<u64> {
        (!self.has_untimed_request).then(|| self.last_activity_ms.saturating_add(MAX_ATTEMPT_LEAD_MS))
    }

    /// Returns the index of the entry that logged the producer's highest sequence.
    pub fn get_last_index(&self) -> LogIndex {
        self.results.back().map_or(LogIndex(0), |(_, result)| result.index)
    }

    /// Returns whether `limit` covers the producer's latest command, which need not have its highest sequence.
    pub fn is_older_than(&self, limit: AgeLimit) -> bool {
        self.results.iter().rev().all(|(_, result)| match result.fingerprint {
            Some(_) => limit.covers_entry(result.index, self.last_activity_ms),
            // The timestamp of a result of version 1 may be from a wrong clock.
            None => result.index <= limit.index,
        })
    }

    /// Returns whether an append was applied after an `INSUFFICIENT_COPIES` that the producer has not confirmed. That
    /// refusal can lack `logged`, so after an expiry a client may send its request again, behind that append.
    pub(crate) fn has_append_after_copy_refusal(&self) -> bool {
        let refusal = Refusal::InsufficientCopies.encode();
        let mut results = self.results.iter().map(|(_, result)| result);
        results.any(|result| result.first_offset.is_none() && result.outcome[..] == refusal[..])
            && results.any(|result| result.first_offset.is_some())
    }

    /// Returns the approximate memory of the producer and its results.
    pub fn get_memory_bytes(&self) -> usize {
        PRODUCER_OVERHEAD_BYTES + self.result_bytes
    }

    /// Returns the number of results that the producer has not confirmed.
    pub fn get_result_count(&self) -> usize {
        self.results.len()
    }

    /// Returns the number and the memory of the results that remain once the producer confirms `confirmed_sequence`.
    pub fn measure_results_after(&self, confirmed_sequence: u64) -> (usize, usize) {
        let confirmed_count = self.results.partition_point(|(sequence, _)| *sequence <= confirmed_sequence);
        let confirmed_bytes: usize = self.results.range(..confirmed_count).map(get_result_bytes).sum();
        (self.results.len() - confirmed_count, self.result_bytes - confirmed_bytes)
    }

    /// Returns the median of the logged sequences above `tag.confirmed_sequence` and below `tag.sequence`.
    pub(crate) fn find_median_sequence(&self, tag: ProducerTag) -> Option<u64> {
        let start = self.results.partition_point(|(sequence, _)| *sequence <= tag.confirmed_sequence);
        let end = self.results.partition_point(|(sequence, _)| *sequence < tag.sequence);
        (start < end).then(|| self.results[start.midpoint(end - 1)].0)
    }

    /// Returns the outcome of `sequence`, if it is logged and not confirmed.
    pub fn get_result(&self, sequence: u64) -> Option<&RequestResult> {
        self.find_result(sequence).ok().map(|position| &self.results[position].1)
    }

    pub(crate) fn get_results(&self) -> impl ExactSizeIterator<Item = &(u64, RequestResult)> {
        self.results.iter()
    }

    pub(crate) fn set_result_indexes(&mut self, index: LogIndex) {
        self.results.iter_mut().for_each(|(_, result)| result.index = index);
    }

    pub(crate) fn prefetch_results(&self) {
        prefetch_front(&self.results);
    }

    fn find_result(&self, sequence: u64) -> Result<usize, usize> {
        // A busy group has thousands of results, and a request names a new sequence or the last one.
        match self.results.back().map(|(last_sequence, _)| *last_sequence) {
            Some(last_sequence) if last_sequence == sequence => return Ok(self.results.len() - 1),
            Some(last_sequence) if last_sequence > sequence => {}
            _ => return Err(self.results.len()),
        }
        self.results.binary_search_by_key(&sequence, |(sequence, _)| *sequence)
    }
}
