//! The one event of each transfer that readers of the log get (X29).

use bytes::Bytes;
use prost::Message;
use twinlog_proto::v1::{self as api, transfer::Funding};

use crate::system_record::convert_headers;
use crate::{Command, CommandHeader, CreditRef, RecordRef, Records, SystemRecord};

/// The most tags, lengths and numbers that one record adds to the encoding of an [`api::Payment`].
const MAX_RECORD_OVERHEAD_BYTES: usize = 64;

/// Returns an upper bound on the encoded size of the event of the append with `header` and `records`.
pub(crate) fn estimate_payment_bytes(header: &CommandHeader<'_>, records: Records<'_>) -> usize {
    let Some(reference) = header.get_reference() else { return 0 };
    let (mut payer_bytes, mut transfer_bytes) = (0, 0);
    for (_, RecordRef { key, value, headers, is_system, origin, .. }) in records {
        if is_system || origin.is_some() {
            // A header takes at least 3 bytes in the log, and up to 7 more in a reply.
            transfer_bytes += key.len() + 4 * (value.len() + headers.len()) + MAX_RECORD_OVERHEAD_BYTES;
        } else if transfer_bytes == 0 {
            payer_bytes = key.len();
        }
    }
    if transfer_bytes == 0 { 0 } else { reference.len() + payer_bytes + transfer_bytes }
}

/// Returns the event of the transfer in `command`, and the offset of the record that
/// carries it: the debit, the end of the hold, or the decline.
pub(crate) fn derive_payment(command: &Bytes) -> Option<(u64, Box<api::Payment>)> {
    let Ok(Command::Append { header, records }) = Command::parse(command) else { return None };
    let reference = header.get_reference()?;
    // The request's own records have neither property, and the debit precedes the first record that has one.
    let (mut records, mut debit) = (records.peekable(), None);
    while let Some((offset, record)) = records.next_if(|(_, record)| !record.is_system && record.origin.is_none()) {
        debit = Some((offset, record.key));
    }
    records.peek()?;
    let mut payment = Box::<api::Payment>::default();
    for (offset, record) in records {
        let mut add_credit = |group, CreditRef { key, amount, headers, .. }| {
            let (key, headers) = (command.slice_ref(key), convert_headers(headers, command));
            let credit =
                api::Credit { group: Some(group), key, amount: amount.cast_unsigned(), headers, ..Default::default() };
            payment.credits.push(credit);
        };
        let RecordRef { key, value, headers, change, origin, .. } = record;
        if !record.is_system {
            // Without an origin, it returns the remainder of a hold.
            if let (Some(change), Some(origin)) = (change, origin) {
                add_credit(
                    origin.source_group,
                    CreditRef { key, amount: change.delta, headers, ..CreditRef::default() },
                );
            }
            continue;
        }
        match SystemRecord::parse(key, value, record.is_tombstone).ok()? {
            SystemRecord::Outbox { destination_group, credit, .. } => add_credit(destination_group, credit),
            SystemRecord::Hold { hold, .. } if origin.is_some() => add_credit(origin?.source_group, hold.credit),
            SystemRecord::Hold { id, hold } if hold.deadline_ms > 0 && change.is_none() => {
                (payment.new_hold_id, payment.new_hold_amount) =
                    (command.slice_ref(id), hold.credit.amount.cast_unsigned());
            }
            SystemRecord::ClosedHold { id, hold, .. } => {
                (debit, payment.hold_id) = (Some((offset, hold.credit.key)), command.slice_ref(id));
            }
            SystemRecord::Decline { payment } => {
                let payment = api::Payment::decode(command.slice_ref(payment)).ok()?;
                return Some((offset, Box::new(api::Payment { reference: command.slice_ref(reference), ..payment })));
            }
            _ => {}
        }
    }
    let (offset, payer) = debit?;
    (payment.reference, payment.payer) = (command.slice_ref(reference), command.slice_ref(payer));
    payment.amount = payment.credits.iter().fold(0, |sum, credit| credit.amount.wrapping_add(sum));
    Some((offset, payment))
}

/// Returns the value of the [`SystemRecord::Decline`] of `transfer`, whose credits are for `destination_groups`.
pub(crate) fn encode_decline(
    transfer: &api::Transfer,
    destination_groups: &[u32],
    payer: &[u8],
    code: api::ErrorCode,
) -> Vec<u8> {
    let resolve_credit = |(credit, group): (&api::Credit, &u32)| api::Credit {
        group: Some(*group),
        require_existing: false,
        ..credit.clone()
    };
    let new_hold = transfer.new_hold.clone().unwrap_or_default();
    let payment = api::Payment {
        reference: Bytes::new(),
        payer: Bytes::copy_from_slice(payer),
        amount: transfer.credits.iter().map(|credit| credit.amount).sum(),
        credits: transfer.credits.iter().zip(destination_groups).map(resolve_credit).collect(),
        hold_id: if let Some(Funding::HoldId(hold_id)) = &transfer.funding { hold_id.clone() } else { Bytes::new() },
        new_hold_id: new_hold.id,
        new_hold_amount: new_hold.amount,
        decline: code.into(),
    };
    payment.encode_to_vec()
}
