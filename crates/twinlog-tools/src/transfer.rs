//! The transfers and holds of a load. Each call has a new idempotency key, and logs an expiring receipt.
//!
//! A call's amount is a function of its ID, so the checker needs no copy of the request.

use std::time::Duration;

use twinlog_proto::v1::{AppendRequest, Credit, NewHold, NewRecord, Payer};

use crate::records::{RECEIPT_KEY, RecordFactory, RecordId, mix_bits};

/// What each transfer and capture pays to the fee account of the payer's group.
pub const FEE: u64 = 1;
pub const HOLD_TIMEOUT: Duration = Duration::from_secs(5);
/// The time from a hold's scheduled time to that of its capture or void.
pub const RESOLUTION_DELAY_US: u64 = 1_000_000;
const CAPTURE_PERCENT: u64 = 85;
const VOID_PERCENT: u64 = 10;
const CUSTOMER_OPENING_BALANCE: i64 = 1_000_000_000;
const MAX_USUAL_AMOUNT: u64 = 100;
/// One of this many transfers and holds asks for [`EXCESSIVE_AMOUNT`], which its payer must decline.
const EXCESSIVE_AMOUNT_PERIOD: u64 = 512;
const EXCESSIVE_AMOUNT: u64 = 1 << 61;

/// The indexes of the ledger's accounts: the customers, the fee account of each group, and the external account.
#[derive(Clone, Copy, Debug)]
pub struct Accounts {
    pub customer_count: u32,
    pub group_count: u32,
}

impl Accounts {
    pub fn get_count(self) -> u32 {
        self.customer_count + self.group_count + 1
    }

    pub fn get_fee_account(self, group: u32) -> u32 {
        self.customer_count + group
    }

    /// Returns the group of an account that is not a customer's. The external account is in group 0.
    pub fn find_fixed_group(self, account: u32) -> Option<u32> {
        Some(account.checked_sub(self.customer_count)? % self.group_count)
    }

    /// Returns the balance after the preload. The sum over all accounts is 0.
    pub fn get_opening_balance(self, account: u32) -> i64 {
        if account + 1 == self.get_count() {
            -CUSTOMER_OPENING_BALANCE * i64::from(self.customer_count)
        } else if account < self.customer_count {
            CUSTOMER_OPENING_BALANCE
        } else {
            0
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TransferAction {
    Pay,
    Hold,
    /// Names the call that has created the hold.
    Capture(RecordId),
    Void(RecordId),
}

/// The arguments of one call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TransferCall {
    /// The ID of the receipt, which is the first record.
    pub id: RecordId,
    pub action: TransferAction,
    pub group: u32,
    pub payer: u32,
    pub payee: u32,
}

fn compute_call_bits(seed: u64, id: RecordId) -> u64 {
    mix_bits(mix_bits(!seed) ^ id.get_bits())
}

/// Returns what the transfer or hold `id` debits.
pub fn compute_debit(seed: u64, id: RecordId) -> u64 {
    let bits = compute_call_bits(seed, id);
    FEE + if bits.is_multiple_of(EXCESSIVE_AMOUNT_PERIOD) {
        EXCESSIVE_AMOUNT
    } else {
        1 + (bits >> 32) % MAX_USUAL_AMOUNT
    }
}

/// Returns what follows the hold `id`, or `None` if it is left to expire.
pub fn choose_resolution(seed: u64, id: RecordId) -> Option<TransferAction> {
    let percent = mix_bits(compute_call_bits(seed, id)) % 100;
    let action = if percent < CAPTURE_PERCENT { TransferAction::Capture(id) } else { TransferAction::Void(id) };
    (percent < CAPTURE_PERCENT + VOID_PERCENT).then_some(action)
}

impl TransferCall {
    /// Returns the amount for the payee, if there is one. About half of the captures take only a part of their hold.
    pub fn compute_payee_amount(self, seed: u64) -> Option<u64> {
        let debit = compute_debit(seed, self.id);
        match self.action {
            TransferAction::Pay => Some(debit - FEE),
            TransferAction::Capture(hold_id) => Some(debit.min(compute_debit(seed, hold_id)) - FEE),
            TransferAction::Hold | TransferAction::Void(_) => None,
        }
    }

    /// Returns the request, which is the same for every attempt.
    pub fn build_request(
        self,
        factory: &mut RecordFactory,
        accounts: Accounts,
        payee_group: u32,
        value_bytes: u32,
    ) -> AppendRequest {
        let (seed, group, receipt_key) = (factory.get_seed(), self.group, factory.build_receipt_key(self.id));
        let credits = self.compute_payee_amount(seed).map_or(Vec::new(), |amount| {
            let fee = Credit::new(factory.build_ledger_key(accounts.get_fee_account(group)), FEE).with_group(group);
            vec![Credit::new(factory.build_ledger_key(self.payee), amount).with_group(payee_group), fee]
        });
        let request = match self.action {
            TransferAction::Pay => {
                AppendRequest::new_transfer(Payer::new(factory.build_ledger_key(self.payer)), credits)
            }
            TransferAction::Hold => {
                let hold = NewHold::new(factory.build_hold_id(self.id), compute_debit(seed, self.id), HOLD_TIMEOUT);
                AppendRequest::new_hold(Payer::new(factory.build_ledger_key(self.payer)), hold)
            }
            TransferAction::Capture(hold_id) | TransferAction::Void(hold_id) => {
                AppendRequest::new_capture(group, factory.build_hold_id(hold_id), credits)
            }
        };
        let receipt =
            NewRecord::put(receipt_key.clone(), factory.build_value(self.id, RECEIPT_KEY, value_bytes as usize));
        AppendRequest {
            group: Some(group),
            records: vec![receipt.with_expiry()],
            idempotency_key: receipt_key,
            ..request
        }
    }
}
