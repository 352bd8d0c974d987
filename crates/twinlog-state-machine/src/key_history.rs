//! Collects the changes of one key from entries, newest first.

use std::ops::Range;

use bytes::Bytes;
use prost::Message;
use twinlog_consensus::Entry;
use twinlog_proto::limits::DEFAULT_READ_BYTES;
use twinlog_proto::v1::{self as api, system_record::Row};

use crate::payment::derive_payment;
use crate::record::iterate_command_records;
use crate::{Command, Record, get_command_bytes};

/// One page of a key's history in progress.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KeyHistory {
    key: Bytes,
    max_change_count: usize,
    changes: Vec<api::Change>,
    encoded_bytes: usize,
    /// The offsets that may have further records of the key.
    remaining_offsets: Range<u64>,
    /// The search ignores lower offsets.
    min_offset: u64,
    /// True if the last of `remaining_offsets` is known to be a record of the key.
    is_linked: bool,
    is_closed: bool,
}

impl KeyHistory {
    pub fn new(key: Bytes, offsets: Range<u64>, max_change_count: usize) -> Self {
        Self { key, max_change_count, min_offset: offsets.start, remaining_offsets: offsets, ..Self::default() }
    }

    /// Makes the search ignore the offsets below `offset`.
    pub fn set_min_offset(&mut self, offset: u64) {
        self.min_offset = offset.max(self.remaining_offsets.start);
    }

    /// Returns the offsets that the page still has to search. They are empty once it is complete.
    pub fn get_search_range(&self) -> Range<u64> {
        if self.is_closed { 0..0 } else { self.min_offset..self.remaining_offsets.end }
    }

    /// Returns whether the last offset of the search range is known to be a record of the key.
    pub fn is_linked(&self) -> bool {
        self.is_linked
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn get_remaining_capacity(&self) -> usize {
        self.max_change_count - self.changes.len()
    }

    /// Ends the page, although the search is incomplete.
    pub fn close_page(&mut self) {
        self.is_closed = true;
    }

    /// Notes that the key has no further record from `offset` on.
    pub fn skip_offsets_from(&mut self, offset: u64) {
        let offset = offset.max(self.min_offset);
        if !self.is_closed && offset < self.remaining_offsets.end {
            (self.remaining_offsets.end, self.is_linked) = (offset, false);
        }
    }

    /// Notes that the key has a record at `offset`, and no further one after it.
    pub fn link_record(&mut self, offset: u64) {
        if offset < self.remaining_offsets.end {
            (self.remaining_offsets.end, self.is_linked) = (offset + 1, true);
        }
    }

    /// Adds the key's records in `entry`. The search range must have none after that entry.
    pub fn search_entry(&mut self, entry: &Entry) {
        let Some(command) = get_command_bytes(entry) else { return };
        let Ok(Command::Append { header, records }) = Command::parse(command) else { return };
        let first_offset = records.get_offsets().start;
        if first_offset >= self.get_search_range().end {
            return;
        }
        let matches: Vec<_> = records.filter(|(_, record)| !record.is_system && record.key == self.key).collect();
        // Parsing the command again for each change would take quadratic time.
        let from_offset = matches.first().map(|(offset, _)| offset.saturating_sub(1));
        let records =
            Vec::from_iter(from_offset.into_iter().flat_map(|offset| iterate_command_records(command, offset)));
        for (offset, record) in matches.into_iter().rev() {
            if !self.get_search_range().contains(&offset) {
                continue;
            }
            let idempotency_key = command.slice_ref(header.get_reference().unwrap_or_default());
            let encoded = api::Change { idempotency_key, ..build_change(&records, offset) }.encode_to_vec();
            self.encoded_bytes += encoded.len();
            // Without this copy, each change would keep the buffer of a whole block.
            self.changes.push(api::Change::decode(Bytes::from(encoded)).expect("the change was encoded here"));
            self.skip_offsets_from(offset);
            if let Some(previous_offset) = record.change.and_then(|change| change.previous_offset) {
                self.link_record(previous_offset);
            }
            self.is_closed = self.changes.len() >= self.max_change_count || self.encoded_bytes >= DEFAULT_READ_BYTES;
        }
        self.skip_offsets_from(first_offset);
    }

    /// Returns the complete page. The minimum offset must be the start of the retained log.
    pub fn into_reply(mut self, header: api::ReplyHeader) -> api::HistoryReply {
        self.changes.iter_mut().for_each(|change| set_credit_groups(change, header.group));
        let Range { start: start_offset, end: end_offset } = self.remaining_offsets;
        let is_last_page = end_offset <= self.min_offset;
        let cursor = api::HistoryCursor { generation: header.generation, start_offset, end_offset };
        api::HistoryReply {
            header: Some(header),
            changes: self.changes,
            next_cursor: (!is_last_page).then_some(cursor),
            trimmed: is_last_page && start_offset < self.min_offset,
        }
    }
}

/// Returns each record of `command`, which `group` has logged, as a history has it. A system record is in no history,
/// and is as a read has it.
pub fn list_changes(command: &Bytes, group: u32) -> Vec<api::Change> {
    let Ok(Command::Append { header, .. }) = Command::parse(command) else { return Vec::new() };
    let idempotency_key = command.slice_ref(header.get_reference().unwrap_or_default());
    let records = Vec::from_iter(iterate_command_records(command, 0));
    let mut payment = derive_payment(command);
    let convert_record = |record: &Record| {
        if record.attributes.is_system {
            let payment = payment.take_if(|(offset, _)| *offset == record.offset).map(|(_, payment)| payment);
            return api::Change {
                record: Some(api::Record { payment, ..record.clone().into() }),
                ..Default::default()
            };
        }
        let mut change = build_change(&records, record.offset);
        set_credit_groups(&mut change, group);
        api::Change { idempotency_key: idempotency_key.clone(), ..change }
    };
    records.iter().map(convert_record).collect()
}

/// Names `group` in the credits of `change` that stay within it.
fn set_credit_groups(change: &mut api::Change, group: u32) {
    for credit in &mut change.credits {
        credit.group.get_or_insert(group);
    }
}

/// Returns the record at `offset` among the `records` of one append, with the holds and credits that a transfer has logged around it: the
/// closed hold before it, and the new hold and the credits after it.
fn build_change(records: &[Record], offset: u64) -> api::Change {
    let start_index = records.partition_point(|record| record.offset + 1 < offset);
    let mut records = records[start_index..].iter().cloned().peekable();
    let previous = records.next_if(|record| record.offset < offset);
    let record = api::Record::from(records.next().expect("the command has a record at the offset"));
    let mut change = api::Change::default();
    // The records of a request precede those of its transfer, so a tombstone after a system record is that of a hold.
    let previous = previous.filter(|record| record.attributes.is_system).map(api::Record::from);
    if (record.delta.is_some() && record.source_group.is_none()) || (record.tombstone && previous.is_some()) {
        match previous.and_then(|record| record.system?.row) {
            Some(Row::ClosedHold(hold)) => change.closed_hold = Some(hold),
            Some(Row::ExpiredHold(hold)) => change.expired_hold = Some(hold),
            _ => {}
        }
        // A system record with a change closes another hold or moves its deadline. That hold can belong to any key.
        let records = records.take_while(|next| !next.attributes.is_system || next.attributes.change.is_none());
        for next in records.map(api::Record::from) {
            let create_local_credit = |key, amount, headers| api::Credit {
                group: next.source_group,
                key,
                amount,
                headers,
                ..Default::default()
            };
            match (next.system.map(|system| system.row), next.source_group) {
                (Some(Some(Row::Outbox(outbox))), _) => change.credits.extend(outbox.credit),
                (Some(Some(Row::Hold(hold))), None) => {
                    // A rejected remainder precedes the hold that the transfer has opened.
                    if let Some(remainder) = change.new_hold.replace(hold) {
                        change.credits.push(create_local_credit(remainder.key, remainder.amount, remainder.headers));
                    }
                }
                (Some(Some(Row::Hold(rejected))), Some(_)) => {
                    change.credits.push(create_local_credit(rejected.key, rejected.amount, rejected.headers));
                }
                (None, Some(_)) => {
                    let amount = next.delta.unwrap_or_default().cast_unsigned();
                    change.credits.push(create_local_credit(next.key, amount, next.headers));
                }
                (Some(None), _) => {}
                _ => break,
            }
        }
    }
    api::Change { record: Some(record), ..change }
}
