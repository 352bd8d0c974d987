//! Tracks the expiries of producers that a group still remembers, so that it can forget them by age.
//!
//! The IDs are in the key index. The state has only two batches of them: the older one waits for its age, and the newer
//! one collects the expiries meanwhile. So an expiry is remembered for one to two times that age.

use twinlog_codec::{DecodeError, Decoder, put_varint};
use twinlog_consensus::LogIndex;

use crate::AgeLimit;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ExpiryBatch {
    pub producer_count: u64,
    /// The index and the timestamp of the batch's last entry.
    pub last_index: LogIndex,
    pub timestamp_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ExpiryBatches {
    older: ExpiryBatch,
    newer: ExpiryBatch,
}

impl ExpiryBatches {
    pub fn add_expiry(&mut self, expiry: ExpiryBatch) {
        if self.older.producer_count == 0 {
            self.older = expiry;
        } else {
            self.newer = ExpiryBatch { producer_count: self.newer.producer_count + expiry.producer_count, ..expiry };
        }
    }

    pub fn has_batch_with_age(&self, age_limit: AgeLimit) -> bool {
        self.older.producer_count > 0 && age_limit.covers_entry(self.older.last_index, self.older.timestamp_ms)
    }

    pub fn take_older_batch(&mut self) -> ExpiryBatch {
        std::mem::replace(&mut self.older, std::mem::take(&mut self.newer))
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        for batch in [self.older, self.newer] {
            put_varint(output, batch.producer_count);
            put_varint(output, batch.last_index.0);
            put_varint(output, batch.timestamp_ms);
        }
    }

    pub fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let mut read_batch = || {
            Ok(ExpiryBatch {
                producer_count: decoder.read_varint()?,
                last_index: LogIndex(decoder.read_varint()?),
                timestamp_ms: decoder.read_varint()?,
            })
        };
        Ok(Self { older: read_batch()?, newer: read_batch()? })
    }
}
