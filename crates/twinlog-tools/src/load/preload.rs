//! Funds every account, and writes `load.preload_payments` payments, as fast as the cluster takes them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use twinlog_client::Client;
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{AppendRequest, ErrorCode, NewRecord};

use super::{LoadContext, generator::OperationGenerator, run_on_own_thread};
use crate::{
    load_processes::count_clients_per_process,
    payment::{OPENING_BALANCE, Payment, compute_delta},
    records::{LEDGER_KEY_PREFIX, RecordFactory, RecordId, get_account_key, get_key_of_account},
};

const MAX_THREAD_COUNT: u32 = 8;
const MIN_FUNDING_CALLS_IN_FLIGHT: usize = 8;
const NODES_PER_FUNDING_CALL: usize = 16;
const PAYMENTS_IN_FLIGHT: usize = 512;
const ACCOUNTS_PER_APPEND: usize = 512;
/// This many accounts are sorted into their groups at once.
const ACCOUNTS_PER_ROUND: u32 = 1 << 20;
/// The preload fails if one call is refused for this long.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// One thread's share of the preload.
struct Preloader {
    context: Arc<LoadContext>,
    client: Client,
    thread_index: u32,
    thread_count: u32,
}

/// Runs the preload, and returns for each group the accounts whose balance is no longer the opening balance.
pub async fn preload_accounts(context: &Arc<LoadContext>) -> Result<Vec<Vec<(u32, i64)>>> {
    let key_count = context.plan.workload.load.key_count;
    let fund_accounts = async move |preloader: Preloader| {
        let create_record = |factory: &mut RecordFactory, key| {
            NewRecord::put(factory.build_key(get_account_key(key)), OPENING_BALANCE.to_string())
        };
        preloader.fund_accounts(key_count, |key| preloader.context.key_space.find_group(key), create_record).await
    };
    run_preloaders(context, fund_accounts).await?;
    let changes: Arc<[AtomicI64]> = (0..key_count).map(|_| AtomicI64::new(0)).collect();
    let shared_changes = changes.clone();
    run_preloaders(context, async move |preloader| preloader.write_payments(&shared_changes).await).await?;

    let mut balances = vec![Vec::new(); context.plan.metadata.groups.len()];
    for (key, change) in (0..).zip(changes.iter().map(|change| change.load(Relaxed))) {
        if change != 0 {
            balances[context.key_space.find_group(key) as usize].push((get_account_key(key), OPENING_BALANCE + change));
        }
    }
    Ok(balances)
}

/// Gives every account of transfers its opening balance. From format version 7 on, it then declares their ledger, and
/// gives each account the minimum 0.
pub async fn preload_ledger(context: &Arc<LoadContext>) -> Result<()> {
    let (accounts, prefix) = (context.plan.get_accounts(), &LEDGER_KEY_PREFIX[..]);
    let set_balance = move |key, account| NewRecord::put(key, accounts.get_opening_balance(account).to_string());
    if !context.plan.metadata.allows_format_version(ClusterVersion::V7) {
        return write_accounts(context, set_balance).await;
    }
    let client = context.create_client().with_timeout(CALL_TIMEOUT);
    // That of an earlier run would refuse the opening balances.
    client.remove_ledger(prefix).await.context("cannot remove the ledger of an earlier run")?;
    write_accounts(context, set_balance).await?;
    client.declare_ledger(prefix).await.context("cannot declare the ledger")?;
    write_accounts(context, |key, _| NewRecord::set_account_minimum(key, 0)).await
}

/// Appends the record that `create_record` returns for the key and the index of each account of transfers.
async fn write_accounts(
    context: &Arc<LoadContext>,
    create_record: impl Fn(Bytes, u32) -> NewRecord + Clone + Send + 'static,
) -> Result<()> {
    let accounts = context.plan.get_accounts();
    let fund_accounts = async move |preloader: Preloader| {
        let find_group = |account| {
            accounts.find_fixed_group(account).unwrap_or_else(|| preloader.context.key_space.find_group(account))
        };
        let create_record =
            |factory: &mut RecordFactory, account| create_record(factory.build_ledger_key(account), account);
        preloader.fund_accounts(accounts.get_count(), find_group, create_record).await
    };
    run_preloaders(context, fund_accounts).await
}

async fn run_preloaders(
    context: &Arc<LoadContext>,
    run: impl AsyncFnOnce(Preloader) -> Result<()> + Clone + Send + 'static,
) -> Result<()> {
    let thread_count = (std::thread::available_parallelism()?.get() as u32).div_ceil(4).min(MAX_THREAD_COUNT);
    let thread_count = thread_count.min(count_clients_per_process(context.plan.metadata.nodes.len()));
    let start_thread = |thread_index| {
        let (context, run) = (context.clone(), run.clone());
        run_on_own_thread(format!("preload-{thread_index}"), async move || {
            run(Preloader { client: context.create_client(), context, thread_index, thread_count }).await
        })
    };
    try_join_all((0..thread_count).map(start_thread)).await.map(drop).context("the preload failed")
}

impl Preloader {
    async fn fund_accounts(
        &self,
        key_count: u32,
        find_group: impl Fn(u32) -> u32,
        create_record: impl Fn(&mut RecordFactory, u32) -> NewRecord,
    ) -> Result<()> {
        let mut factory = RecordFactory::new(0);
        let in_flight_count =
            (self.context.plan.metadata.nodes.len() / NODES_PER_FUNDING_CALL).max(MIN_FUNDING_CALLS_IN_FLIGHT);
        let round_starts = (0..key_count).step_by(ACCOUNTS_PER_ROUND as usize);
        for first_key in round_starts.skip(self.thread_index as usize).step_by(self.thread_count as usize) {
            let keys = first_key..key_count.min(first_key + ACCOUNTS_PER_ROUND);
            let mut keys: Vec<_> = keys.map(|key| (find_group(key), key)).collect();
            keys.sort_unstable();
            let batches = keys.chunk_by(|a, b| a.0 == b.0).flat_map(|keys| keys.chunks(ACCOUNTS_PER_APPEND));
            let requests = batches.map(|batch| {
                let records = batch.iter().map(|&(_, key)| create_record(&mut factory, key));
                AppendRequest { group: Some(batch[0].0), ..AppendRequest::new(records) }
            });
            let fund_batch = async |request| self.append_until_decided(request).await.map(drop);
            stream::iter(requests).map(Ok).try_for_each_concurrent(in_flight_count, fund_batch).await?;
        }
        Ok(())
    }

    /// Adds the amount of each accepted payment to the element of `changes` for its account.
    async fn write_payments(&self, changes: &[AtomicI64]) -> Result<()> {
        let (workload, key_space) = (&self.context.plan.workload, &self.context.key_space);
        let indexes = (self.thread_index..workload.load.preload_payments).step_by(self.thread_count as usize);
        // The streams of a load have IDs below 2^31 plus their number.
        let stream_id = rand::random_range(3 << 30..u32::MAX);
        let mut generator = OperationGenerator::new(workload, key_space, !self.thread_index);
        let mut factory = RecordFactory::new(workload.seed);
        let payments = indexes.map(|index| {
            let key = generator.draw_key(0);
            let payment = Payment {
                id: RecordId::new(stream_id, index as usize, 1),
                group: key_space.find_group(key),
                account: get_account_key(key),
                value_bytes: generator.draw_value_bytes(),
            };
            (payment, payment.build_request(&mut factory))
        });
        let write_payment = async |(payment, request): (Payment, AppendRequest)| {
            if self.append_until_decided(request).await? {
                let key = get_key_of_account(payment.account);
                changes[key as usize].fetch_add(compute_delta(workload.seed, payment.id), Relaxed);
            }
            Ok(())
        };
        stream::iter(payments).map(Ok).try_for_each_concurrent(PAYMENTS_IN_FLIGHT, write_payment).await
    }

    /// Returns true once `request` is applied, and false once it is declined.
    async fn append_until_decided(&self, request: AppendRequest) -> Result<bool> {
        use ErrorCode::{DeadlineExceeded, Overdraft, Overloaded, Unavailable};
        let start = Instant::now();
        loop {
            let Err(error) = self.client.append(request.clone()).await else { return Ok(true) };
            // A funding that is repeated after an unknown outcome could overwrite a later payment.
            let is_repeatable = error.is_not_applied() || !request.idempotency_key.is_empty();
            match error.code() {
                Overdraft => return Ok(false),
                Overloaded | Unavailable | DeadlineExceeded if is_repeatable && start.elapsed() < CALL_TIMEOUT => {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                _ => return Err(error.into()),
            }
        }
    }
}
