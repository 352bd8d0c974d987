//! A card payment: authorization, then capture or void, and refunds.

use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use twinlog_client::{AppendRequest, Condition, Credit, GetRequest, NewHold, NewRecord, Payer};

use crate::{Ledger, TransferResult, check_amount, format_account_key, format_fee_key, join_names};

/// The operator keeps this fraction of each capture, rounded down.
const FEE_DIVISOR: u64 = 100;

/// Identifies a payment.
#[derive(Clone, Debug, clap::Args)]
pub struct Order {
    /// The ID of the order, unique among those of the payer
    #[arg(long = "order", id = "order")]
    pub id: String,
    /// The payer's account
    #[arg(long)]
    pub payer: String,
}

/// What a merchant has taken of an authorization.
#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
#[group(skip)]
pub struct Capture {
    /// The merchant's account
    #[arg(long)]
    pub merchant: String,
    /// It includes the fee. What exceeds the authorization, such as a tip, comes from the payer's balance
    #[arg(long, allow_negative_numbers = true)]
    pub amount: i64,
}

impl Order {
    fn format_key(&self, prefix: &str) -> anyhow::Result<String> {
        join_names(prefix, &[&self.payer, &self.id])
    }
}

impl Ledger {
    /// Reserves `amount` of the payer. Without a capture, it returns after `timeout`.
    pub async fn authorize_payment(
        &self,
        order: &Order,
        amount: i64,
        timeout: Duration,
    ) -> anyhow::Result<TransferResult> {
        let hold = NewHold::new(order.format_key("")?, check_amount(amount)?, timeout);
        let request = AppendRequest::new_hold(Payer::new(format_account_key(&order.payer)?), hold);
        self.execute_step(order.format_key("authorize/")?, request).await
    }

    /// Changes the reserved amount to `amount`, as a hotel does for a longer stay. It then returns after `timeout`.
    pub async fn raise_authorization(
        &self,
        order: &Order,
        amount: i64,
        timeout: Duration,
    ) -> anyhow::Result<TransferResult> {
        let hold = NewHold::new(order.format_key("")?, check_amount(amount)?, timeout);
        let request = AppendRequest::new_void(self.find_account_group(&order.payer)?, hold.id.clone());
        self.execute_step(order.format_key(&format!("raise/{amount}/"))?, request.with_top_up().with_hold(hold)).await
    }

    /// Pays the merchant and the fee from the authorization, and returns the rest to the payer.
    pub async fn capture_payment(&self, order: &Order, capture: &Capture) -> anyhow::Result<TransferResult> {
        let (group, amount) = (self.find_account_group(&order.payer)?, check_amount(capture.amount)?);
        let fee = amount / FEE_DIVISOR;
        let credits = [
            Credit::new(format_account_key(&capture.merchant)?, amount - fee),
            Credit::new(format_fee_key(group), fee).with_group(group),
        ];
        let credits = credits.into_iter().filter(|credit| credit.amount > 0);
        let payment_key = order.format_key("payment/")?;
        let request = AppendRequest {
            conditions: vec![Condition::require_absent(payment_key.clone())],
            records: vec![NewRecord::put(payment_key, serde_json::to_vec(capture)?)],
            ..AppendRequest::new_capture(group, order.format_key("")?, credits).with_top_up()
        };
        self.execute_step(order.format_key("capture/")?, request).await
    }

    /// Returns the whole authorization to the payer.
    pub async fn void_payment(&self, order: &Order) -> anyhow::Result<TransferResult> {
        let request = AppendRequest::new_void(self.find_account_group(&order.payer)?, order.format_key("")?);
        self.execute_step(order.format_key("void/")?, request).await
    }

    /// Returns `amount` from the merchant to the payer. All refunds of a payment together cannot exceed its capture.
    pub async fn refund_payment(&self, order: &Order, refund_id: &str, amount: i64) -> anyhow::Result<TransferResult> {
        let credit = Credit::new(format_account_key(&order.payer)?, check_amount(amount)?);
        let group = Some(self.find_account_group(&order.payer)?);
        let mut reply =
            self.client.get(GetRequest { group, ..GetRequest::new([order.format_key("payment/")?]) }).await?;
        let record = reply.results.remove(0).record.with_context(|| format!("order {:?} is not captured", order.id))?;
        let capture: Capture = serde_json::from_slice(&record.value)?;
        // An idempotency key belongs to one group, and the merchants of two orders can be in different ones.
        let order_key = join_names("refund-order/", &[&order.payer, refund_id])?;
        let binding = AppendRequest::new([NewRecord::put(order_key.clone(), order.id.clone())]);
        self.execute_step(order_key, AppendRequest { group, ..binding }).await?;
        // The counter is in the merchant's group, so it commits with the debit.
        let counter = NewRecord::add_to_balance(order.format_key("refunds/")?, -amount, Some(-capture.amount));
        let request = AppendRequest {
            group: Some(self.find_account_group(&capture.merchant)?),
            records: vec![counter],
            ..AppendRequest::new_transfer(Payer::new(format_account_key(&capture.merchant)?), [credit])
        };
        self.execute_step(join_names("refund/", &[&order.payer, refund_id])?, request).await
    }
}
