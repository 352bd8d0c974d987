//! Accounts and payments as text and as JSON.

use serde_json::{Value, json};
use twinlog_client::{Account, ErrorCode, Payment};

use super::transfer_format::{add_optional_field, convert_unsequenced_credit_to_json, describe_credit};
use crate::output::escape_text;

pub fn convert_account_to_json(account: &Account) -> Value {
    json!({ "state": account.state().get_short_name(), "minimum": account.minimum, "held": account.held })
}

pub fn describe_account(account: &Account) -> String {
    let minimum = match account.minimum {
        None => "the minimum of each payer".to_owned(),
        Some(i64::MIN) => "external".to_owned(),
        Some(minimum) => format!("minimum {minimum}"),
    };
    format!("held {}, {}, {minimum}", account.held, account.state().get_short_name())
}

pub fn convert_payment_to_json(payment: &Payment) -> Value {
    let mut object = json!({
        "amount": payment.amount,
        "credits": Value::from_iter(payment.credits.iter().map(convert_unsequenced_credit_to_json)),
        "decline": payment.get_decline().map(ErrorCode::get_short_name),
    });
    if !payment.new_hold_id.is_empty() {
        object["new_hold_amount"] = payment.new_hold_amount.into();
    }
    let Payment { reference, payer, hold_id, new_hold_id, .. } = payment;
    [("reference", reference), ("payer", payer), ("hold_id", hold_id), ("new_hold_id", new_hold_id)]
        .into_iter()
        .fold(object, |object, (name, bytes)| add_optional_field(object, name, bytes))
}

/// Returns the reference, the outcome, the payer, the amount and the details, separated by tabs.
pub fn describe_payment(payment: &Payment) -> String {
    let Payment { reference, payer, amount, hold_id, new_hold_id, new_hold_amount, .. } = payment;
    let closed_hold = (!hold_id.is_empty()).then(|| format!("from hold {}", escape_text(hold_id)));
    let new_hold =
        (!new_hold_id.is_empty()).then(|| format!("{new_hold_amount} into hold {}", escape_text(new_hold_id)));
    let details =
        Vec::from_iter(closed_hold.into_iter().chain(payment.credits.iter().map(describe_credit)).chain(new_hold));
    let outcome = payment.get_decline().map_or("APPLIED", ErrorCode::get_short_name);
    format!("{}\t{outcome}\t{}\t{amount}\t{}", escape_text(reference), escape_text(payer), details.join(", "))
}
