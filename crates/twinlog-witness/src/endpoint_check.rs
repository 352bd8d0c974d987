//! Tests each endpoint of the store and each relay by itself. Failover hides a lost one until the quorum is gone too.

use std::time::Duration;

use futures::future::join_all;
use twinlog_net::Network;
use twinlog_proto::v1::{WitnessEndpoint, WitnessReport};

use crate::{Backend, Key, Operation, Outcome, ProbeRoute, StoreError, WitnessConfig, get_cas_process_status};

/// Keeps `cluster status` under 2 s while nodes and endpoints are silent.
const CHECK_TIMEOUT: Duration = Duration::from_millis(750);

/// Calls all endpoints and relays of `config` at once, each on a new connection. Writes nothing.
pub async fn check_endpoints(config: &WitnessConfig, network: &Network) -> WitnessReport {
    let endpoints = config.endpoints.iter().map(|address| run_check(address, check_store(config, network, address)));
    let relays = config.relays.iter().map(|address| run_check(address, check_relay(config, network, address)));
    let (endpoints, relays) = tokio::join!(join_all(endpoints), join_all(relays));
    WitnessReport { backend: format!("{:?}", config.backend).to_lowercase(), endpoints, relays }
}

async fn run_check(address: &str, check: impl Future<Output = Result<(), String>>) -> WitnessEndpoint {
    let problem = match tokio::time::timeout(CHECK_TIMEOUT, check).await {
        Ok(result) => result.err().unwrap_or_default(),
        Err(_) => format!("no answer within {CHECK_TIMEOUT:?}"),
    };
    WitnessEndpoint { address: address.into(), problem }
}

async fn check_store(config: &WitnessConfig, network: &Network, address: &str) -> Result<(), String> {
    if config.backend == Backend::Cas {
        let status = get_cas_process_status(network, address).await.map_err(describe_error)?;
        return if status.is_ready { Ok(()) } else { Err(format!("not ready: {}", status.problem)) };
    }
    let config = WitnessConfig { endpoints: vec![address.into()], ..config.clone() };
    let witness = config.connect(network).map_err(|error| error.to_string())?;
    let outcomes = witness.get_store().execute(vec![(Key::new_temporary(), Operation::Read)]).await;
    match outcomes.map_err(describe_error)?.pop() {
        Some(Outcome::Unknown(error)) => Err(describe_error(error)),
        _ => Ok(()),
    }
}

async fn check_relay(config: &WitnessConfig, network: &Network, address: &str) -> Result<(), String> {
    let config = WitnessConfig { relays: vec![address.into()], ..config.clone() };
    let witness = config.connect(network).map_err(|error| error.to_string())?;
    witness.send_probe(ProbeRoute::Relay).await.map(drop).map_err(describe_error)
}

fn describe_error(error: StoreError) -> String {
    error.get_reason().into()
}
