//! Spreads one load over several machines.
//!
//! The coordinator sends each other machine its share, tells it when to start, and receives its streams. It
//! measures each machine's clock by round trips before and after the load. The checker widens that machine's
//! operations by the largest offset that these measurements allow, which is about half a round trip. A further process on
//! the coordinator's machine counts as a machine.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, future::try_join_all};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
};
use tokio_util::either::Either;
use twinlog_net::{Connection, ConnectionLimits, Network, Permission, ServerIdentity};

use crate::{
    clock::RunClock,
    floor_relay::RelayClient,
    history::Stream,
    load::{LoadContext, LoadPlan, run_clients, run_load},
    load_processes::{LoadProgram, connect_to_parent, count_clients_per_process},
    local::ChildProcesses,
    wait::wait_until,
};

const GREETING: &str = "twinlog load machine 2";
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
/// Bounds the wait for any message beyond the duration of the load.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(300);
const CLOCK_ROUND_TRIPS: usize = 40;
/// The time that the load threads get to start and to connect.
const LOCAL_START_DELAY: Duration = Duration::from_millis(100);
/// Each client first builds its table of groups.
const START_DELAY_PER_CLIENT: Duration = Duration::from_millis(5);
const FLEET_START_DELAY: Duration = Duration::from_secs(2);

/// On which machines and when a load runs.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Several load machines")]
pub struct LoadPlacement {
    /// The number of load machines, this one included. The others run `twinlog bench --join`
    #[arg(long, value_name = "N", requires = "listen", value_parser = clap::value_parser!(u32).range(1..))]
    pub load_machines: Option<u32>,
    /// The address at which the other load machines join
    #[arg(long, value_name = "HOST:PORT", requires = "load_machines")]
    pub listen: Option<String>,
    /// Listen beyond loopback without TLS
    #[arg(long)]
    pub insecure: bool,
    /// Start the warm-up at this Unix time, so that faults from outside can be timed
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// Without `load_machines`, runs the clients for which this process lacks file descriptors.
    #[arg(skip)]
    pub program: Option<LoadProgram>,
}

/// The other load machines of a run that has started.
pub struct Fleet {
    machines: Vec<RemoteMachine>,
    _children: ChildProcesses,
}

struct RemoteMachine {
    link: MessageLink,
    /// The remote clock minus ours, as assumed for the start.
    offset_us: i64,
    error_us: u64,
}

/// Length-prefixed postcard values, and the clock of this end.
struct MessageLink {
    connection: Either<Connection, UnixStream>,
    origin: Instant,
}

impl LoadPlacement {
    /// Waits for the other machines, gives each its share of `plan`, and starts the clock on all of them.
    pub async fn start_load(&self, mut plan: LoadPlan, network: Network) -> Result<(Arc<LoadContext>, Fleet)> {
        let (client_count, machine_count) = (plan.workload.load.clients, self.load_machines.unwrap_or(1));
        ensure!(
            client_count >= machine_count,
            "{client_count} clients are too few for {machine_count} load machines: set --clients"
        );
        let links =
            tokio::time::timeout(JOIN_TIMEOUT, self.accept_machines(&network, machine_count as usize - 1)).await;
        let mut links =
            links.map_err(|_| anyhow!("fewer than {machine_count} load machines joined within {JOIN_TIMEOUT:?}"))??;
        let mut children = ChildProcesses::default();
        if let Some(program) = self.program.as_ref().filter(|_| links.is_empty()) {
            for _ in 1..client_count.div_ceil(count_clients_per_process(plan.metadata.nodes.len())) {
                links.push(MessageLink::new(Either::Right(program.start_process(&mut children)?)));
            }
        }
        plan.machine_count = links.len() as u32 + 1;
        let prepare_machine = async |(mut link, machine_index): (MessageLink, u32)| {
            link.send_message(&LoadPlan { machine_index, ..plan.clone() }).await?;
            link.receive_message::<()>().await?;
            let (low_us, high_us) = link.measure_clock_offset().await?;
            let offset_us = low_us.midpoint(high_us);
            anyhow::Ok(RemoteMachine { link, offset_us, error_us: high_us.abs_diff(offset_us) + 1 })
        };
        let mut machines = try_join_all(links.into_iter().zip(1..).map(prepare_machine)).await?;
        let mut context = LoadContext::new(plan, network)?;
        context.reserve_history_buffers()?;
        let start = Instant::now() + self.get_start_delay(machines.is_empty(), client_count / machine_count)?;
        for RemoteMachine { link, offset_us, .. } in &mut machines {
            link.send_message(&((start - link.origin).as_micros() as i64 + *offset_us)).await?;
        }
        context.clock = RunClock::new(start);
        Ok((Arc::new(context), Fleet { machines, _children: children }))
    }

    fn get_start_delay(&self, is_local: bool, client_count: u32) -> Result<Duration> {
        let Some(start_at) = self.start_at else {
            let base_delay = if is_local { LOCAL_START_DELAY } else { FLEET_START_DELAY };
            return Ok(base_delay + START_DELAY_PER_CLIENT * client_count);
        };
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let delay = Duration::from_secs(start_at).checked_sub(now).filter(|delay| *delay < Duration::from_secs(86_400));
        delay.with_context(|| {
            format!(
                "--start-at is {start_at}, but must be within a day after the end of the preparation at {}",
                now.as_secs()
            )
        })
    }

    async fn accept_machines(&self, network: &Network, count: usize) -> Result<Vec<MessageLink>> {
        let Some(address) = &self.listen else { return Ok(Vec::new()) };
        let mut listener =
            network.clone().with_insecure(self.insecure).listen(address, ConnectionLimits::default()).await?;
        let mut links = Vec::new();
        while links.len() < count {
            let connection = listener.next().await.context("the listener has closed")??;
            connection.get_info().check_permission(Permission::Append)?;
            let mut link = MessageLink::new(Either::Left(connection));
            let greeting: String = link.receive_message().await?;
            ensure!(greeting == GREETING, "a load machine sent {greeting:?}, expected {GREETING:?}");
            links.push(link);
        }
        Ok(links)
    }
}

impl Fleet {
    /// Waits for the other machines to finish, and returns their streams with their clock errors.
    pub async fn collect_streams(self) -> Result<Vec<Stream>> {
        let collect_from = async |RemoteMachine { mut link, offset_us, error_us }| {
            let result: Result<Vec<Stream>, String> = link.receive_message().await?;
            let mut streams = result.map_err(|message| anyhow!("a load machine has failed: {message}"))?;
            let (low_us, high_us) = link.measure_clock_offset().await?;
            let clock_error_us = error_us.max(low_us.abs_diff(offset_us)).max(high_us.abs_diff(offset_us));
            streams.iter_mut().for_each(|stream| stream.clock_error_us = clock_error_us);
            anyhow::Ok(streams)
        };
        Ok(try_join_all(self.machines.into_iter().map(collect_from)).await?.into_iter().flatten().collect())
    }
}

/// Joins the coordinator at `address`, offers the share that it assigns, and returns the number of calls.
pub async fn join_fleet(address: &str, network: Network) -> Result<usize> {
    twinlog_net::parse_address(address)?;
    let mut connection = None;
    wait_until(&format!("the coordinator at {address}"), JOIN_TIMEOUT, async || {
        connection = network.connect(address, ServerIdentity::Host).await.ok();
        connection.is_some()
    })
    .await?;
    let mut link = MessageLink::new(Either::Left(connection.context("the wait ends with a connection")?));
    link.send_message(&GREETING).await?;
    offer_share(link, network).await
}

/// Like [`join_fleet`], in a process that the coordinator has started.
pub async fn join_parent(network: Network) -> Result<usize> {
    offer_share(MessageLink::new(Either::Right(connect_to_parent()?)), network).await
}

async fn offer_share(mut link: MessageLink, network: Network) -> Result<usize> {
    let mut context = LoadContext::new(link.receive_message().await?, network)?;
    context.reserve_history_buffers()?;
    link.send_message(&()).await?;
    link.answer_clock_requests().await?;
    context.clock =
        RunClock::new(link.origin + Duration::from_micros(link.receive_message::<i64>().await?.try_into()?));
    let context = Arc::new(context);
    let _load_guard = context.cancellation.clone().drop_guard();
    let result = match context.plan.relay_addresses.clone() {
        addresses if addresses.is_empty() => run_load(&context).await,
        addresses => run_clients(&context, async move || RelayClient::connect_relays(&addresses).await).await,
    };
    link.send_message(&result.as_ref().map_err(|error| format!("{error:#}"))).await?;
    let call_count = result?.iter().map(|stream| stream.operations.len()).sum();
    link.answer_clock_requests().await.map(|()| call_count)
}

impl MessageLink {
    fn new(connection: Either<Connection, UnixStream>) -> Self {
        Self { connection, origin: Instant::now() }
    }

    fn get_time_us(&self) -> i64 {
        self.origin.elapsed().as_micros() as i64
    }

    async fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        let mut bytes = postcard::to_extend(message, vec![0; 8])?;
        let payload_bytes = bytes.len() as u64 - 8;
        bytes[..8].copy_from_slice(&payload_bytes.to_le_bytes());
        self.connection.write_all(&bytes).await?;
        Ok(self.connection.flush().await?)
    }

    async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut payload = Vec::new();
        let read_payload = async {
            let payload_bytes = self.connection.read_u64_le().await?;
            (&mut self.connection).take(payload_bytes).read_to_end(&mut payload).await
        };
        let result = tokio::time::timeout(MESSAGE_TIMEOUT, read_payload).await;
        result
            .context("another load machine is silent")?
            .context("the connection to another load machine has ended")?;
        postcard::from_bytes(&payload).context("another load machine sent an invalid message")
    }

    /// Returns the lowest and the highest possible value of the remote clock minus ours.
    async fn measure_clock_offset(&mut self) -> Result<(i64, i64)> {
        let (mut low_us, mut high_us) = (i64::MIN, i64::MAX);
        for _ in 0..CLOCK_ROUND_TRIPS {
            let sent_us = self.get_time_us();
            self.send_message(&()).await?;
            let remote_us: i64 = self.receive_message().await?;
            low_us = low_us.max(remote_us.saturating_sub(self.get_time_us() + 1));
            high_us = high_us.min(remote_us.saturating_sub(sent_us - 1));
        }
        Ok((low_us, high_us))
    }

    async fn answer_clock_requests(&mut self) -> Result<()> {
        for _ in 0..CLOCK_ROUND_TRIPS {
            self.receive_message::<()>().await?;
            self.send_message(&self.get_time_us()).await?;
        }
        Ok(())
    }
}
