//! The settings that select a store, shared by nodes and by the `cluster` commands.

use std::{fs, path::PathBuf, time::Duration};

use serde::{Deserialize, Serialize};
use twinlog_net::{TlsOptions, parse_address};
use url::Url;

use crate::{ProbeConfig, RecordSchedule, SchedulerConfig, WitnessError, store::RECORD_OPERATION_COUNT};

/// etcd allows 128 operations by default, of which the nested transactions of a write need three, and the guards two.
pub(crate) const MAX_TRANSACTION_OPERATIONS: usize = 123;
const MAX_PREFIX_BYTES: usize = 128;
/// Limits the revisions of a node with solo leaders to about 10 MB per hour, because the operator may keep them for hours.
const KEPT_HISTORY_CALL_SPACING: Duration = Duration::from_millis(75);

/// The default for the reads per second of all relays. Each reaches the store's leader, and delays the others beyond this rate.
const CAS_RELAY_BUDGET: u32 = 8000;
const ETCD_RELAY_BUDGET: u32 = 5000;

/// The kind of external store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Backend {
    /// The CAS service of `twinlog witness`.
    #[default]
    Cas,
    /// etcd of at least 3.4.42, 3.5.28 or 3.6.9.
    Etcd,
    /// S3-compatible object storage with conditional PUT.
    S3,
}

/// The `[witness]` table of a config file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WitnessConfig {
    pub backend: Backend,
    /// `HOST:PORT` of each process of the CAS service or of etcd. For S3, at most one URL.
    pub endpoints: Vec<String>,
    /// The prefix of every key. Clusters that share a store need distinct prefixes.
    pub prefix: String,
    /// `HOST:PORT` of each `twinlog witness-relay`. They batch the reads of node records for which solo leaders wait. `s3` ignores them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<String>,
    /// The most calls on node records per second from the whole cluster for which solo leaders wait (R9), the most
    /// from all relays, and the most probes. The default depends on the backend.
    pub probe_budget: Option<u32>,
    /// The most periodic writes of node records per second from the whole cluster (R17). The default depends on the backend.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub record_budget: Option<u32>,
    /// For how long a confirmed node record lets a solo leader commit without another one (R9).
    #[serde(with = "humantime_serde")]
    pub contact_grace: Duration,
    /// Leaves the compaction of etcd to the operator, which preserves the revisions of etcd's other users. Off, because
    /// etcd does not compact by default and then fills. Set it only with `--auto-compaction-retention`
    /// (journal/protocol/false-verdicts.md).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keep_etcd_history: bool,
    /// Lets a node that starts after a restart of the store call registers although no other node has attested it. It ends
    /// the wait of the only remaining node, and is off because it also admits a store that was restored from a backup
    /// (journal/bugs/rollback/restored-store-elects-fenced-replica.md).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub trust_restarted_store: bool,
    /// The URLs of etcd's HTTP or metrics ports, from which a node reads etcd's time. Needed only if neither the endpoints nor
    /// the peer ports answer its HTTP requests.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub etcd_http_urls: Vec<String>,
    /// The S3 bucket.
    pub bucket: Option<String>,
    /// The S3 region. The default is `AWS_REGION`, or `us-east-1`.
    pub region: Option<String>,
    /// Whether S3 credentials may come from the instance metadata service of EC2.
    pub use_instance_credentials: bool,
    /// The etcd user, or an S3 access key ID that replaces the `AWS_` environment variables.
    pub username: Option<String>,
    /// A file with the password or the secret access key of `username`.
    pub password_file: Option<PathBuf>,
    /// The certificates for etcd or S3. The CAS service uses those of the process.
    pub tls: TlsOptions,
}

pub(crate) struct Credentials {
    pub username: String,
    pub password_file: PathBuf,
}

impl Credentials {
    pub fn read_password(&self) -> Result<String, String> {
        let path = self.password_file.display();
        let contents =
            fs::read(&self.password_file).map_err(|error| format!("cannot read password_file {path}: {error}"))?;
        self.parse_password(&contents)
    }

    /// Returns the password in the `contents` of `password_file`.
    pub fn parse_password(&self, contents: &[u8]) -> Result<String, String> {
        let path = self.password_file.display();
        let text = str::from_utf8(contents).map_err(|error| format!("cannot read password_file {path}: {error}"))?;
        match text.trim_start_matches('\u{feff}').trim_matches(['\r', '\n']) {
            "" => Err(format!("password_file {path} is empty")),
            password => Ok(password.into()),
        }
    }
}

impl Default for WitnessConfig {
    fn default() -> Self {
        Self {
            backend: Backend::default(),
            endpoints: Vec::new(),
            prefix: "twinlog".into(),
            relays: Vec::new(),
            probe_budget: None,
            record_budget: None,
            contact_grace: Duration::ZERO,
            keep_etcd_history: false,
            trust_restarted_store: false,
            etcd_http_urls: Vec::new(),
            bucket: None,
            region: None,
            use_instance_credentials: false,
            username: None,
            password_file: None,
            tls: TlsOptions::default(),
        }
    }
}

impl WitnessConfig {
    /// Checks the settings without contacting the store.
    pub fn validate(&self) -> Result<(), WitnessError> {
        self.check_values().map_err(WitnessError::InvalidConfig)
    }

    fn check_values(&self) -> Result<(), String> {
        if !is_valid_prefix(&self.prefix) {
            return Err(format!(
                "prefix {:?} must be at most {MAX_PREFIX_BYTES} letters, digits, '-' and '_', with '/' between segments",
                self.prefix
            ));
        }
        for relay in &self.relays {
            parse_address(relay).map_err(|error| format!("relays: {error}"))?;
        }
        let has_usable_scheme = |url: Url| url.scheme() == "http" || (url.scheme() == "https" && self.tls.ca.is_some());
        if let Some(url) = self.etcd_http_urls.iter().find(|url| !Url::parse(url).is_ok_and(has_usable_scheme)) {
            return Err(format!("etcd_http_urls: {url:?} must be an http:// URL, or with tls.ca an https:// URL"));
        }
        if self.probe_budget == Some(0) {
            return Err("probe_budget must be at least 1, but is 0".into());
        }
        if self.record_budget == Some(0) {
            return Err("record_budget must be at least 1, but is 0".into());
        }
        if self.bucket.is_some() != (self.backend == Backend::S3) {
            return Err("bucket (--witness-bucket) is required for the s3 backend, and invalid for the others".into());
        }
        if self.username.is_some() != self.password_file.is_some() {
            return Err("username and password_file must be set together".into());
        }
        if self.username.is_some() && self.backend == Backend::Cas {
            return Err("username does not apply to the cas backend, which authenticates with certificates".into());
        }
        match self.backend {
            Backend::S3 if self.endpoints.len() > 1 => {
                Err(format!("the s3 backend takes at most one endpoint, but got {}", self.endpoints.len()))
            }
            Backend::S3 if self.tls.cert.is_some() || self.tls.key.is_some() => {
                Err("the s3 backend takes witness.tls.ca, but no client certificate".into())
            }
            Backend::S3 => Ok(()),
            Backend::Cas if self.tls != TlsOptions::default() => {
                Err("witness.tls does not apply to the cas backend, which uses --tls-ca, --tls-cert and --tls-key"
                    .into())
            }
            _ if self.endpoints.is_empty() => Err("endpoints (--witness-endpoints) is empty".into()),
            _ => self
                .endpoints
                .iter()
                .try_for_each(|endpoint| parse_address(endpoint).map(drop).map_err(|error| error.to_string())),
        }
    }

    /// Returns the limits of the register scheduler that suit the backend.
    pub fn get_scheduler_config(&self) -> SchedulerConfig {
        match self.backend {
            Backend::Cas => SchedulerConfig::default(),
            Backend::Etcd => SchedulerConfig {
                max_batch_calls: MAX_TRANSACTION_OPERATIONS - RECORD_OPERATION_COUNT,
                min_timeout: Duration::from_millis(400),
                ..SchedulerConfig::default()
            },
            // Each call is an HTTP request with its own connection and an independent latency.
            Backend::S3 => SchedulerConfig {
                max_batch_calls: 8,
                initial_window_calls: 32,
                max_window_calls: 256,
                min_timeout: Duration::from_secs(2),
                min_claim_timeout: Duration::from_secs(8),
                ..SchedulerConfig::default()
            },
        }
    }

    /// Returns how often a node writes its record, with the backend's default budget if none is set.
    pub fn get_record_schedule(&self) -> RecordSchedule {
        let (solo_call_budget, contact_grace) = (self.get_probe_config().probe_budget, self.contact_grace);
        // S3 bills and throttles requests without becoming slower first. Relays keep to the budget themselves.
        let is_budget_strict = self.backend == Backend::S3 || (self.probe_budget.is_some() && self.relays.is_empty());
        let relay_count = if self.backend == Backend::S3 { 0 } else { self.relays.len() as u32 };
        let cas = RecordSchedule {
            solo_call_budget,
            is_budget_strict,
            contact_grace,
            relay_count,
            ..RecordSchedule::default()
        };
        let base = RecordSchedule { can_defer_writes: false, ..cas };
        let schedule = match self.backend {
            Backend::Cas => cas,
            // Each write leaves a revision until the next compaction.
            Backend::Etcd => {
                let is_spaced = self.keep_etcd_history && self.probe_budget.is_none();
                let min_call_spacing = if is_spaced { KEPT_HISTORY_CALL_SPACING } else { Duration::ZERO };
                let min_urgent_timeout = self.get_scheduler_config().min_timeout;
                RecordSchedule {
                    min_period: Duration::from_secs(2),
                    record_budget: 200,
                    min_call_spacing,
                    min_urgent_timeout,
                    ..base
                }
            }
            // Each write is a billed request.
            Backend::S3 => RecordSchedule { min_period: Duration::from_secs(5), record_budget: 20, ..base },
        };
        RecordSchedule { record_budget: self.record_budget.unwrap_or(schedule.record_budget), ..schedule }
    }

    /// Returns the settings of the probe scheduler, with the backend's default budget if none is set.
    pub fn get_probe_config(&self) -> ProbeConfig {
        let default_budget = match self.backend {
            Backend::Cas => ProbeConfig::default().probe_budget,
            Backend::Etcd => 5000,
            // Amazon S3 allows 3,500 writes and 5,500 reads per second and prefix, and a call has up to two reads.
            Backend::S3 => 2500,
        };
        ProbeConfig { probe_budget: self.probe_budget.unwrap_or(default_budget) }
    }

    /// Returns the least time between two reads of a relay, so that all `relays` together keep to the store's budget.
    pub fn get_relay_spacing(&self) -> Duration {
        let default_budget = if self.backend == Backend::Cas { CAS_RELAY_BUDGET } else { ETCD_RELAY_BUDGET };
        Duration::from_secs(self.relays.len() as u64) / self.probe_budget.unwrap_or(default_budget).max(1)
    }
}

pub(crate) fn is_valid_prefix(prefix: &str) -> bool {
    let is_valid_segment = |segment: &str| {
        !segment.is_empty() && segment.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    prefix.len() <= MAX_PREFIX_BYTES && prefix.split('/').all(is_valid_segment)
}

/// The command-line flags that override a [`WitnessConfig`].
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Witness store")]
pub struct WitnessArgs {
    /// The kind of store [default: cas]
    #[arg(long, env = "TWINLOG_WITNESS_BACKEND", value_name = "BACKEND")]
    pub witness_backend: Option<Backend>,
    /// HOST:PORT of each process of the store, or the URL of an S3-compatible service
    #[arg(long, env = "TWINLOG_WITNESS_ENDPOINTS", value_name = "ADDRESS,...", value_delimiter = ',')]
    pub witness_endpoints: Vec<String>,
    /// The prefix of every key in the store [default: twinlog]
    #[arg(long, env = "TWINLOG_WITNESS_PREFIX", value_name = "PREFIX")]
    pub witness_prefix: Option<String>,
    /// The S3 bucket
    #[arg(long, env = "TWINLOG_WITNESS_BUCKET", value_name = "BUCKET")]
    pub witness_bucket: Option<String>,
    /// The S3 region [default: AWS_REGION, or us-east-1]
    #[arg(long, value_name = "REGION")]
    pub witness_region: Option<String>,
    /// Take the S3 credentials from the instance metadata service of EC2
    #[arg(long)]
    pub witness_use_instance_credentials: bool,
    /// The etcd user, or the S3 access key ID [default for S3: the AWS_ environment variables]
    #[arg(long, value_name = "USER")]
    pub witness_username: Option<String>,
    /// File with the password or the secret access key of --witness-username
    #[arg(long, value_name = "FILE")]
    pub witness_password_file: Option<PathBuf>,
    /// PEM file with the CA certificates of etcd or S3. Turns TLS to etcd on
    #[arg(long, value_name = "FILE")]
    pub witness_tls_ca: Option<PathBuf>,
    /// PEM file with the client certificate for etcd
    #[arg(long, value_name = "FILE")]
    pub witness_tls_cert: Option<PathBuf>,
    /// PEM file with the private key of --witness-tls-cert
    #[arg(long, value_name = "FILE")]
    pub witness_tls_key: Option<PathBuf>,
}

impl WitnessArgs {
    /// Returns `config` with each flag that is set in place of its setting.
    pub fn apply_to(self, config: WitnessConfig) -> WitnessConfig {
        let tls = TlsOptions { ca: self.witness_tls_ca, cert: self.witness_tls_cert, key: self.witness_tls_key };
        WitnessConfig {
            backend: self.witness_backend.unwrap_or(config.backend),
            endpoints: if self.witness_endpoints.is_empty() { config.endpoints } else { self.witness_endpoints },
            prefix: self.witness_prefix.unwrap_or(config.prefix),
            bucket: self.witness_bucket.or(config.bucket),
            region: self.witness_region.or(config.region),
            use_instance_credentials: self.witness_use_instance_credentials || config.use_instance_credentials,
            username: self.witness_username.or(config.username),
            password_file: self.witness_password_file.or(config.password_file),
            tls: tls.merge_with(config.tls),
            ..config
        }
    }
}
