//! Constructors and accessors of transfers, holds and system records.

use std::time::Duration;

use bytes::Bytes;

use crate::limits::REJECTED_CREDIT_PREFIX;
use crate::v1::{
    AppendRequest, ClusterMetadata, Credit, Header, Hold, NewHold, Payer, Record, Transfer, system_record::Row,
    transfer::Funding,
};

impl Payer {
    /// Creates a payer whose balance must not fall below 0.
    pub fn new(key: impl Into<Bytes>) -> Self {
        Self { key: key.into(), minimum: 0 }
    }

    /// Creates a payer without a minimum: an external account, through which money enters the ledger.
    pub fn new_external(key: impl Into<Bytes>) -> Self {
        Self { key: key.into(), minimum: i64::MIN }
    }
}

impl Credit {
    /// Creates a credit to the group that `key` selects.
    pub fn new(key: impl Into<Bytes>, amount: u64) -> Self {
        Self { key: key.into(), amount, ..Self::default() }
    }

    /// Names the group of the key.
    pub fn with_group(self, group: u32) -> Self {
        Self { group: Some(group), ..self }
    }

    /// Adds a header.
    pub fn with_header(mut self, key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        self.headers.push(Header { key: key.into(), value: value.into() });
        self
    }

    /// Returns the named group, or the one that the key selects. A credit of a valid request has one.
    pub fn resolve_group(&self, metadata: &ClusterMetadata) -> Option<u32> {
        self.group.or_else(|| metadata.find_group(&self.key))
    }

    fn estimate_memory_bytes(&self) -> usize {
        size_of_val(self) + self.key.len() + size_of_val(&self.headers[..]) + Header::sum_bytes(&self.headers)
    }
}

impl NewHold {
    /// Creates a hold whose `timeout` is rounded up to milliseconds.
    pub fn new(id: impl Into<Bytes>, amount: u64, timeout: Duration) -> Self {
        Self {
            id: id.into(),
            amount,
            timeout_ms: timeout.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX),
        }
    }
}

impl Hold {
    /// Returns the credit that pays this hold of `group`, with its headers, to `payee_key`. The hold's own account is in
    /// `group`, the payer of a rejected credit in the group of its debit, and any other in the group that its key selects.
    pub fn create_refund(&self, group: u32, payee_key: impl Into<Bytes>) -> Credit {
        let credit = Credit::new(payee_key, self.amount);
        let payer_group = self.parse_source_group().filter(|_| self.get_payer() == Some(&credit.key));
        let group = payer_group.or((credit.key == self.key).then_some(group));
        Credit { group, headers: self.headers.clone(), ..credit }
    }

    /// Returns the payer of a rejected credit, if the caller may read it, the debit has format version 7 and is no refund.
    pub fn get_payer(&self) -> Option<&Bytes> {
        self.debit.as_ref().map(|debit| &debit.payer).filter(|payer| !payer.is_empty())
    }

    /// Returns the group in the ID of a rejected credit.
    fn parse_source_group(&self) -> Option<u32> {
        str::from_utf8(&self.id).ok()?.strip_prefix(REJECTED_CREDIT_PREFIX)?.split('/').next()?.parse().ok()
    }

    /// Returns whether this is a credit that its account has rejected.
    pub fn is_rejected_credit(&self) -> bool {
        self.id.starts_with(REJECTED_CREDIT_PREFIX.as_bytes())
    }
}

impl Transfer {
    /// Returns the sum of the credits and the new hold. For a valid request it is at most `i64::MAX`.
    pub fn compute_debit(&self) -> u128 {
        let amounts = self.credits.iter().map(|credit| credit.amount);
        amounts.chain(self.new_hold.iter().map(|hold| hold.amount)).map(u128::from).sum()
    }

    /// Returns the payer, unless a hold funds the transfer.
    pub fn get_payer(&self) -> Option<&Payer> {
        if let Some(Funding::Payer(payer)) = &self.funding { Some(payer) } else { None }
    }

    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        let funding_bytes = self.funding.as_ref().map_or(0, Funding::encoded_len);
        let credit_bytes: usize = self.credits.iter().map(Credit::estimate_memory_bytes).sum();
        let prefix_bytes: usize = self.hold_key_prefixes.iter().map(|prefix| size_of_val(prefix) + prefix.len()).sum();
        size_of_val(self)
            + funding_bytes
            + credit_bytes
            + prefix_bytes
            + self.new_hold.as_ref().map_or(0, |hold| hold.id.len())
    }
}

/// Each of these requests needs [`AppendRequest::with_idempotency_key`].
impl AppendRequest {
    /// Creates a request that debits `payer` by the sum of `credits`.
    pub fn new_transfer(payer: Payer, credits: impl IntoIterator<Item = Credit>) -> Self {
        Self::from_funding(Funding::Payer(payer), credits)
    }

    /// Creates a request that moves an amount from the balance of `payer` into `hold`.
    pub fn new_hold(payer: Payer, hold: NewHold) -> Self {
        Self::new_transfer(payer, []).with_hold(hold)
    }

    /// Creates a request that closes a hold of `group`, pays `credits` from it, and returns the rest to its key.
    pub fn new_capture(group: u32, hold_id: impl Into<Bytes>, credits: impl IntoIterator<Item = Credit>) -> Self {
        Self { group: Some(group), ..Self::from_funding(Funding::HoldId(hold_id.into()), credits) }
    }

    /// Creates a request that closes a hold of `group`, and returns its amount to its key.
    pub fn new_void(group: u32, hold_id: impl Into<Bytes>) -> Self {
        Self::new_capture(group, hold_id, [])
    }

    /// Makes the transfer also fund `hold`. In a capture, that keeps a part of the amount reserved.
    pub fn with_hold(mut self, hold: NewHold) -> Self {
        self.transfer.get_or_insert_default().new_hold = Some(hold);
        self
    }

    /// Lets a capture exceed its hold, by a debit of the hold's account.
    pub fn with_top_up(mut self) -> Self {
        self.transfer.get_or_insert_default().top_up = true;
        self
    }

    fn from_funding(funding: Funding, credits: impl IntoIterator<Item = Credit>) -> Self {
        let transfer =
            Transfer { funding: Some(funding), credits: credits.into_iter().collect(), ..Transfer::default() };
        Self { transfer: Some(Box::new(transfer)), ..Self::default() }
    }
}

impl Record {
    /// Returns the row of a system record.
    pub fn get_system_row(&self) -> Option<&Row> {
        self.system.as_ref()?.row.as_ref()
    }
}
