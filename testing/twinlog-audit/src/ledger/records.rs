//! Converts the records of transfers.

use crate::api::{self, system_record::Row};
use crate::ledger_history::{Change, Credit, Hold, LedgerRecord};

fn convert_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn get_credit_id(headers: &[api::Header]) -> String {
    headers.first().map_or(String::new(), |header| convert_text(&header.value))
}

fn convert_hold(hold: &api::Hold) -> Hold {
    Hold {
        id: convert_text(&hold.id),
        key: convert_text(&hold.key),
        amount: hold.amount as i64,
        deadline_ms: hold.deadline_ms,
    }
}

pub fn convert_record(record: &api::Record) -> LedgerRecord {
    let row = record.system.as_ref().and_then(|system| system.row.as_ref());
    let change = match (row, record.delta) {
        (Some(Row::Hold(hold)), _) => Change::OpenedHold(convert_hold(hold)),
        (Some(Row::ClosedHold(hold)), _) => Change::ClosedHold { hold: convert_hold(hold), has_expired: false },
        (Some(Row::ExpiredHold(hold)), _) => Change::ClosedHold { hold: convert_hold(hold), has_expired: true },
        (Some(Row::Received(position)), _) => {
            Change::Received { source_group: position.group, sequence: position.sequence }
        }
        (Some(Row::Outbox(api::OutboxCredit { credit: Some(credit), .. })), _) => Change::Outbox(Credit {
            id: get_credit_id(&credit.headers),
            group: credit.group(),
            key: convert_text(&credit.key),
            amount: credit.amount as i64,
        }),
        (None, Some(delta)) => {
            // The checker rejects this value for anything but a balance.
            let balance = convert_text(&record.value).parse().unwrap_or(i64::from(i32::MIN));
            Change::Balance { key: convert_text(&record.key), delta, balance }
        }
        _ if record.system.is_none() => Change::Request { id: convert_text(&record.value) },
        _ => Change::Other,
    };
    let headers = if let Some(Row::Hold(hold)) = row { &hold.headers } else { &record.headers };
    let api::Record { offset, timestamp, logical_time, last_in_append, .. } = *record;
    let origin = record.source_group.map(|group| (group, get_credit_id(headers)));
    LedgerRecord { offset, timestamp, logical_time, last_in_append, origin, change }
}
