//! The settings of a client.

use std::time::Duration;

use twinlog_net::Network;
use twinlog_proto::limits::DEFAULT_CALL_TIMEOUT_MS;

/// The settings of a [`Client`](crate::Client).
///
/// ```no_run
/// use twinlog_client::{ClientConfig, Network, TlsOptions};
///
/// let tls = TlsOptions { ca: Some("ca.pem".into()), cert: Some("app.pem".into()), key: Some("app.key".into()) };
/// let config = ClientConfig { network: Network::new(&tls).unwrap(), ..ClientConfig::default() };
/// ```
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Holds the TLS credentials. Default: no TLS.
    pub network: Network,
    /// The time limit of a call, with all its retries. Default: 5 s.
    pub timeout: Duration,
    /// After a leader has left a group's calls unanswered for this long, the client asks the other
    /// replica whether it leads. If the leader has answered no other group either, it asks after a
    /// sixth of this time, which is when the nodes detect a rack cut. Default: 300 ms.
    pub hedge_delay: Duration,
    /// The memory limit of calls without a result. A call counts as its encoded size plus 512 bytes.
    /// Default: 128 MiB.
    pub max_pending_bytes: u32,
    /// Whether an append without a `producer_id` gets the client's own. If false, such an append is
    /// neither ordered, nor sent again after an attempt with an unknown outcome. Default: true.
    pub assign_producer: bool,
    /// Whether the other replica, or an endpoint, may forward calls to a leader that this client cannot reach. Default: true.
    pub allow_forwarding: bool,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            network: Network::default(),
            timeout: Duration::from_millis(DEFAULT_CALL_TIMEOUT_MS.into()),
            hedge_delay: Duration::from_millis(300),
            max_pending_bytes: 128 << 20,
            assign_producer: true,
            allow_forwarding: true,
        }
    }
}
