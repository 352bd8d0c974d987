//! Holds, credits and system records as text and as JSON.

use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};
use twinlog_client::{Credit, Debit, Header, Hold, OutboxCredit, SystemRow};

use crate::output::{add_bytes_field, escape_text};

fn add_headers(mut object: Value, headers: &[Header]) -> Value {
    if !headers.is_empty() {
        let convert_header = |header: &Header| add_bytes_field(json!({ "key": header.key }), "value", &header.value);
        object["headers"] = headers.iter().map(convert_header).collect();
    }
    object
}

pub fn convert_debit_to_json(debit: &Debit) -> Value {
    let object = add_bytes_field(json!({ "timestamp": debit.timestamp }), "reference", &debit.reference);
    add_optional_field(object, "payer", &debit.payer)
}

/// Returns text that continues the description of a credit.
pub fn describe_debit(debit: Option<&Debit>) -> String {
    debit.map_or_else(String::new, |Debit { payer, reference, .. }| {
        let payer = if payer.is_empty() { String::new() } else { format!(", payer {}", escape_text(payer)) };
        format!("{payer}, reference {}", escape_text(reference))
    })
}

pub fn add_optional_field(object: Value, name: &str, bytes: &[u8]) -> Value {
    if bytes.is_empty() { object } else { add_bytes_field(object, name, bytes) }
}

pub fn add_debit(mut object: Value, debit: Option<&Debit>) -> Value {
    debit.inspect(|debit| object["debit"] = convert_debit_to_json(debit));
    object
}

pub fn convert_hold_to_json(hold: &Hold) -> Value {
    let object = json!({ "amount": hold.amount, "deadline_ms": (hold.deadline_ms > 0).then_some(hold.deadline_ms) });
    let object = add_debit(object, hold.debit.as_deref());
    add_headers(add_bytes_field(add_bytes_field(object, "id", &hold.id), "key", &hold.key), &hold.headers)
}

pub fn convert_credit_to_json(credit: &Credit, sequence: u64) -> Value {
    let mut object = convert_unsequenced_credit_to_json(credit);
    object["sequence"] = sequence.into();
    object
}

pub fn convert_unsequenced_credit_to_json(credit: &Credit) -> Value {
    let object = json!({ "group": credit.group, "amount": credit.amount });
    add_headers(add_bytes_field(object, "key", &credit.key), &credit.headers)
}

/// Returns an object whose only field names the kind of `row`.
pub fn convert_row_to_json(row: Option<&SystemRow>) -> Value {
    match row {
        Some(SystemRow::Hold(hold)) => json!({ "hold": convert_hold_to_json(hold) }),
        Some(SystemRow::ClosedHold(hold)) => json!({ "closed_hold": convert_hold_to_json(hold) }),
        Some(SystemRow::ExpiredHold(hold)) => json!({ "expired_hold": convert_hold_to_json(hold) }),
        Some(SystemRow::Outbox(OutboxCredit { sequence, credit, debit, .. })) => {
            json!({ "outbox": credit.as_ref().map(|credit| add_debit(convert_credit_to_json(credit, *sequence), debit.as_deref())) })
        }
        Some(SystemRow::Received(position)) => {
            json!({ "received": { "group": position.group, "sequence": position.sequence } })
        }
        Some(SystemRow::Settled(settlement)) => {
            let (position, first_sequence) = (settlement.position.unwrap_or_default(), settlement.first_sequence);
            json!({ "settled": { "group": position.group, "first_sequence": first_sequence, "sequence": position.sequence } })
        }
        Some(SystemRow::DebitCopy(_)) | None => json!({}),
    }
}

/// The fields of [`convert_row_to_json`] that open or close an amount.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct JsonSystemRow {
    pub hold: Option<JsonHoldId>,
    pub closed_hold: Option<JsonHoldId>,
    pub expired_hold: Option<JsonHoldId>,
    pub outbox: Option<JsonSequences>,
    pub settled: Option<JsonSequences>,
    #[serde(rename = "received")]
    _received: IgnoredAny,
}

#[derive(Debug, Deserialize)]
pub struct JsonHoldId {
    pub id: Option<String>,
    pub id_base64: Option<String>,
}

/// One credit for `group`, or with `first_sequence` a range of them.
#[derive(Debug, Deserialize)]
pub struct JsonSequences {
    pub group: u32,
    #[serde(default)]
    pub first_sequence: u64,
    pub sequence: u64,
}

pub fn describe_hold(hold: &Hold) -> String {
    let (id, key, amount) = (escape_text(&hold.id), escape_text(&hold.key), hold.amount);
    if hold.is_rejected_credit() {
        return format!("{id}: {amount} rejected by {key}{}", describe_debit(hold.debit.as_deref()));
    }
    let deadline = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(hold.deadline_ms));
    format!("{id}: {amount} of {key} until {deadline}")
}

pub fn describe_credit(credit: &Credit) -> String {
    format!("{} to {} in group {}", credit.amount, escape_text(&credit.key), credit.group())
}

pub fn describe_row(row: Option<&SystemRow>) -> String {
    match row {
        Some(SystemRow::Hold(hold)) => format!("hold {}", describe_hold(hold)),
        Some(SystemRow::ClosedHold(hold)) => format!("closed hold {}", describe_hold(hold)),
        Some(SystemRow::ExpiredHold(hold)) => format!("expired hold {}", describe_hold(hold)),
        Some(SystemRow::Outbox(OutboxCredit { sequence, credit, .. })) => {
            format!("outbox {sequence}: {}", credit.as_ref().map(describe_credit).unwrap_or_default())
        }
        Some(SystemRow::Received(position)) => format!("received {} from group {}", position.sequence, position.group),
        Some(SystemRow::Settled(_) | SystemRow::DebitCopy(_)) | None => "system".into(),
    }
}
