//! The load of transfers, holds and snapshots, on groups that the other load does not use.

mod records;
mod snapshot;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use prost::Message;
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use crate::api::{self, call::Request as WireRequest, call_reply::Result as WireReply, transfer::Funding};
use crate::history::{Event, Route};
use crate::ledger_history::{Credit, LedgerEvent, Transfer, TransferReply};
use crate::load::Load;

const WORKER_COUNT: u64 = 8;
const ACCOUNT_COUNT: u32 = 4;
const MAX_ATTEMPT_COUNT: usize = 6;
const MAX_HOLD_TIMEOUT_MS: u64 = 1000;
const TRANSFER_INTERVAL: Duration = Duration::from_millis(20);
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(300);

pub struct LedgerLoad {
    pub load: Arc<Load>,
    pub groups: Vec<u32>,
}

impl LedgerLoad {
    /// Runs transfers and snapshots until the other load stops.
    pub async fn run_operations(self: Arc<Self>, seed: u64) {
        let workers = (0..WORKER_COUNT).map(async |index| {
            let mut rng = StdRng::seed_from_u64(seed * WORKER_COUNT + index);
            while !self.load.is_stopping() {
                self.run_transfer(&mut rng).await;
                sleep(TRANSFER_INTERVAL).await;
            }
        });
        let snapshots = async {
            while !self.load.is_stopping() {
                self.record_snapshot().await;
                sleep(SNAPSHOT_INTERVAL).await;
            }
        };
        tokio::join!(futures::future::join_all(workers), snapshots);
    }

    /// Records a snapshot without a credit in transit and without a hold that has a deadline, and then each log.
    pub async fn record_final_state(&self, timeout: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            let snapshot = self.record_snapshot().await.filter(|snapshot| snapshot.credits_in_transit.is_empty());
            if snapshot.is_some_and(|snapshot| snapshot.holds.keys().all(|id| id.contains("/rejected/"))) {
                break;
            }
            sleep(SNAPSHOT_INTERVAL).await;
        }
        for &group in &self.groups {
            let mut log = self.read_log(group, 0, 0).await;
            while log.is_none() && Instant::now() < deadline {
                log = self.read_log(group, 0, 0).await;
            }
            let (generation, records) = log.with_context(|| format!("cannot read the log of group {group}"))?;
            self.record_event(LedgerEvent::FinalLog { group, generation, records });
        }
        Ok(())
    }

    fn record_event(&self, event: LedgerEvent) {
        self.load.client.recorder.record_event(Event::Ledger(event));
    }

    /// Sends `request` once, to any node.
    async fn send_request(&self, request: WireRequest, timeout: Duration) -> Option<WireReply> {
        let node_id = *self.load.client.get_node_ids().choose(&mut rand::rng())?;
        let uses_batch = !matches!(request, WireRequest::Append(_)) || rand::random();
        match self.load.client.send_message(Route { node_id, uses_batch, no_forward: false }, request, timeout).await {
            Ok(reply) => Some(reply),
            Err(status) => {
                let bytes = status.metadata().get_bin("twinlog-error-bin")?.to_bytes().ok()?;
                api::Error::decode(bytes).ok().map(WireReply::Error)
            }
        }
    }

    /// Sends a random transfer until it has a final reply, and sometimes once more.
    async fn run_transfer(&self, rng: &mut StdRng) {
        let (mut transfer, request) = self.draw_transfer(rng);
        let reply_count = 1 + usize::from(rng.random_bool(0.2));
        for _ in 0..MAX_ATTEMPT_COUNT {
            let request =
                api::AppendRequest { credit_wait_ms: *[0, 0, 20, 500].choose(rng).unwrap(), ..request.clone() };
            let timeout = Duration::from_millis(*[2, 150, 400, 1000].choose(rng).unwrap());
            transfer.replies.extend(match self.send_request(WireRequest::Append(request), timeout).await {
                Some(WireReply::Append(reply)) => Some(TransferReply::Committed {
                    generation: reply.header.unwrap_or_default().generation,
                    copies: reply.copies,
                    credit_states: reply.credit_states().collect(),
                }),
                Some(WireReply::Error(error)) if error.logged || error.logged_on_one_copy => {
                    Some(TransferReply::Declined {
                        generation: error.header.unwrap_or_default().generation,
                        code: error.code(),
                    })
                }
                _ => None,
            });
            if transfer.replies.len() == reply_count {
                break;
            }
        }
        self.record_event(LedgerEvent::Transfer(transfer));
    }

    fn draw_transfer(&self, rng: &mut StdRng) -> (Transfer, api::AppendRequest) {
        let (id, group) = (format!("{:016x}", rng.random::<u64>()), *self.groups.choose(rng).unwrap());
        let draw_key = |rng: &mut StdRng, prefix: &str| format!("{prefix}-{}", rng.random_range(0..ACCOUNT_COUNT));
        let credit_count = *[0, 1, 1, 1, 2, 8].choose(rng).unwrap();
        let draw_credit = |index| Credit {
            id: format!("{id}/{index}"),
            group: *self.groups.choose(rng).unwrap(),
            key: if rng.random_bool(0.03) { "closed".to_owned() } else { draw_key(rng, "account") },
            amount: rng.random_range(1..10),
        };
        let credits: Vec<_> = (0..credit_count).map(draw_credit).collect();
        let funding = match rng.random_range(0..3) {
            0 => Funding::Payer(api::Payer { key: "external".into(), minimum: i64::MIN }),
            1 => Funding::Payer(api::Payer { key: draw_key(rng, "account").into(), minimum: 0 }),
            _ => Funding::HoldId(draw_key(rng, "hold").into()),
        };
        let has_hold = (credits.is_empty() && matches!(funding, Funding::Payer(_))) || rng.random_bool(0.2);
        let new_hold = has_hold.then(|| api::NewHold {
            id: draw_key(rng, "hold").into(),
            amount: rng.random_range(1..40),
            timeout_ms: rng.random_range(1..MAX_HOLD_TIMEOUT_MS),
        });
        let convert_credit = |credit: &Credit| api::Credit {
            group: Some(credit.group),
            key: credit.key.clone().into(),
            amount: credit.amount as u64,
            require_existing: credit.key == "closed",
            headers: vec![api::Header { key: "id".into(), value: credit.id.clone().into() }],
        };
        let request = api::AppendRequest {
            group: Some(group),
            idempotency_key: id.clone().into(),
            records: vec![api::NewRecord { value: id.clone().into(), ..Default::default() }],
            transfer: Some(api::Transfer {
                funding: Some(funding),
                credits: credits.iter().map(convert_credit).collect(),
                new_hold,
                ..Default::default()
            }),
            ..Default::default()
        };
        (Transfer { id, group, credits, replies: Vec::new() }, request)
    }
}
