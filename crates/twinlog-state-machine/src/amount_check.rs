//! Checks the amounts of a request that repeats an append of version 1, which logs only the resulting balances.

use std::ops::RangeInclusive;

use bytes::Bytes;
use twinlog_proto::v1 as api;

use crate::Record;

const MAX_PAGE_RECORDS: u64 = 1024;
/// The records before the append are searched in windows, from near to far. Their length doubles within these bounds.
const WINDOW_RECORDS: RangeInclusive<u64> = 64..=4096;
/// Bounds the reads before the append, which each correct retry needs too.
const MAX_PAGE_COUNT: u32 = 64;

/// Reads an append, and then the pages before it for the previous balances of its keys.
pub struct AmountCheck {
    first_offset: u64,
    /// The records from this offset to the append have been visited.
    visited_offset: u64,
    /// The window from this offset to `visited_offset` is being read, in pages that can end early.
    window_offset: u64,
    /// The latest record so far in that window of each key of `expected_balances`.
    window_records: Vec<Record>,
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
            window_offset: first_offset,
            window_records: Vec::new(),
            page_count: 0,
            next_offset: Some(first_offset),
            logged_records,
            expected_balances,
            has_other_amount: false,
        }
    }

    /// Returns how many records the read at `next_offset` needs. With 1, it needs the rest of that append.
    pub fn get_record_count(&self) -> u64 {
        self.next_offset.map_or(0, |offset| (self.visited_offset - offset).clamp(1, MAX_PAGE_RECORDS))
    }

    /// Takes the `records` from `next_offset` on. The check ends if there are none.
    pub fn add_records(&mut self, request: &api::AppendRequest, records: Vec<Record>, start_offset: u64) {
        let first_offset = records.first().map(|record| record.offset);
        let Some(offset) = self.next_offset.take().filter(|offset| Some(*offset) == first_offset) else { return };
        let mut next_offset = offset + records.len() as u64;
        if offset == self.first_offset {
            for (requested, logged) in request.records.iter().zip(&records).rev() {
                self.visit_record(logged);
                if let Some((change, balance)) = requested.add.zip(parse_balance(logged)) {
                    self.expected_balances.push((logged.key.clone(), balance - i128::from(change.delta)));
                }
            }
            self.logged_records = records;
        } else {
            let has_expected_key = |record: &Record| self.expected_balances.iter().any(|(key, _)| *key == record.key);
            for record in
                records.into_iter().filter(|record| record.offset < self.visited_offset && has_expected_key(record))
            {
                self.window_records.retain(|earlier| earlier.key != record.key);
                self.window_records.push(record);
            }
        }
        if next_offset >= self.visited_offset {
            std::mem::take(&mut self.window_records).iter().for_each(|record| self.visit_record(record));
            let length =
                (2 * (self.visited_offset - self.window_offset)).clamp(*WINDOW_RECORDS.start(), *WINDOW_RECORDS.end());
            self.visited_offset = self.window_offset;
            self.window_offset = self.visited_offset.saturating_sub(length).max(start_offset).min(self.visited_offset);
            next_offset = self.window_offset;
        }
        self.has_other_amount |=
            self.visited_offset == 0 && self.expected_balances.iter().any(|(_, balance)| *balance != 0);
        self.page_count += 1;
        let needs_page = !self.has_other_amount && !self.expected_balances.is_empty();
        self.next_offset = (needs_page && next_offset < self.visited_offset && self.page_count <= MAX_PAGE_COUNT)
            .then_some(next_offset);
    }

    /// Returns the error for a repeat that the completed check could not compare with the append. Neither a success nor a
    /// mismatch would be true of both a correct retry and another request.
    pub fn find_inconclusive_error(&self) -> Option<api::Error> {
        let lacks_balance = self.visited_offset > 0 && !self.expected_balances.is_empty();
        (self.logged_records.is_empty() || lacks_balance).then(|| {
            let message = format!(
                "the sequence was applied at offset {} with format version 1, and the records that would show whether this \
                 request is the same are trimmed or too distant; do not repeat it under a new sequence",
                self.first_offset
            );
            api::Error::outcome_unknown(api::ErrorCode::ResultDiscarded, message)
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks a request that adds `delta` against an append at `first_offset` that has left the key's first balance, 100.
    /// Returns whether the amounts differ, or `None` if that is unknown.
    fn compare_amount(delta: i64, first_offset: u64, start_offset: u64) -> Option<bool> {
        let add = Some(api::BalanceChange { delta, ..Default::default() });
        let records = vec![api::NewRecord { key: "alice".into(), add, ..Default::default() }];
        let (request, mut check) =
            (api::AppendRequest { records, ..Default::default() }, AmountCheck::new(first_offset));
        let create_record = |offset| {
            let key = if offset == first_offset { "alice" } else { "bob" }.into();
            Record { offset, key, value: "100".into(), is_tombstone: false, attributes: Default::default() }
        };
        while let Some(offset) = check.next_offset {
            // A page ends with an append, and each has 1,000 records.
            let offsets = (offset..(offset + check.get_record_count()).min(offset / 1000 * 1000 + 1000))
                .filter(|offset| *offset >= start_offset);
            check.add_records(&request, offsets.map(create_record).collect(), start_offset);
        }
        (check.has_other_amount || check.find_inconclusive_error().is_none()).then_some(check.has_other_amount)
    }

    #[test]
    fn repeat_counts_as_the_same_request_only_if_its_amount_was_compared() {
        for (first_offset, start_offset, is_comparable) in
            [(0, 0, true), (20_000, 0, true), (100_000, 0, false), (10, 5, false), (10, 11, false)]
        {
            let results = [100, 999].map(|delta| compare_amount(delta, first_offset, start_offset));
            assert_eq!(
                results,
                [false, true].map(|differs| is_comparable.then_some(differs)),
                "{first_offset}, {start_offset}"
            );
        }
    }
}
