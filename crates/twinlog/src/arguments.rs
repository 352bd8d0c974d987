//! Arguments that several commands share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use twinlog_client::{Client, ClientConfig, ClusterMetadata};
use twinlog_net::{Network, TlsOptions};
use twinlog_proto::DEFAULT_LOG_NAME;

const CLUSTER_FILE_NAME: &str = "cluster.json";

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
    /// The log, whose groups are numbered from 0 [default: default]
    #[arg(long, value_name = "NAME", global = true, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub log: Option<String>,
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
        ensure!(!endpoints.is_empty(), "no cluster is selected: set --endpoints, TWINLOG_ENDPOINTS or --dir");
        for endpoint in &endpoints {
            twinlog_net::parse_address(endpoint)?;
        }
        Ok(endpoints)
    }

    /// Loads the TLS credentials, if any. Those of a local cluster's operator are the default with `--dir`.
    pub fn create_network(&self) -> anyhow::Result<Network> {
        let local_cluster = self.dir.as_deref().filter(|directory| directory.join(CLUSTER_FILE_NAME).exists());
        let local_tls = local_cluster.map(ClusterFile::read_from).transpose()?.map(|file| file.tls);
        Ok(Network::new(&self.tls.clone().merge_with(local_tls.unwrap_or_default()))?)
    }

    /// Returns the value of `--log`, or the name of the default log.
    pub fn get_log(&self) -> &str {
        self.log.as_deref().unwrap_or(DEFAULT_LOG_NAME)
    }

    /// Fails if `--log` is set, for a command that would ignore it.
    pub fn require_no_log(&self) -> anyhow::Result<()> {
        ensure!(self.log.is_none(), "--log does not apply to this command");
        Ok(())
    }

    /// Returns the cluster-wide ID of `group`. Without `--log`, that is `group` itself, as the status prints it.
    pub fn resolve_group_id(&self, metadata: &ClusterMetadata, group: u32) -> anyhow::Result<u32> {
        let Some(log) = &self.log else { return Ok(group) };
        Ok(metadata.find_log(log)?.get_group_id(group)?)
    }

    /// Returns the settings of a client of the selected log whose calls time out after `timeout`.
    pub fn create_client_config(&self, timeout: Duration) -> anyhow::Result<ClientConfig> {
        let log = self.get_log().to_owned();
        Ok(ClientConfig { log, network: self.create_network()?, timeout, ..ClientConfig::default() })
    }

    /// Connects to the selected log with a client whose calls time out after `timeout`.
    pub async fn connect_client(&self, timeout: Duration) -> anyhow::Result<Client> {
        let config = self.create_client_config(timeout)?;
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

/// Parses an RFC 3339 time into Unix milliseconds, rounded down.
pub fn parse_time_ms(text: &str) -> Result<u64, String> {
    let time = chrono::DateTime::parse_from_rfc3339(text.trim())
        .map_err(|error| format!("{error}; expected a time with its zone, such as 2027-01-31T12:00:00Z"))?;
    time.timestamp_millis().try_into().map_err(|_| "the time is before 1970".to_owned())
}
