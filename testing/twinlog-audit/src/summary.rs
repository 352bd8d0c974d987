//! Counts what a history contains, so that a run that exercised nothing does not pass unnoticed.

use std::collections::BTreeMap;

use crate::history::{Attempt, Body, Event, History, Request};
use crate::ledger_history::{LedgerEvent, TransferReply};

/// Returns the number of replies of each kind, and of the errors with each code.
pub fn count_outcomes(history: &History) -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::new();
    let mut count_outcome = |name: &str| *counts.entry(name.to_owned()).or_default() += 1;
    for event in &history.events {
        if let Event::Attempt(Attempt { reply: Err(failure), .. }) = event
            && !failure.leader_address.is_empty()
        {
            count_outcome("leader_address");
        }
        match event {
            Event::Attempt(attempt) => match (&attempt.request, attempt.reply.as_ref().map(|success| &success.body)) {
                (_, Err(failure)) if failure.deduplicated => count_outcome("refusal.deduplicated"),
                (_, Err(failure)) => count_outcome(&format!("error.{:?}", failure.code)),
                (_, Ok(Body::Append(reply))) if reply.deduplicated => count_outcome("append.deduplicated"),
                (_, Ok(Body::Append(reply))) => count_outcome(&format!("append.copies_{}", reply.copies)),
                (Request::Read { source, .. }, _) => count_outcome(&format!("{source:?}").to_lowercase()),
                (Request::Scan { .. }, _) => count_outcome("scan"),
                (Request::Trim { .. }, _) => count_outcome("trim"),
                _ => count_outcome("get"),
            },
            Event::Ledger(LedgerEvent::Snapshot { contents, .. }) => {
                count_outcome(if contents.credits_in_transit.is_empty() { "snapshot" } else { "snapshot.in_transit" })
            }
            Event::Ledger(LedgerEvent::Transfer(transfer)) => match transfer.replies.first() {
                Some(TransferReply::Committed { copies, .. }) => count_outcome(&format!("transfer.copies_{copies}")),
                Some(TransferReply::Declined { code, .. }) => count_outcome(&format!("transfer.{code:?}")),
                None => count_outcome("transfer.unknown"),
            },
            Event::Window(_) => count_outcome("window"),
            Event::ForcedRecovery { .. } => count_outcome("forced_recovery"),
            _ => {}
        }
    }
    counts
}
