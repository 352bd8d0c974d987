//! The replicated state of a group that is not in its records: offsets and producers.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinlog_codec::DecodeError;
use twinlog_consensus::{Entry, LogIndex, prefetch_front, prefetch_value};

use crate::{Command, ProducerId, ProducerTag, get_command};

/// The state that results from applying a prefix of a group's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedState {
    next_offset: u64,
    start_offset: u64,
    expired_producer_count: u64,
    /// In ascending order of ID. Unlike the nodes of a tree, a vector can be prefetched.
    producers: Vec<(ProducerId, Producer)>,
}

/// The deduplication state of one producer in one group (R16).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Producer {
    confirmed_sequence: u64,
    last_activity_ms: u64,
    /// In ascending order of sequence.
    results: VecDeque<ProducerResult>,
}

/// The logged outcome of one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerResult {
    pub sequence: u64,
    /// The entry that logged the outcome.
    pub index: LogIndex,
    /// `None` for a refusal.
    pub first_offset: Option<u64>,
    pub outcome: Box<[u8]>,
}

impl AppliedState {
    /// Returns the encoding that checkpoints and snapshots hold.
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("the state has known lengths").into_boxed_slice().into()
    }

    /// Decodes the output of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        postcard::from_bytes(bytes).map_err(|_| DecodeError("the state of a group is malformed"))
    }

    /// Applies the next entry of the log.
    #[inline]
    pub fn apply_entry(&mut self, entry: &Entry) {
        if let Some(command) = get_command(entry) {
            self.apply(entry.index, &command);
        }
    }

    /// Starts to load what [`Self::apply_entry`] needs. Call [`Self::prefetch_producers`] some time before.
    pub fn prefetch_for_entry(&self, entry: &Entry) {
        if let Some(Command::Append { producer: Some(tag), .. }) = get_command(entry) {
            self.prefetch_results(tag.producer_id);
        }
    }

    /// Applies the command of the entry at `index`.
    #[inline]
    pub fn apply(&mut self, index: LogIndex, command: &Command<'_>) {
        match *command {
            Command::Append { timestamp_ms, producer, records } => {
                let offsets = records.get_offsets();
                self.next_offset = offsets.end;
                if let Some(tag) = producer {
                    self.record_result(index, timestamp_ms, tag, Some(offsets.start));
                }
            }
            Command::Refusal { timestamp_ms, producer } => self.record_result(index, timestamp_ms, producer, None),
            Command::Trim { before_offset } => {
                self.start_offset = self.start_offset.max(before_offset.min(self.next_offset));
            }
            Command::ExpireProducers(producer_ids) => {
                for producer_id in producer_ids {
                    if let Ok(position) = self.find_producer(producer_id) {
                        self.producers.remove(position);
                    }
                    self.expired_producer_count += 1;
                }
            }
        }
    }

    fn record_result(&mut self, index: LogIndex, timestamp_ms: u64, tag: ProducerTag<'_>, first_offset: Option<u64>) {
        let position = self.find_producer(tag.producer_id).unwrap_or_else(|position| {
            self.producers.insert(position, (tag.producer_id, Producer::default()));
            position
        });
        let producer = &mut self.producers[position].1;
        producer.last_activity_ms = producer.last_activity_ms.max(timestamp_ms);
        producer.confirmed_sequence = producer.confirmed_sequence.max(tag.confirmed_sequence);
        while producer.results.pop_front_if(|result| result.sequence <= producer.confirmed_sequence).is_some() {}
        if tag.sequence <= producer.confirmed_sequence {
            return;
        }
        let result = ProducerResult { sequence: tag.sequence, index, first_offset, outcome: tag.outcome.into() };
        if producer.results.back().is_none_or(|last| last.sequence < tag.sequence) {
            if producer.results.capacity() == 0 {
                // Most producers have one unconfirmed result per group.
                producer.results.reserve_exact(1);
            }
            producer.results.push_back(result);
        } else if let Err(position) = producer.find_result(tag.sequence) {
            producer.results.insert(position, result);
        }
    }

    /// Returns the offset that the next record takes.
    pub fn get_next_offset(&self) -> u64 {
        self.next_offset
    }

    /// Returns the lowest offset that has not been trimmed.
    pub fn get_start_offset(&self) -> u64 {
        self.start_offset
    }

    /// Returns how many producers have expired. While it is 0, an unknown producer is a new one.
    pub fn get_expired_producer_count(&self) -> u64 {
        self.expired_producer_count
    }

    /// Returns the state of a producer that has logged a result and has not expired.
    pub fn get_producer(&self, producer_id: ProducerId) -> Option<&Producer> {
        self.find_producer(producer_id).ok().map(|position| &self.producers[position].1)
    }

    fn find_producer(&self, producer_id: ProducerId) -> Result<usize, usize> {
        self.producers.binary_search_by_key(&producer_id, |(id, _)| *id)
    }

    /// Starts to load the table of producers into the CPU's cache.
    #[inline]
    pub fn prefetch_producers(&self) {
        prefetch_value(&self.producers[..]);
    }

    /// Starts to load the oldest result of `producer_id`. Call [`Self::prefetch_producers`] some time before.
    pub fn prefetch_results(&self, producer_id: ProducerId) {
        self.get_producer(producer_id).inspect(|producer| prefetch_front(&producer.results));
    }

    /// Iterates over the producers that have not expired, in ascending order of ID.
    pub fn get_producers(&self) -> impl ExactSizeIterator<Item = (ProducerId, &Producer)> {
        self.producers.iter().map(|(producer_id, producer)| (*producer_id, producer))
    }
}

impl Producer {
    /// Returns the sequence up to which results have been dropped.
    pub fn get_confirmed_sequence(&self) -> u64 {
        self.confirmed_sequence
    }

    /// Returns the latest timestamp of the producer's commands.
    pub fn get_last_activity_ms(&self) -> u64 {
        self.last_activity_ms
    }

    /// Returns the number of results that the producer has not confirmed.
    pub fn get_result_count(&self) -> usize {
        self.results.len()
    }

    /// Returns the number of results that remain once the producer confirms `confirmed_sequence`.
    pub fn count_results_after(&self, confirmed_sequence: u64) -> usize {
        self.results.len() - self.results.partition_point(|result| result.sequence <= confirmed_sequence)
    }

    /// Returns the outcome of `sequence`, if it is logged and not confirmed.
    pub fn get_result(&self, sequence: u64) -> Option<&ProducerResult> {
        self.find_result(sequence).ok().map(|position| &self.results[position])
    }

    fn find_result(&self, sequence: u64) -> Result<usize, usize> {
        // A busy group has thousands of results, and a request names a new sequence or the last one.
        match self.results.back().map(|last| last.sequence) {
            Some(last_sequence) if last_sequence == sequence => return Ok(self.results.len() - 1),
            Some(last_sequence) if last_sequence > sequence => {}
            _ => return Err(self.results.len()),
        }
        self.results.binary_search_by_key(&sequence, |result| result.sequence)
    }
}
