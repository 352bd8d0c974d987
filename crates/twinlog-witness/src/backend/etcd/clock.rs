//! Reads etcd's wall clock. Its gRPC replies have no time, but those to `GET /version` have a `Date`.
//!
//! With `--listen-client-http-urls` the client port serves only gRPC, and etcd does not advertise its HTTP port. The peer
//! port answers that request too.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use futures::future::select_ok;
use hyper::{Response, body::Incoming, header::DATE};
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};
use twinlog_net::Network;

use super::{
    http::{BoxedError, fetch_page, list_configured_urls},
    messages::{Member, parse_member_url},
};
use crate::{StoreError, WitnessConfig, store_clock::StoreClock};

/// Ports that do not answer delay the start of a node by twice this time at most.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// Their delay doubles from 1 s, so they span 17 minutes. They end, because etcd logs each connection that it rejects.
const MAX_RETRY_COUNT: u32 = 10;

pub(super) struct EtcdClock {
    network: Network,
    /// The endpoints, and the setting `etcd_http_urls`.
    urls: Vec<String>,
    clock: StoreClock,
    first_attempt: OnceCell<()>,
}

impl EtcdClock {
    pub fn new(network: Network, config: &WitnessConfig) -> Self {
        Self {
            network,
            urls: list_configured_urls(config),
            clock: StoreClock::default(),
            first_attempt: OnceCell::new(),
        }
    }

    /// See [`crate::Store::get_time`].
    pub fn get_time(&self) -> Option<SystemTime> {
        self.clock.get_time()
    }

    /// Asks the configured URLs and then the peer URLs of `members`, and keeps the first answer. Only the first call does
    /// that. After a failure it retries in the background, because a port that never answers must delay no further call.
    pub async fn load_time(self: &Arc<Self>, members: impl Future<Output = Result<Vec<Member>, StoreError>>) {
        let read_clock = async {
            if let Ok(Ok(())) = timeout(READ_TIMEOUT, self.read_first_time(&self.urls)).await {
                return;
            }
            let mut peer_urls = Vec::new();
            let peer_request = async {
                peer_urls.extend(members.await?.into_iter().flat_map(|member| member.peer_urls));
                self.read_first_time(&peer_urls).await
            };
            if let Err(error) = timeout(READ_TIMEOUT, peer_request).await.unwrap_or_else(|elapsed| Err(elapsed.into()))
            {
                tracing::warn!(%error, "no port of etcd answers GET /version with its time; set witness.etcd_http_urls");
                tokio::spawn(self.clone().retry_read([self.urls.clone(), peer_urls].concat()));
            }
        };
        self.first_attempt.get_or_init(|| Box::pin(read_clock)).await;
    }

    async fn retry_read(self: Arc<Self>, urls: Vec<String>) {
        for retry_index in 0..MAX_RETRY_COUNT {
            sleep(Duration::from_secs(1 << retry_index)).await;
            if let Ok(Ok(())) = timeout(READ_TIMEOUT, self.read_first_time(&urls)).await {
                return;
            }
        }
    }

    async fn read_first_time(&self, urls: &[String]) -> Result<(), BoxedError> {
        let urls = Vec::from_iter(urls.iter().filter_map(|url| parse_member_url(url)));
        let sent_at = Instant::now();
        let requests =
            Vec::from_iter(urls.iter().map(|url| Box::pin(fetch_page(&self.network, url, "/version", parse_time))));
        if requests.is_empty() {
            return Err("etcd advertises no peer URL".into());
        }
        self.clock.record_time(select_ok(requests).await?.0, sent_at);
        Ok(())
    }
}

/// Returns the latest time that the member can have had when it sent `response`.
async fn parse_time(response: Response<Incoming>) -> Result<SystemTime, BoxedError> {
    let date = response.headers().get(DATE).ok_or("the reply has no Date header")?;
    // The header omits the fraction of the second.
    Ok(httpdate::parse_http_date(date.to_str()?)? + Duration::from_secs(1))
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn failed_request_for_the_time_is_retried() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer_urls = vec![format!("http://{}", listener.local_addr().unwrap())];
        let config = WitnessConfig { endpoints: Vec::new(), ..WitnessConfig::default() };
        let clock = Arc::new(EtcdClock::new(Network::default(), &config));
        let members = async { Ok(vec![Member { peer_urls, ..Member::default() }]) };
        tokio::join!(clock.load_time(members), async { drop(listener.accept().await) });
        assert_eq!(clock.get_time(), None);

        let answer_retry = async {
            let mut stream = listener.accept().await.unwrap().0;
            stream.read_u8().await.unwrap();
            stream.write_all(b"HTTP/1.1 200 OK\r\nDate: Fri, 01 Jan 2027 00:00:00 GMT\r\n\r\n").await.unwrap();
            while clock.get_time().is_none() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(30), answer_retry).await.unwrap();
    }
}
