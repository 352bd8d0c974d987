//! Reads etcd's wall clock. Its gRPC replies have no time, but those to `GET /version` on the same port have a `Date`.

use std::{
    error::Error,
    pin::pin,
    time::{Duration, Instant, SystemTime},
};

use futures::future::{Either, select, select_ok};
use hyper::{
    Request,
    client::conn::{http1, http2},
    header::{CACHE_CONTROL, DATE, HOST},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::{sync::OnceCell, time::timeout};
use twinlog_net::{Network, ServerIdentity};

use crate::{WitnessConfig, store_clock::StoreClock};

/// A proxy that forwards only gRPC delays the start of a node by this time at most.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct EtcdClock {
    network: Network,
    endpoints: Vec<String>,
    has_tls: bool,
    clock: OnceCell<StoreClock>,
}

impl EtcdClock {
    pub fn new(network: Network, config: &WitnessConfig) -> Self {
        Self { network, endpoints: config.endpoints.clone(), has_tls: config.tls.ca.is_some(), clock: OnceCell::new() }
    }

    /// See [`crate::Store::get_time`].
    pub fn get_time(&self) -> Option<SystemTime> {
        self.clock.get()?.get_time()
    }

    /// Asks every endpoint, and keeps the first answer. Only the first call does that.
    pub async fn load_time(&self) {
        let read_clock = async || {
            let (clock, sent_at) = (StoreClock::default(), Instant::now());
            let requests = self.endpoints.iter().map(|address| Box::pin(self.request_time(address)));
            match timeout(READ_TIMEOUT, select_ok(requests)).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok((time, _)) => drop(clock.record_time(time, sent_at)),
                Err(error) => tracing::warn!(%error, "cannot read the time of etcd from the reply to GET /version"),
            }
            clock
        };
        self.clock.get_or_init(read_clock).await;
    }

    /// Returns the latest time that the member at `address` can have had when it replied.
    async fn request_time(&self, address: &str) -> Result<SystemTime, Box<dyn Error + Send + Sync>> {
        let stream = TokioIo::new(self.network.connect(address, ServerIdentity::Host).await?);
        let request = Request::builder().header(CACHE_CONTROL, "no-cache, no-store");
        // With TLS the handshake has selected HTTP/2. Without it, etcd passes every HTTP/2 connection to gRPC.
        let response = if self.has_tls {
            let (mut sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
            let request = request.uri(format!("https://{address}/version")).body(String::new())?;
            drive_request(sender.send_request(request), connection).await?
        } else {
            let (mut sender, connection) = http1::handshake(stream).await?;
            let request = request.uri("/version").header(HOST, address).body(String::new())?;
            drive_request(sender.send_request(request), connection).await?
        };
        let date = response.headers().get(DATE).ok_or("the reply has no Date header")?;
        // The header omits the fraction of the second.
        Ok(httpdate::parse_http_date(date.to_str()?)? + Duration::from_secs(1))
    }
}

/// Polls `connection` until `response` is ready.
async fn drive_request<T>(response: impl Future<Output = T>, connection: impl Future) -> T {
    match select(pin!(response), pin!(connection)).await {
        Either::Left((result, _)) => result,
        Either::Right((_, response)) => response.await,
    }
}
