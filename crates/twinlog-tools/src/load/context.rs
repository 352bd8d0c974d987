//! What the streams of one load share.

use std::{sync::Mutex, time::Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tokio_util::sync::CancellationToken;
use twinlog_client::{Client, ClientConfig};
use twinlog_net::Network;

use super::{
    ArrivalTimes, KeySpace, LoadPlan, Progress, plan::MAX_THREADS_PER_CLIENT, repeats::RepeatPool,
    thread_share::ThreadShare,
};
use crate::{
    clock::RunClock,
    history::{Operation, Stream, StreamRole},
    lock_mutex,
    payment::Payment,
    transfer::TransferCall,
};

/// A record ID has 31 bits for the index of its call.
const MAX_STREAM_CALLS: usize = 1 << 30;

/// A plan, and the state of the load on this machine.
pub struct LoadContext {
    pub plan: LoadPlan,
    pub network: Network,
    pub key_space: KeySpace,
    pub clock: RunClock,
    pub progress: Progress,
    pub(super) repeat_pool: RepeatPool<Payment>,
    /// Each call with the size of its receipt.
    pub(super) transfer_repeat_pool: RepeatPool<(TransferCall, u32)>,
    history_buffers: Mutex<Vec<Vec<Operation>>>,
    /// Ends the load early.
    pub cancellation: CancellationToken,
}

impl LoadContext {
    /// Prepares the load. The caller then replaces `clock` with one that starts in the future.
    pub fn new(plan: LoadPlan, network: Network) -> Result<Self> {
        plan.workload.validate_values()?;
        ensure!(
            plan.machine_index < plan.machine_count,
            "machine_index is {}, of {}",
            plan.machine_index,
            plan.machine_count
        );
        let hash_ranges = plan.metadata.hash_ranges.clone().filter(|ranges| ranges.find_group_by_hash(0).is_some());
        let key_space =
            KeySpace::new(&plan.workload.load, hash_ranges.context("the cluster metadata has no hash ranges")?);
        let (clock, cancellation) = (RunClock::new(Instant::now()), CancellationToken::new());
        Ok(Self {
            plan,
            network,
            key_space,
            clock,
            progress: Progress::default(),
            repeat_pool: RepeatPool::new(),
            transfer_repeat_pool: RepeatPool::new(),
            history_buffers: Mutex::default(),
            cancellation,
        })
    }

    /// Allocates and touches the history of each thread. A copy or a page fault during the run would count as latency.
    pub fn reserve_history_buffers(&self) -> Result<()> {
        let workload = &self.plan.workload;
        let arrival_count = ArrivalTimes::new(workload, 0, workload.load.clients).get_expected_count();
        let call_count = (arrival_count * (1.02 + workload.load.mix.transfer + workload.load.mix.hold)) as usize + 1000;
        ensure!(
            call_count < MAX_STREAM_CALLS,
            "one client would make {call_count} calls, but the limit is {MAX_STREAM_CALLS}"
        );
        let create_buffer = |share: ThreadShare| {
            let mut buffer = Vec::new();
            let reservation = buffer.try_reserve_exact(call_count);
            reservation
                .with_context(|| format!("there is no memory for the history of {call_count} calls of one client"))?;
            buffer.resize_with(call_count / share.thread_count as usize, Operation::default);
            std::hint::black_box(&mut buffer).clear();
            Ok(buffer)
        };
        let shares = ThreadShare::list_shares(&self.plan, std::thread::available_parallelism()?.get() as u32);
        *lock_mutex(&self.history_buffers) = shares.into_par_iter().map(create_buffer).collect::<Result<_>>()?;
        Ok(())
    }

    pub(super) fn take_history_buffer(&self) -> Vec<Operation> {
        lock_mutex(&self.history_buffers).pop().unwrap_or_default()
    }

    /// Returns true until the end of the load.
    pub fn is_running(&self) -> bool {
        let workload = &self.plan.workload;
        self.clock.get_time_us() < workload.get_time_us(workload.duration_s) && !self.cancellation.is_cancelled()
    }

    /// Creates a client whose connections belong to the current runtime.
    pub(super) fn create_client(&self) -> Client {
        let config = ClientConfig { network: self.network.clone(), ..ClientConfig::default() };
        Client::with_metadata(self.plan.metadata.clone(), config)
    }

    /// `index` counts the streams of `role` over all machines.
    pub(super) fn create_stream(&self, role: StreamRole, index: u32) -> Stream {
        let LoadPlan { workload, first_stream_id, machine_index, machine_count, .. } = &self.plan;
        let counts = [workload.load.clients * MAX_THREADS_PER_CLIENT, *machine_count, workload.load.subscribers];
        let first_index: u32 = counts[..role as usize].iter().sum();
        Stream { id: first_stream_id + first_index + index, role, machine: *machine_index, ..Stream::default() }
    }
}
