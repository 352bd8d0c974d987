//! Compares each snapshot with the final logs, cut at its logical time.

use super::{HistoryIndex, OperationRef};
use crate::history::{History, LedgerEvent, SnapshotRecord, compute_change_digest};

/// Returns what is wrong with the sums of `snapshot`. This needs no log.
pub(super) fn find_total_error(history: &History, snapshot: &SnapshotRecord) -> Option<String> {
    let SnapshotRecord { logical_time, account_count, sums, .. } = snapshot;
    let expected_count = u64::from(history.get_accounts().get_count());
    (sums.iter().sum::<i128>() != 0 || *account_count != expected_count).then(|| {
        format!(
            "the snapshot at {logical_time} has {account_count} of {expected_count} accounts, and the sums {sums:?}"
        )
    })
}

/// Returns what is wrong with the part of `snapshot` for `group`, whose calls are `operations`.
pub(super) fn find_group_error(
    index: &HistoryIndex<'_>,
    snapshot: &SnapshotRecord,
    group: u32,
    operations: &[OperationRef<'_>],
) -> Option<String> {
    let logical_time = snapshot.logical_time;
    let (end_offset, digest) = snapshot.groups.get(group as usize).copied().unwrap_or_default();
    let describe_error =
        |problem: String| format!("the snapshot at {logical_time} ends at offset {end_offset}, {problem}");
    let (mut expected_digest, mut hold_digests) = (0_u64, std::collections::HashMap::new());
    for (record_index, record) in index.history.groups[group as usize].ledger.iter().enumerate() {
        if (record.offset < end_offset) != (record.logical_time <= logical_time) {
            return Some(describe_error(format!("which contradicts {record:?}")));
        }
        let is_applied =
            || index.credits.find_credit(group, record_index).is_some_and(|credit| credit.logical_time <= logical_time);
        expected_digest = expected_digest.wrapping_add(match record.event {
            _ if record.offset >= end_offset => 0,
            LedgerEvent::Change { account, delta, .. } => compute_change_digest(account, delta),
            LedgerEvent::Outbox(credit) if !is_applied() => credit.compute_digest(record.offset),
            // A second record of a hold has moved its deadline.
            LedgerEvent::Opened(hold) => {
                hold.compute_digest().wrapping_sub(hold_digests.insert(hold.id, hold.compute_digest()).unwrap_or(0))
            }
            LedgerEvent::Closed(hold) | LedgerEvent::Expired(hold) => hold.compute_digest().wrapping_neg(),
            LedgerEvent::Outbox(_) | LedgerEvent::Receipt(_) => 0,
        });
    }
    if digest != expected_digest {
        return Some(describe_error("where the log has other balances, holds or credits in transit".into()));
    }
    let is_omitted = |reference: &&OperationRef<'_>| {
        let operation = reference.operation;
        operation.kind.is_write()
            && operation.outcome.is_success()
            && operation.offset >= end_offset
            && reference.get_widened_interval().end < snapshot.span_us.start
    };
    operations.iter().find(is_omitted).map(|reference| describe_error(format!("but it started after {reference}")))
}
