//! Arguments that several commands share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use twinlog_client::{Client, ClientConfig};
use twinlog_net::{Network, TlsOptions};

const CLUSTER_FILE_NAME: &str = "cluster.json";

/// Invalid arguments that the parser does not detect. The exit status is 2, as for those that it does.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(String);

impl UsageError {
    pub fn new(message: impl ToString) -> Self {
        Self(message.to_string())
    }
}

/// The part of a local cluster's description that a client needs.
#[derive(serde::Deserialize)]
pub struct ClusterFile {
    endpoints: Vec<String>,
    pub witness_endpoints: Vec<String>,
    tls: TlsOptions,
}

impl ClusterFile {
    pub fn read_from(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(CLUSTER_FILE_NAME);
        let describe_failure = || format!("cannot read {}: `twinlog local up --dir DIR` creates it", path.display());
        let bytes = std::fs::read(&path).with_context(describe_failure)?;
        serde_json::from_slice(&bytes).with_context(|| format!("{} is invalid", path.display()))
    }
}

/// Selects a cluster, and the credentials for it.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterArguments {
    /// The client addresses of one or more nodes
    #[arg(long, env = "TWINLOG_ENDPOINTS", value_name = "HOST:PORT,...", value_delimiter = ',', global = true)]
    pub endpoints: Vec<String>,
    /// The directory of a cluster from `twinlog local up`. Takes precedence over the endpoints
    #[arg(long, value_name = "DIR", global = true)]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    pub tls: TlsOptions,
}

impl ClusterArguments {
    /// Returns the client addresses of the selected cluster, at least one.
    pub fn resolve_endpoints(&self) -> anyhow::Result<Vec<String>> {
        let endpoints = match &self.dir {
            Some(directory) => ClusterFile::read_from(directory)?.endpoints,
            None => self.endpoints.iter().map(|text| text.trim().to_owned()).filter(|text| !text.is_empty()).collect(),
        };
        ensure!(
            !endpoints.is_empty(),
            UsageError::new("no cluster is selected: set --endpoints, TWINLOG_ENDPOINTS or --dir")
        );
        for endpoint in &endpoints {
            twinlog_net::parse_address(endpoint).map_err(UsageError::new)?;
        }
        Ok(endpoints)
    }

    /// Loads the TLS credentials, if any. Those of a local cluster's operator are the default with `--dir`.
    pub fn create_network(&self) -> anyhow::Result<Network> {
        let local_cluster = self.dir.as_deref().filter(|directory| directory.join(CLUSTER_FILE_NAME).exists());
        let local_tls = local_cluster.map(ClusterFile::read_from).transpose()?.map(|file| file.tls);
        Ok(Network::new(&self.tls.clone().merge_with(local_tls.unwrap_or_default()))?)
    }

    /// Connects to the selected cluster with a client whose calls time out after `timeout`.
    pub async fn connect_client(&self, timeout: Duration) -> anyhow::Result<Client> {
        let config = ClientConfig { network: self.create_network()?, timeout, ..ClientConfig::default() };
        Ok(Client::connect(&self.resolve_endpoints()?, config).await?)
    }
}

/// Selects the output format.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct OutputArguments {
    /// Print JSON instead of text
    #[arg(long, global = true)]
    pub json: bool,
}
