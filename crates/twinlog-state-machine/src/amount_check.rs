//! Checks the amounts of a request that repeats an append of version 1, which logs only the resulting balances.

use bytes::Bytes;
use twinlog_proto::v1 as api;

use crate::Record;

const MAX_PAGE_RECORDS: u64 = 1024;
/// Bounds the reads before the append, which each correct retry needs too.
const MAX_PAGE_COUNT: u32 = 4;

/// Reads an append, and then the pages before it for the previous balances of its keys.
pub struct AmountCheck {
    first_offset: u64,
    /// The records from this offset to the append have been visited.
    visited_offset: u64,
    page_count: u32,
    /// The offset of the next read, or `None` at the end of the check.
    pub next_offset: Option<u64>,
    /// The records of the append. Empty if they cannot be read.
    pub logged_records: Vec<Record>,
    /// The balance that each key must have had before the visited records.
    expected_balances: Vec<(Bytes, i128)>,
    pub has_other_amount: bool,
}

impl AmountCheck {
    pub fn new(first_offset: u64) -> Self {
        let (logged_records, expected_balances) = Default::default();
        Self {
            first_offset,
            visited_offset: first_offset,
            page_count: 0,
            next_offset: Some(first_offset),
            logged_records,
            expected_balances,
            has_other_amount: false,
        }
    }

    /// Returns how many records the read at `next_offset` needs. With 1, it needs the rest of that append.
    pub fn get_record_count(&self) -> u64 {
        self.next_offset.map_or(0, |offset| (self.visited_offset - offset).max(1))
    }

    /// Takes the `records` from `next_offset` on. The check ends if there are none.
    pub fn add_records(&mut self, request: &api::AppendRequest, records: Vec<Record>, start_offset: u64) {
        let (first_offset, record_count) = (records.first().map(|record| record.offset), self.get_record_count());
        let Some(offset) = self.next_offset.take().filter(|offset| Some(*offset) == first_offset) else { return };
        let mut page_length = MAX_PAGE_RECORDS;
        if offset == self.first_offset {
            for (requested, logged) in request.records.iter().zip(&records).rev() {
                self.visit_record(logged);
                if let Some((change, balance)) = requested.add.zip(parse_balance(logged)) {
                    self.expected_balances.push((logged.key.clone(), balance - i128::from(change.delta)));
                }
            }
            self.logged_records = records;
        } else if let Some(records) = records.get(..record_count as usize) {
            records.iter().rev().for_each(|record| self.visit_record(record));
            (self.visited_offset, page_length) = (offset, record_count);
        } else {
            // The byte limit has cut off the nearest records.
            page_length = (records.len() as u64).min(record_count.isqrt());
        }
        self.has_other_amount |=
            self.visited_offset == 0 && self.expected_balances.iter().any(|(_, balance)| *balance != 0);
        self.page_count += 1;
        let earlier_offset = self.visited_offset.saturating_sub(page_length).max(start_offset);
        let needs_page = !self.has_other_amount && !self.expected_balances.is_empty();
        self.next_offset = (needs_page && earlier_offset < self.visited_offset && self.page_count <= MAX_PAGE_COUNT)
            .then_some(earlier_offset);
    }

    fn visit_record(&mut self, record: &Record) {
        if let Some(index) = self.expected_balances.iter().position(|(key, _)| *key == record.key) {
            self.has_other_amount |= parse_balance(record) != Some(self.expected_balances.swap_remove(index).1);
        }
    }
}

fn parse_balance(record: &Record) -> Option<i128> {
    if record.is_tombstone { Some(0) } else { str::from_utf8(&record.value).ok()?.parse().ok() }
}
