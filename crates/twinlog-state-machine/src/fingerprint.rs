//! The hash by which a repeat of a request is told from another request under the same ID.
//!
//! Fingerprints are stored, so the function is part of format version 2.

use std::num::NonZeroU64;

use twinlog_proto::v1::{self as api, condition::Kind, transfer::Funding};
use xxhash_rust::xxh3::xxh3_64;

/// A hash of the records, conditions and transfer of a request. Its other fields may change from one attempt to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint(NonZeroU64);

/// Separates the kinds of hashed elements.
#[derive(Clone, Copy)]
enum ElementKind {
    Put = 0,
    Tombstone = 1,
    Add = 2,
    Minimum = 3,
    Expires = 4,
    Header = 5,
    KeyVersion = 6,
    KeyAbsent = 7,
    NextOffset = 8,
    Payer = 9,
    HoldId = 10,
    Credit = 11,
    CreditGroup = 12,
    RequireExisting = 13,
    NewHold = 14,
    Timeout = 15,
    Account = 16,
    AccountState = 17,
    TopUp = 18,
}

impl Fingerprint {
    /// Returns the fingerprint of `request`.
    pub fn from_request(request: &api::AppendRequest) -> Self {
        let mut hash: u64 = 0;
        let mut add_element = |kind: ElementKind, key: &[u8], content: u64| {
            hash = xxh3_64([hash, kind as u64, xxh3_64(key), content].map(u64::to_le_bytes).as_flattened());
        };
        for record in &request.records {
            match record.add {
                Some(change) => add_element(ElementKind::Add, &record.key, change.delta.cast_unsigned()),
                None if record.tombstone => add_element(ElementKind::Tombstone, &record.key, 0),
                None => add_element(ElementKind::Put, &record.key, xxh3_64(&record.value)),
            }
            if let Some(minimum) = record.add.and_then(|change| change.minimum) {
                add_element(ElementKind::Minimum, &[], minimum.cast_unsigned());
            }
            if let Some(change) = &record.account {
                add_element(ElementKind::Account, &[], change.create.into());
                change.state.inspect(|state| add_element(ElementKind::AccountState, &[], *state as u64));
                change.minimum.inspect(|minimum| add_element(ElementKind::Minimum, &[], minimum.cast_unsigned()));
            }
            if record.expires {
                add_element(ElementKind::Expires, &[], 0);
            }
            for header in &record.headers {
                add_element(ElementKind::Header, header.key.as_bytes(), xxh3_64(&header.value));
            }
        }
        for kind in request.conditions.iter().filter_map(|condition| condition.kind.as_ref()) {
            match kind {
                Kind::KeyVersion(expected) => add_element(ElementKind::KeyVersion, &expected.key, expected.version),
                Kind::KeyAbsent(key) => add_element(ElementKind::KeyAbsent, key, 0),
                Kind::NextOffset(next_offset) => add_element(ElementKind::NextOffset, &[], *next_offset),
            }
        }
        if let Some(transfer) = &request.transfer {
            visit_transfer_elements(transfer, add_element);
        }
        Self::from_bits(hash)
    }

    /// Returns the fingerprint that [`Self::get_bits`] stands for. 0 becomes 1, so that 0 can encode its absence.
    pub fn from_bits(bits: u64) -> Self {
        Self(NonZeroU64::new(bits).unwrap_or(NonZeroU64::MIN))
    }

    /// Returns the stored form.
    pub fn get_bits(self) -> u64 {
        self.0.get()
    }
}

fn visit_transfer_elements(transfer: &api::Transfer, mut add_element: impl FnMut(ElementKind, &[u8], u64)) {
    match &transfer.funding {
        Some(Funding::Payer(payer)) => add_element(ElementKind::Payer, &payer.key, payer.minimum.cast_unsigned()),
        Some(Funding::HoldId(hold_id)) => add_element(ElementKind::HoldId, hold_id, 0),
        None => {}
    }
    if transfer.top_up {
        add_element(ElementKind::TopUp, &[], 0);
    }
    for credit in &transfer.credits {
        add_element(ElementKind::Credit, &credit.key, credit.amount);
        if let Some(group) = credit.group {
            add_element(ElementKind::CreditGroup, &[], group.into());
        }
        if credit.require_existing {
            add_element(ElementKind::RequireExisting, &[], 0);
        }
        for header in &credit.headers {
            add_element(ElementKind::Header, header.key.as_bytes(), xxh3_64(&header.value));
        }
    }
    if let Some(hold) = &transfer.new_hold {
        add_element(ElementKind::NewHold, &hold.id, hold.amount);
        add_element(ElementKind::Timeout, &[], hold.timeout_ms);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use api::{AppendRequest, Condition, NewRecord};

    use super::*;

    #[test]
    fn every_difference_in_records_or_conditions_changes_the_fingerprint() {
        let put = || NewRecord::put("a", "1");
        let record_lists = [
            vec![put()],
            vec![put(), put()],
            vec![put(), NewRecord::put("b", "1")],
            vec![NewRecord::put("b", "1"), put()],
            vec![NewRecord::put("a1", "")],
            vec![NewRecord::put("a", "")],
            vec![NewRecord::delete("a")],
            vec![NewRecord::add_to_balance("a", 0, None)],
            vec![NewRecord::add_to_balance("a", 1, None)],
            vec![NewRecord::add_to_balance("a", 1, Some(0))],
            vec![NewRecord::add_to_balance("a", 1, Some(1))],
            vec![put().with_expiry()],
            vec![put().with_header("h", "1")],
            vec![put().with_header("h", "2")],
        ];
        let condition_lists = [
            vec![],
            vec![Condition::require_absent("a")],
            vec![Condition::require_absent("b")],
            vec![Condition::require_version("a", 0)],
            vec![Condition::require_version("a", 1)],
            vec![Condition::require_next_offset(0)],
        ];
        let mut fingerprints = BTreeSet::new();
        for records in &record_lists {
            for conditions in &condition_lists {
                let request = AppendRequest { conditions: conditions.clone(), ..AppendRequest::new(records.clone()) };
                assert!(fingerprints.insert(Fingerprint::from_request(&request).get_bits()), "{request:?}");
            }
        }
    }

    #[test]
    fn fingerprint_is_frozen_and_ignores_the_fields_of_an_attempt() {
        let records = [NewRecord::add_to_balance("alice", -5, Some(0)), NewRecord::put("p", "v").with_expiry()];
        let request = AppendRequest { conditions: vec![Condition::require_absent("p")], ..AppendRequest::new(records) };
        let attempt = AppendRequest {
            group: Some(1),
            min_copies: 2,
            generation: 3,
            confirmed_sequence: 4,
            no_forward: true,
            writer: "other".into(),
            ..request.clone()
        };
        for request in [request, attempt] {
            assert_eq!(Fingerprint::from_request(&request).get_bits(), 0x9caa5cfa7c39fccc);
        }
    }
}
