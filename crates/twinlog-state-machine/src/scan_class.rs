//! Which records the scan index of storage has, and in which of its lists.

use twinlog_consensus::{Entry, EntryPayload};
use twinlog_proto::limits::REJECTED_CREDIT_PREFIX;

use crate::conditions::KeyState;
use crate::system_record::get_hold_id;
use crate::{Command, CommandEncoder, CommandHeader, Record, RecordRef, ScanScope, get_command};

/// One list of the scan index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanClass {
    /// The balances that do not expire, and the tombstones of all client keys.
    Balance,
    /// The holds other than rejected credits, and their tombstones.
    Hold,
    RejectedCredit,
}

/// How the scan index treats a record that a scan can return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanRole {
    Indexed(ScanClass),
    /// A record of a client that only the log has, such as a receipt.
    Omitted {
        is_balance: bool,
    },
}

impl ScanClass {
    pub const ALL: [Self; 3] = [Self::Balance, Self::Hold, Self::RejectedCredit];

    /// Returns false if no record of the class satisfies [`Record::matches_scan`].
    pub fn can_match_scan(self, scope: ScanScope, prefix: &[u8]) -> bool {
        let rejected_prefix = REJECTED_CREDIT_PREFIX.as_bytes();
        match (self, scope) {
            (_, ScanScope::Snapshot) => true,
            (_, ScanScope::Keys) => self == Self::Balance,
            (Self::Balance, ScanScope::Holds) => false,
            (Self::Hold, ScanScope::Holds) => !prefix.starts_with(rejected_prefix),
            (Self::RejectedCredit, ScanScope::Holds) => {
                prefix.starts_with(rejected_prefix) || rejected_prefix.starts_with(prefix)
            }
        }
    }
}

fn is_balance(value: &[u8]) -> bool {
    // The first test spares most receipts the validation of their whole text.
    value.last().is_some_and(u8::is_ascii_digit) && KeyState::new(0, value).balance.is_some()
}

impl Record {
    /// Returns whether this is a record of a client whose value is not a balance.
    pub fn has_other_value_than_balance(&self) -> bool {
        !self.attributes.is_system && !is_balance(&self.value)
    }
}

impl RecordRef<'_> {
    /// Returns `None` if no scan returns the record.
    #[inline]
    pub fn get_scan_role(&self) -> Option<ScanRole> {
        if self.is_system {
            let is_rejected = get_hold_id(self.key)?.starts_with(REJECTED_CREDIT_PREFIX.as_bytes());
            return Some(ScanRole::Indexed(if is_rejected { ScanClass::RejectedCredit } else { ScanClass::Hold }));
        }
        if self.key.is_empty() {
            return None;
        }
        let is_balance = is_balance(self.value);
        let is_indexed = self.is_tombstone || (is_balance && !self.expires);
        Some(if is_indexed { ScanRole::Indexed(ScanClass::Balance) } else { ScanRole::Omitted { is_balance } })
    }
}

/// Visits the records of `entry` that a scan can return, with their offsets.
#[inline]
pub fn visit_scanned_records<'a>(entry: &'a Entry, mut visit: impl FnMut(u64, &RecordRef<'a>, ScanRole)) {
    if let Some(Command::Append { records, .. }) = get_command(entry) {
        for (offset, record) in records {
            if let Some(role) = record.get_scan_role() {
                visit(offset, &record, role);
            }
        }
    }
}

/// Returns an entry with only the records of `class` that `is_selected` accepts, unless there is none. `is_selected`
/// gets each record of the class once, in order.
pub fn select_class_records(
    entry: &Entry,
    class: ScanClass,
    mut is_selected: impl FnMut(&RecordRef<'_>) -> bool,
    encoder: &mut CommandEncoder,
) -> Option<Entry> {
    let Command::Append { header, records } = get_command(entry)? else { return None };
    let offsets = records.get_offsets();
    let mut selected = records
        .filter(|(_, record)| record.get_scan_role() == Some(ScanRole::Indexed(class)) && is_selected(record))
        .peekable();
    selected.peek()?;
    let command = encoder.encode_sparse_append(CommandHeader { result: None, ..header }, offsets, selected);
    Some(Entry { index: entry.index, epoch: entry.epoch, payload: EntryPayload::Command(command) })
}
