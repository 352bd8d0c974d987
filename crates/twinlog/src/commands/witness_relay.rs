//! `twinlog witness-relay`.

use std::path::PathBuf;

use anyhow::Context;
use serde::Deserialize;
use twinlog_cas_server::Relay;
use twinlog_net::{
    ConnectionLimits, FaultInjector, LogOptions, Network, Role, TlsOptions, initialize_logging,
    listen_for_server_signals, load_toml_file, raise_open_file_limit,
};
use twinlog_witness::{WitnessArgs, WitnessConfig};

use super::witness::{create_runtime, listen_for_monitoring};

/// Run a relay at the witness's site, which answers the record reads of many nodes with few reads of the store
#[derive(clap::Args, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Arguments {
    /// TOML file with the settings below, as keys with underscores, and the nodes' [witness] table. Flags override it
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// The address to listen on, which the nodes list in witness.relays
    #[arg(long, value_name = "HOST:PORT")]
    listen_address: Option<String>,
    /// Serve /metrics, /healthz and /readyz on this address
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    /// The addresses of all relays, which share the store's budget [default: witness.relays]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[serde(skip)]
    relays: Vec<String>,
    /// For tests: JSON file of injected faults, read at the start and on SIGUSR1
    #[arg(long, value_name = "FILE")]
    fault_file: Option<PathBuf>,
    /// Allow listening beyond loopback without TLS
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    tls: TlsOptions,
    #[command(flatten)]
    log: LogOptions,
    #[command(flatten)]
    #[serde(skip)]
    witness_flags: WitnessArgs,
    #[arg(skip)]
    witness: WitnessConfig,
}

pub fn run(flags: Arguments) -> anyhow::Result<()> {
    let file: Arguments = flags.config.as_deref().map(load_toml_file).transpose()?.unwrap_or_default();
    let listen_address = flags.listen_address.or(file.listen_address);
    let listen_address =
        listen_address.context("--listen-address is required, or listen_address in the file of --config")?;
    let mut witness_config = flags.witness_flags.apply_to(file.witness);
    if !flags.relays.is_empty() {
        witness_config.relays = flags.relays;
    }
    initialize_logging(&flags.log.merge_with(file.log))?;
    raise_open_file_limit();
    let network = Network::new(&flags.tls.merge_with(file.tls))?.with_insecure(flags.insecure || file.insecure);
    network.check_own_role(Role::Relay)?;

    create_runtime()?.block_on(async {
        let termination = listen_for_server_signals()?;
        let network = network.with_faults(FaultInjector::from_file(flags.fault_file.or(file.fault_file).as_deref())?);
        let relay = Relay::new(&witness_config, &network)?;
        let listener = network.listen(&listen_address, ConnectionLimits::default()).await?;
        let monitoring_listener =
            listen_for_monitoring(&network, flags.metrics_address.or(file.metrics_address)).await?;
        Ok(relay.serve(listener, monitoring_listener, termination).await?)
    })
}
