//! Payments whose results are kept, so that their repeats can be checked.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tokio::task::JoinHandle;

use crate::*;

/// The first offset and the balances of an applied payment, or the text of its refusal.
type PaymentResult = Result<(u64, Vec<i64>), String>;

pub struct Payment {
    pub request: AppendRequest,
    pub result: PaymentResult,
}

impl Payment {
    /// Sends the payment again. Returns false if the group took it for a new one, and checks its result otherwise.
    pub async fn is_remembered(&self, client: &Client) -> bool {
        let (result, is_deduplicated) = send_request(client, &self.request).await;
        assert!(!is_deduplicated || result == self.result, "{result:?}, expected {:?}", self.result);
        is_deduplicated
    }
}

async fn send_request(client: &Client, request: &AppendRequest) -> (PaymentResult, bool) {
    match client.append(request.clone()).await {
        Ok(reply) => (Ok((reply.first_offset, reply.balances)), reply.deduplicated),
        Err(error) if error.code() == ErrorCode::Overdraft => (Err(error.message), error.deduplicated),
        Err(error) => panic!("{error}"),
    }
}

/// Sends the payments `numbers` to the first `group_count` groups. Every seventh is declined.
pub async fn send_payments(client: &Client, group_count: u32, numbers: Range<u32>) -> Vec<Payment> {
    let payments = numbers.map(async |number| {
        let delta = if number % 7 == 6 { -(1 << 50) } else { number.into() };
        let records = [
            NewRecord::add_to_balance(format!("account/{}", number % 3), delta, Some(0)),
            NewRecord::put(format!("payment/{number}"), format!("details {number}"))
                .with_expiry()
                .with_header("shop", "17"),
        ];
        let request = AppendRequest { group: Some(number % group_count), ..AppendRequest::new(records) };
        let request = request.with_idempotency_key(format!("order-{number}"));
        Payment { result: send_request(client, &request).await.0, request }
    });
    join_all(payments).await
}

/// Sends payments to all groups until it is stopped.
pub struct PaymentLoad {
    is_stopped: Arc<AtomicBool>,
    task: JoinHandle<Vec<Payment>>,
}

impl PaymentLoad {
    pub fn start(client: &Client) -> Self {
        let (client, is_stopped) = (client.clone(), Arc::new(AtomicBool::new(false)));
        let stop_flag = is_stopped.clone();
        let task = tokio::spawn(async move {
            let mut payments = Vec::new();
            while !stop_flag.load(Relaxed) {
                let first_number = payments.len() as u32;
                payments
                    .extend(send_payments(&client, client.get_group_count(), first_number..first_number + 20).await);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            payments
        });
        Self { is_stopped, task }
    }

    pub async fn stop_load(self) -> Vec<Payment> {
        self.is_stopped.store(true, Relaxed);
        self.task.await.unwrap()
    }
}
