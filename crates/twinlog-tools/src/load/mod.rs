//! The open-loop load generator. Each thread has its own runtime, connections and stream.

mod context;
mod generator;
mod key_space;
mod plan;
mod preload;
mod recorder;
mod repeats;
mod side_streams;
mod steal_time;
mod thread_share;
mod transfers;
mod unary;

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{mpsc, oneshot};
use twinlog_client::Client;
use twinlog_net::PreciseTimer;
use twinlog_proto::v1::{call::Request, call_reply::Result as CallResult};

pub use self::{
    context::LoadContext,
    generator::ArrivalTimes,
    key_space::KeySpace,
    plan::{GroupCursor, LoadPlan},
    preload::{preload_accounts, preload_ledger},
    side_streams::run_followers,
};
use self::{
    generator::{OperationGenerator, PlannedOperation},
    recorder::{CallTime, MIX_READ_RECORDS, Recorder},
    steal_time::CpuTicks,
    thread_share::ThreadShare,
    unary::UnaryClient,
};
use crate::{
    history::{OperationKind, Stream, StreamRole},
    lock_mutex,
    records::get_account_key,
    wait::wait_until,
    workload::ClientKind,
};

/// A client wakes up at most this often, and then sends everything that is due. The wait counts as latency.
pub const MIN_WAKE_INTERVAL_US: u64 = 100;
/// A client that is behind its schedule handles replies after this many operations.
const MAX_BURST_OPERATIONS: usize = 512;
/// How long after the timeout of its last call a client waits for the result.
const DRAIN_MARGIN: Duration = Duration::from_secs(30);

/// Live counts for the progress display.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<[AtomicU64; 2]>);

/// The client of a system under load.
pub trait Submitter {
    /// Sends `request`, and calls `callback` once with its result.
    fn submit_request(&self, request: Request, timeout: Duration, callback: impl FnOnce(CallResult) + Send + 'static);

    /// Like [`Self::submit_request`], and also passes the time for which the request has waited unsent for a permit.
    fn submit_with_wait_time(
        &self,
        request: Request,
        timeout: Duration,
        callback: impl FnOnce(CallResult, Duration) + Send + 'static,
    ) {
        self.submit_request(request, timeout, |result| callback(result, Duration::ZERO));
    }
}

impl Submitter for Client {
    fn submit_request(&self, request: Request, timeout: Duration, callback: impl FnOnce(CallResult) + Send + 'static) {
        self.submit(request, timeout, callback);
    }
}

/// A client whose calls are recorded in one stream.
struct RecordingClient<S = Client> {
    client: S,
    recorder: Arc<Mutex<Recorder>>,
    timeout: Duration,
}

impl Progress {
    fn add_answers(&self, count: u64) {
        self.0[0].fetch_add(count, Ordering::Relaxed);
    }

    fn add_miss(&self) {
        self.0[1].fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the numbers of answered and of missed calls.
    pub fn get_counts(&self) -> [u64; 2] {
        self.0.each_ref().map(|counter| counter.load(Ordering::Relaxed))
    }
}

/// Offers this machine's share of the load to the cluster, and returns its streams once every call has a result.
pub async fn run_load(context: &Arc<LoadContext>) -> Result<Vec<Stream>> {
    let direct_context = context.clone();
    let run_direct_calls = async move || side_streams::run_direct_calls(&direct_context).await;
    let (mut streams, direct_stream) =
        tokio::try_join!(run_cluster_clients(context), run_on_own_thread("load-direct".into(), run_direct_calls))?;
    streams.push(direct_stream);
    Ok(streams)
}

async fn run_cluster_clients(context: &Arc<LoadContext>) -> Result<Vec<Stream>> {
    let (plan, shared) = (&context.plan, context.clone());
    if plan.workload.load.client == ClientKind::Library {
        return run_clients(context, async move || Ok(shared.create_client())).await;
    }
    let client_count = plan.workload.load.clients.div_ceil(plan.machine_count);
    let next_rotation = Arc::new(AtomicUsize::new((plan.machine_index * client_count) as usize));
    let connect = async move || {
        let rotation = next_rotation.fetch_add(1, Ordering::Relaxed);
        Ok(UnaryClient::new(shared.network.clone(), &shared.plan.metadata, rotation))
    };
    run_clients(context, connect).await
}

/// Runs this machine's clients. Each of their threads calls `connect`.
pub async fn run_clients<S: Submitter>(
    context: &Arc<LoadContext>,
    connect: impl AsyncFnOnce() -> Result<S> + Clone + Send + 'static,
) -> Result<Vec<Stream>> {
    let plan = &context.plan;
    let start_thread = |share: ThreadShare| {
        let (context, connect) = (context.clone(), connect.clone());
        let name = format!("load-{}-{}", share.client_index, share.thread_index);
        run_on_own_thread(name, async move || run_client(&context, share, connect().await?).await)
    };
    let core_count = std::thread::available_parallelism()?.get() as u32;
    let read_first_ticks = async {
        context.cancellation.run_until_cancelled(context.clock.sleep_until(plan.workload.get_time_us(0.0))).await;
        Ok(CpuTicks::read_current())
    };
    let threads = try_join_all(ThreadShare::list_shares(plan, core_count).into_iter().map(start_thread));
    let (mut streams, first_ticks) = tokio::try_join!(threads, read_first_ticks)?;
    let steal_percent = first_ticks.and_then(|start| CpuTicks::read_current()?.compute_steal_percent(start));
    streams.iter_mut().for_each(|stream| stream.steal_percent = steal_percent);
    Ok(streams)
}

/// Runs the future that `create_future` returns on a new thread with a single-threaded runtime.
pub fn run_on_own_thread<T: Send + 'static, F: AsyncFnOnce() -> Result<T> + Send + 'static>(
    name: String,
    create_future: F,
) -> impl Future<Output = Result<T>> + use<T, F> {
    let (sender, receiver) = oneshot::channel();
    let thread = std::thread::Builder::new().name(name).spawn(move || {
        let run_future =
            || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(create_future());
        drop(sender.send(run_future()));
    });
    async move {
        thread.context("cannot start a thread")?;
        receiver.await.context("a load thread has panicked")?
    }
}

async fn run_client(context: &LoadContext, share: ThreadShare, submitter: impl Submitter) -> Result<Stream> {
    let client_index = share.client_index;
    let workload = &context.plan.workload;
    let client = RecordingClient::new(context, StreamRole::Load, share.get_stream_index(), submitter);
    let mut generator = OperationGenerator::new(workload, &context.key_space, client_index);
    let arrivals = ArrivalTimes::new(workload, client_index, workload.load.clients);
    client.lock_recorder().stream.operations = context.take_history_buffer();
    let mut arrivals = arrivals.peekable();
    // Holds at most one element for each call in flight.
    let (transfer_sender, mut transfer_receiver) = mpsc::unbounded_channel();
    let mut timer = PreciseTimer::new()?;
    let mut first_cpu_time = None;
    let submit_arrivals = async {
        let (mut wake_us, mut resolutions) = (0, VecDeque::new());
        while let Some(next_us) = arrivals.peek().filter(|_| !context.cancellation.is_cancelled()) {
            timer.sleep_until(context.clock.get_instant(wake_us.max(*next_us))).await?;
            let start_us = context.clock.get_time_us();
            wake_us = start_us + MIN_WAKE_INTERVAL_US;
            if first_cpu_time.is_none() && start_us >= workload.get_time_us(0.0) {
                first_cpu_time = Some(read_thread_cpu_time());
            }
            for _ in 0..MAX_BURST_OPERATIONS {
                let Some(scheduled_us) = arrivals.next_if(|time_us| *time_us <= start_us) else { break };
                let operation = generator.draw_operation(scheduled_us);
                let group = context.key_space.find_group(operation.get_key());
                if share.includes_group(&context.plan.metadata, group) {
                    let time = CallTime { scheduled_us, start_us };
                    resolutions.extend(client.submit_planned(
                        context,
                        client_index,
                        group,
                        operation,
                        time,
                        &transfer_sender,
                    ));
                    client.submit_due_resolutions(context, &mut resolutions, time);
                }
            }
        }
        drop(transfer_sender);
        anyhow::Ok(())
    };
    let continue_transfers = async {
        while let Some((get_index, value_bytes)) = transfer_receiver.recv().await {
            let call = client.lock_recorder().start_transfer_append(get_index, value_bytes);
            client.submit_call(call, |_| {});
        }
        Ok(())
    };
    tokio::try_join!(submit_arrivals, continue_transfers)?;
    let cpu_time = first_cpu_time.map_or(Duration::ZERO, |first_time| read_thread_cpu_time() - first_time);
    Ok(Stream { cpu_us: cpu_time.as_micros() as u64, ..client.finish_stream().await? })
}

fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

impl<S: Submitter> RecordingClient<S> {
    fn new(context: &LoadContext, role: StreamRole, index: u32, client: S) -> Self {
        let mix = &context.plan.workload.load.mix;
        let needs_cursors = role == StreamRole::Load && mix.read + mix.transfer > 0.0;
        let cursors = if needs_cursors { context.plan.cursors.clone() } else { Vec::new() };
        let recorder = Recorder::new(context, context.create_stream(role, index), cursors);
        Self { client, recorder: Arc::new(Mutex::new(recorder)), timeout: context.plan.workload.get_timeout() }
    }

    fn lock_recorder(&self) -> MutexGuard<'_, Recorder> {
        lock_mutex(&self.recorder)
    }

    /// For a transfer, sends the index of its get and the size of its values to `transfers` once the get succeeds.
    fn submit_planned(
        &self,
        context: &LoadContext,
        client_index: u32,
        group: u32,
        operation: PlannedOperation,
        time: CallTime,
        transfers: &mpsc::UnboundedSender<(usize, u32)>,
    ) -> Option<transfers::Resolution> {
        let mut recorder = self.lock_recorder();
        let call = match operation {
            PlannedOperation::Append { key, value_bytes } => recorder.start_append(time, group, key, value_bytes),
            PlannedOperation::Get { key, is_account } => {
                let key = if is_account { get_account_key(key) } else { key };
                recorder.start_get(time, OperationKind::Get, group, &[key])
            }
            PlannedOperation::Payment { key, value_bytes, is_offered, is_repeat } => {
                let pool = &context.repeat_pool;
                if is_repeat && let Some(payment) = pool.draw_call(time.start_us, client_index, &mut rand::rng()) {
                    recorder.start_repeat(time, payment)
                } else {
                    let (payment, call) = recorder.start_payment(time, group, get_account_key(key), value_bytes);
                    if is_offered {
                        pool.add_call(time.start_us, client_index, payment);
                    }
                    call
                }
            }
            PlannedOperation::Read { position, .. } => {
                let GroupCursor { start_offset, end_offset, .. } = recorder.get_cursor(group);
                let from_offset = start_offset + (end_offset.saturating_sub(start_offset) as f64 * position) as u64;
                recorder.start_read(time, group, from_offset, MIX_READ_RECORDS)
            }
            PlannedOperation::Transfer { keys, value_bytes } => {
                let distinct_keys = if keys[0] == keys[1] { &keys[..1] } else { &keys };
                let call = recorder.start_get(time, OperationKind::TransferGet, group, distinct_keys);
                drop(recorder);
                let transfers = transfers.clone();
                self.submit_call(call, move |index| _ = transfers.send((index, value_bytes)));
                return None;
            }
            PlannedOperation::RemoteTransfer(transfer) => {
                drop(recorder);
                return self.submit_transfer(context, client_index, group, transfer, time);
            }
        };
        drop(recorder);
        self.submit_call(call, |_| {});
        None
    }

    /// Sends a started call. Its timeout counts from the scheduled time.
    fn submit_call(&self, (index, request): (usize, Request), on_success: impl FnOnce(usize) + Send + 'static) {
        let delay = Duration::from_micros(self.lock_recorder().stream.operations[index].delay_us.into());
        let recorder = self.recorder.clone();
        self.client.submit_with_wait_time(request, self.timeout.saturating_sub(delay), move |result, wait| {
            if !wait.is_zero() {
                lock_mutex(&recorder).stream.operations[index].permit_wait_us = wait.as_micros() as u32;
            }
            if lock_mutex(&recorder).complete_operation(index, result).is_success() {
                on_success(index);
            }
        });
    }

    async fn finish_stream(self) -> Result<Stream> {
        let is_drained = async || self.lock_recorder().in_flight_count == 0;
        wait_until("the client to complete its calls", self.timeout + DRAIN_MARGIN, is_drained).await?;
        Ok(std::mem::take(&mut self.lock_recorder().stream))
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::{ClusterMetadata, Error, HashRangeMap};

    use super::*;
    use crate::workload::Workload;

    struct DelayingSubmitter;

    impl Submitter for DelayingSubmitter {
        fn submit_request(&self, _: Request, _: Duration, callback: impl FnOnce(CallResult) + Send + 'static) {
            callback(CallResult::Error(Error::invalid_argument("rejected by the test")));
        }

        fn submit_with_wait_time(
            &self,
            request: Request,
            timeout: Duration,
            callback: impl FnOnce(CallResult, Duration) + Send + 'static,
        ) {
            self.submit_request(request, timeout, |result| callback(result, Duration::from_micros(700)));
        }
    }

    #[test]
    fn wait_for_a_permit_is_recorded_and_does_not_move_the_start_of_the_call() {
        let workload = Workload::parse_toml(include_str!("../../../../workloads/demo.toml")).unwrap();
        let metadata = ClusterMetadata { hash_ranges: Some(HashRangeMap::create_even(1)), ..Default::default() };
        let context = LoadContext::new(LoadPlan::new(workload, metadata.into()), Default::default()).unwrap();
        let client = RecordingClient::new(&context, StreamRole::Load, 0, DelayingSubmitter);
        let call = client.lock_recorder().start_append(CallTime { scheduled_us: 10, start_us: 30 }, 0, 0, 100);
        client.submit_call(call, |_| {});
        let operation = &client.lock_recorder().stream.operations[0];
        assert_eq!((operation.start_us, operation.delay_us, operation.permit_wait_us), (30, 20, 700));
    }
}
