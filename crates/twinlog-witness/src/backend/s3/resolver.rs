//! Puts an address of the S3 endpoint that accepts connections first.
//!
//! The HTTP client tries addresses one after the other, so one that drops packets would delay every new
//! connection by its share of the connect timeout.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};
use twinlog_net::Network;

use super::{BoxedError, CONNECT_TIMEOUT};

/// For how long new connections use an address without another test.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Resolver(Arc<Endpoint>);

#[derive(Debug)]
struct Endpoint {
    host: String,
    port: u16,
    network: Network,
    /// The address that last accepted a connection, and when. Locked during a test, so that callers share it.
    preferred_address: Mutex<Option<(IpAddr, Instant)>>,
}

impl Resolver {
    pub fn new(host: String, port: u16) -> Self {
        Self(Arc::new(Endpoint { host, port, network: Network::default(), preferred_address: Mutex::new(None) }))
    }
}

impl Resolve for Resolver {
    fn resolve(&self, host: Name) -> Resolving {
        let endpoint = self.0.clone();
        Box::pin(async move { endpoint.resolve_host(host.as_str()).await })
    }
}

impl Endpoint {
    async fn resolve_host(&self, host: &str) -> Result<Addrs, BoxedError> {
        let mut addresses = self.network.resolve_address(&format!("{host}:{}", self.port)).await?;
        // Spreads the nodes over the store's servers.
        addresses.shuffle(&mut rand::rng());
        // Another host is a proxy or a source of credentials, whose port is unknown.
        if addresses.len() > 1 && host == self.host {
            let preferred_address = self.select_address(&addresses).await?;
            addresses.sort_by_key(|address| address.ip() != preferred_address);
        }
        // The client replaces port 0 with that of the URL.
        Ok(Box::new(addresses.into_iter().map(|address| SocketAddr::new(address.ip(), 0))))
    }

    async fn select_address(&self, addresses: &[SocketAddr]) -> Result<IpAddr, BoxedError> {
        let mut preferred_address = self.preferred_address.lock().await;
        if let Some((address, test_time)) = *preferred_address
            && test_time.elapsed() < ADDRESS_LIFETIME
        {
            return Ok(address);
        }
        let socket = timeout(CONNECT_TIMEOUT, self.network.connect_to_any(addresses)).await??;
        let address = socket.peer_addr()?.ip();
        *preferred_address = Some((address, Instant::now()));
        Ok(address)
    }
}
