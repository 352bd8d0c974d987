//! What the consumer of a run has received.

use std::ops::Range;

use twinlog_proto::v1::{Error, ReadReply};

use crate::records::{compute_digest, summarize_record};

/// The pages of a consumer of all groups.
pub struct Deliveries {
    seed: u64,
    /// By group ID. The first page of each is empty, and has the offset at which the consumer started.
    pub groups: Vec<Vec<DeliveredPage>>,
    /// What has ended the consumer early.
    pub error: Option<Error>,
}

pub struct DeliveredPage {
    pub offsets: Range<u64>,
    /// The result of [`compute_digest`], or 0 if the offsets of the records were not those of `offsets`.
    pub digest: u64,
    pub time_us: u64,
}

impl Deliveries {
    pub fn new(seed: u64, start_offsets: impl Iterator<Item = u64>) -> Self {
        let groups = start_offsets.map(|offset| vec![DeliveredPage { offsets: offset..offset, digest: 0, time_us: 0 }]);
        Self { seed, groups: groups.collect(), error: None }
    }

    pub fn record_result(&mut self, result: Result<Vec<ReadReply>, Error>, time_us: u64) {
        for page in result.map_err(|error| self.error = Some(error)).unwrap_or_default() {
            let offsets = page.next_offset.saturating_sub(page.records.len() as u64)..page.next_offset;
            let is_contiguous = page.records.iter().map(|record| record.offset).eq(offsets.clone());
            let summaries = page.records.iter().map(|record| summarize_record(self.seed, &record.key, &record.value));
            let digest = if is_contiguous { compute_digest(summaries) } else { 0 };
            self.groups[page.get_next_position().group as usize].push(DeliveredPage { offsets, digest, time_us });
        }
    }

    /// Returns whether each group was delivered up to its element of `end_offsets`.
    pub fn has_reached(&self, end_offsets: &[u64]) -> bool {
        self.groups
            .iter()
            .zip(end_offsets)
            .all(|(pages, end)| pages.last().is_some_and(|page| page.offsets.end >= *end))
    }

    /// Returns when the record at `offset` of `group` was delivered.
    pub fn find_time_us(&self, group: u32, offset: u64) -> Option<u64> {
        let pages = self.groups.get(group as usize)?;
        pages.get(pages.partition_point(|page| page.offsets.end <= offset)).map(|page| page.time_us)
    }
}
