//! The open-loop load generator. Each client has its own thread, runtime, connections and stream.

mod generator;
mod key_space;
mod recorder;
mod side_streams;

use std::{
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;
use twinlog_client::{Client, ClientConfig};
use twinlog_net::Network;
use twinlog_proto::v1::{ClusterMetadata, call::Request};

pub use self::{generator::ArrivalTimes, key_space::KeySpace, recorder::GroupCursor};
use self::{
    generator::{OperationGenerator, PlannedOperation},
    recorder::{CallTime, MIX_READ_RECORDS, Recorder},
};
use crate::{
    clock::{PreciseTimer, RunClock},
    history::{OperationKind, Stream, StreamRole},
    wait::wait_until,
    workload::Workload,
};

/// A client wakes up at most this often, and then sends everything that is due. The wait counts as latency.
pub const MIN_WAKE_INTERVAL_US: u64 = 100;
/// A client that is behind its schedule handles replies after this many operations.
const MAX_BURST_OPERATIONS: usize = 512;
/// How long after the timeout of its last call a client waits for the result.
const DRAIN_MARGIN: Duration = Duration::from_secs(30);

/// What the streams of one load machine share.
pub struct LoadContext {
    pub workload: Workload,
    pub metadata: Arc<ClusterMetadata>,
    pub network: Network,
    pub key_space: KeySpace,
    /// The state of each group before the load.
    pub cursors: Vec<GroupCursor>,
    pub clock: RunClock,
    pub machine: MachineShare,
    /// The periods in which calls also go straight to both replicas.
    pub direct_periods_us: Vec<Range<u64>>,
    pub progress: Progress,
    /// Ends the load early.
    pub cancellation: CancellationToken,
}

/// The part of the load that one machine offers.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct MachineShare {
    pub index: u32,
    pub machine_count: u32,
    /// The streams of the run take consecutive IDs from this one.
    pub first_stream_id: u32,
    pub clock_error_us: u64,
}

/// Live counts for the progress display.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<[AtomicU64; 2]>);

/// A client whose calls are recorded in one stream.
struct RecordingClient {
    client: Client,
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

/// Offers this machine's share of the load, and returns its streams once every call has a result.
pub async fn run_load(context: Arc<LoadContext>) -> Result<Vec<Stream>> {
    let load = &context.workload.load;
    let machine = context.machine;
    let clients = (0..load.clients).filter(|index| index % machine.machine_count == machine.index).map(|index| {
        let context = context.clone();
        run_on_own_thread(format!("load-{index}"), async move || run_client(&context, index).await)
    });
    let run_direct_calls = {
        let context = context.clone();
        run_on_own_thread("load-direct".into(), async move || side_streams::run_direct_calls(&context).await)
    };
    let (mut streams, direct_stream) = tokio::try_join!(try_join_all(clients), run_direct_calls)?;
    streams.push(direct_stream);
    Ok(streams)
}

pub use side_streams::run_followers;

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

async fn run_client(context: &LoadContext, client_index: u32) -> Result<Stream> {
    let workload = &context.workload;
    let client = RecordingClient::new(context, StreamRole::Load, client_index, context.create_client()?);
    let mut generator = OperationGenerator::new(workload, &context.key_space, client_index);
    let mut arrivals = ArrivalTimes::new(workload, client_index, workload.load.clients).peekable();
    // Holds at most one element for each call in flight.
    let (transfer_sender, mut transfer_receiver) = mpsc::unbounded_channel();
    let timer = PreciseTimer::new()?;
    let submit_arrivals = async {
        let mut wake_us = 0;
        while let Some(next_us) = arrivals.peek().filter(|_| !context.cancellation.is_cancelled()) {
            timer.sleep_until(context.clock.get_instant(wake_us.max(*next_us))).await?;
            let start_us = context.clock.get_time_us();
            wake_us = start_us + MIN_WAKE_INTERVAL_US;
            for _ in 0..MAX_BURST_OPERATIONS {
                let Some(scheduled_us) = arrivals.next_if(|time_us| *time_us <= start_us) else { break };
                let operation = generator.draw_operation(scheduled_us);
                client.submit_planned(context, operation, CallTime { scheduled_us, start_us }, &transfer_sender);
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
    client.finish_stream().await
}

impl LoadContext {
    /// Returns true until the end of the load.
    pub fn is_running(&self) -> bool {
        self.clock.get_time_us() < self.workload.get_time_us(self.workload.duration_s)
            && !self.cancellation.is_cancelled()
    }

    /// Creates a client whose connections belong to the current runtime.
    fn create_client(&self) -> Result<Client> {
        let config = ClientConfig { network: self.network.clone(), ..ClientConfig::default() };
        Ok(Client::with_metadata(self.metadata.clone(), config))
    }

    /// `index` counts the streams of `role` over all machines.
    fn create_stream(&self, role: StreamRole, index: u32) -> Stream {
        let load = &self.workload.load;
        let counts = [load.clients, self.machine.machine_count, load.subscribers];
        let first_index: u32 = counts[..role as usize].iter().sum();
        Stream {
            id: self.machine.first_stream_id + first_index + index,
            role,
            machine: self.machine.index,
            clock_error_us: self.machine.clock_error_us,
            ..Stream::default()
        }
    }
}

fn lock_recorder(recorder: &Mutex<Recorder>) -> MutexGuard<'_, Recorder> {
    recorder.lock().unwrap_or_else(PoisonError::into_inner)
}

impl RecordingClient {
    fn new(context: &LoadContext, role: StreamRole, index: u32, client: Client) -> Self {
        let cursors = if role == StreamRole::Subscriber { Vec::new() } else { context.cursors.clone() };
        let recorder = Recorder::new(context, context.create_stream(role, index), cursors);
        Self { client, recorder: Arc::new(Mutex::new(recorder)), timeout: context.workload.get_timeout() }
    }

    fn lock_recorder(&self) -> MutexGuard<'_, Recorder> {
        lock_recorder(&self.recorder)
    }

    /// For a transfer, sends the index of its get and the size of its values to `transfers` once the get succeeds.
    fn submit_planned(
        &self,
        context: &LoadContext,
        operation: PlannedOperation,
        time: CallTime,
        transfers: &mpsc::UnboundedSender<(usize, u32)>,
    ) {
        let find_group = |key| context.key_space.find_group(key);
        let mut recorder = self.lock_recorder();
        let call = match operation {
            PlannedOperation::Append { key, value_bytes } => {
                recorder.start_append(time, find_group(key), key, value_bytes)
            }
            PlannedOperation::Get { key } => recorder.start_get(time, OperationKind::Get, find_group(key), &[key]),
            PlannedOperation::Read { key, position } => {
                let group = find_group(key);
                let GroupCursor { start_offset, end_offset, .. } = recorder.get_cursor(group);
                let from_offset = start_offset + (end_offset.saturating_sub(start_offset) as f64 * position) as u64;
                recorder.start_read(time, group, from_offset, MIX_READ_RECORDS)
            }
            PlannedOperation::Transfer { keys, value_bytes } => {
                let distinct_keys = if keys[0] == keys[1] { &keys[..1] } else { &keys };
                let call = recorder.start_get(time, OperationKind::TransferGet, find_group(keys[0]), distinct_keys);
                drop(recorder);
                let transfers = transfers.clone();
                return self.submit_call(call, move |index| _ = transfers.send((index, value_bytes)));
            }
        };
        drop(recorder);
        self.submit_call(call, |_| {});
    }

    /// Sends a started call. Its timeout counts from the scheduled time.
    fn submit_call(&self, (index, request): (usize, Request), on_success: impl FnOnce(usize) + Send + 'static) {
        let delay = Duration::from_micros(self.lock_recorder().stream.operations[index].delay_us.into());
        let recorder = self.recorder.clone();
        self.client.submit(request, self.timeout.saturating_sub(delay), move |result| {
            if lock_recorder(&recorder).complete_operation(index, result).is_success() {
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
