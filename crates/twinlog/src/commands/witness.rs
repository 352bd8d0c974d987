//! `twinlog witness`.

use std::path::PathBuf;

use anyhow::Context;
use serde::Deserialize;
use twinlog_cas_server::{CasServer, DEFAULT_MARKER_DIRECTORY, ServerConfig};
use twinlog_net::{
    ConnectionLimits, FaultInjector, Listener, LogOptions, Network, Role, TlsOptions, initialize_logging,
    listen_for_server_signals, load_toml_file, raise_open_file_limit,
};

/// More threads add wake-ups to each probe, and four serve the largest supported cluster.
const MAX_WORKER_THREADS: usize = 4;
const MONITORING_LIMITS: ConnectionLimits = ConnectionLimits { max_connections: 64, max_connections_per_address: 16 };

/// Run one of the three processes of the CAS service, the bundled witness store
#[derive(clap::Args, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Arguments {
    /// TOML file with the settings below, as keys with underscores. Flags override it
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// The position of this process in --addresses: 0, 1 or 2
    #[arg(long)]
    index: Option<usize>,
    /// The addresses of the three processes, in the same order for each of them
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    addresses: Vec<String>,
    /// The directory of this process's data. It is created if it is missing
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The directory of the restart marker, in memory-backed storage [default: /dev/shm]
    #[arg(long, value_name = "DIR")]
    marker_dir: Option<PathBuf>,
    /// State that the data directory is current, to serve while another process is down or has lost its data. The log names the ID
    #[arg(long, value_name = "ID")]
    trust_directory: Option<String>,
    /// The address to listen on [default: this process's entry in --addresses]
    #[arg(long, value_name = "HOST:PORT")]
    listen_address: Option<String>,
    /// Serve /metrics, /healthz and /readyz on this address
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    /// For tests: JSON file of injected faults, read at the start and on SIGUSR1
    #[arg(long, value_name = "FILE")]
    fault_file: Option<PathBuf>,
    /// Allow listening beyond loopback without TLS, which lets any host write the registers
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    tls: TlsOptions,
    #[command(flatten)]
    log: LogOptions,
}

pub fn run(flags: Arguments) -> anyhow::Result<()> {
    let file: Arguments = flags.config.as_deref().map(load_toml_file).transpose()?.unwrap_or_default();
    let config = ServerConfig {
        index: flags.index.or(file.index).context("--index is required, or index in the file of --config")?,
        addresses: if flags.addresses.is_empty() { file.addresses } else { flags.addresses },
        data_directory: flags
            .data_dir
            .or(file.data_dir)
            .context("--data-dir is required, or data_dir in the file of --config")?,
        marker_directory: flags.marker_dir.or(file.marker_dir).unwrap_or(DEFAULT_MARKER_DIRECTORY.into()),
    };
    let listen_address = flags.listen_address.or(file.listen_address).unwrap_or(config.get_own_address()?.into());
    initialize_logging(&flags.log.merge_with(file.log))?;
    raise_open_file_limit();
    let network = Network::new(&flags.tls.merge_with(file.tls))?.with_insecure(flags.insecure || file.insecure);
    network.check_own_role(Role::Witness)?;

    create_runtime()?.block_on(async {
        let termination = listen_for_server_signals()?;
        let network = network.with_faults(FaultInjector::from_file(flags.fault_file.or(file.fault_file).as_deref())?);
        let listener = network.listen(&listen_address, ConnectionLimits::default()).await?;
        let mut server = CasServer::open(&config, network.clone())?;
        if let Some(state_id) = flags.trust_directory.or(file.trust_directory) {
            server.trust_directory(&state_id);
        }
        server.set_monitoring_listener(
            listen_for_monitoring(&network, flags.metrics_address.or(file.metrics_address)).await?,
        );
        Ok(server.serve(listener, termination).await?)
    })
}

pub(super) fn create_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKER_THREADS);
    tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()
}

pub(super) async fn listen_for_monitoring(
    network: &Network,
    address: Option<String>,
) -> anyhow::Result<Option<Listener>> {
    let Some(address) = address else { return Ok(None) };
    Ok(Some(network.listen(&address, MONITORING_LIMITS).await?))
}
