//! Requests to the HTTP ports of etcd, which show what its gRPC API lacks.

use std::{error::Error, pin::pin};

use futures::future::{Either, select, select_ok};
use hyper::{
    Request, Response, Version,
    body::Incoming,
    client::conn::{http1, http2},
    header::{CACHE_CONTROL, HOST},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use twinlog_net::{Network, ServerIdentity};

use super::messages::MemberUrl;
use crate::WitnessConfig;

pub(super) type BoxedError = Box<dyn Error + Send + Sync>;

/// Returns the endpoints, and the setting `etcd_http_urls`.
pub(super) fn list_configured_urls(config: &WitnessConfig) -> Vec<String> {
    let scheme = if config.tls.ca.is_some() { "https" } else { "http" };
    let urls = config.endpoints.iter().map(|address| format!("{scheme}://{address}"));
    urls.chain(config.etcd_http_urls.clone()).collect()
}

/// Sends `GET path` to `url`, and returns the first success of `parse_response`.
pub(super) async fn fetch_page<T, F: Future<Output = Result<T, BoxedError>>>(
    network: &Network,
    url: &MemberUrl,
    path: &str,
    parse_response: fn(Response<Incoming>) -> F,
) -> Result<T, BoxedError> {
    // Without TLS, etcd passes every HTTP/2 connection to gRPC. With it, the protocol depends on the kind of port.
    let mut requests = vec![Box::pin(send_request(network, url, path, Version::HTTP_11, parse_response))];
    requests.extend(url.has_tls.then(|| Box::pin(send_request(network, url, path, Version::HTTP_2, parse_response))));
    Ok(select_ok(requests).await?.0)
}

async fn send_request<T, F: Future<Output = Result<T, BoxedError>>>(
    network: &Network,
    url: &MemberUrl,
    path: &str,
    version: Version,
    parse_response: fn(Response<Incoming>) -> F,
) -> Result<T, BoxedError> {
    let MemberUrl { address, has_tls } = url;
    let plaintext_network = Network::default().with_faults(network.get_faults().clone());
    let network = if *has_tls { network } else { &plaintext_network };
    let stream = TokioIo::new(network.connect(address, ServerIdentity::Host).await?);
    let request = Request::builder().header(CACHE_CONTROL, "no-cache, no-store");
    if version == Version::HTTP_2 {
        let (mut sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
        let request = request.uri(format!("https://{address}{path}")).body(String::new())?;
        drive_request(async { parse_response(sender.send_request(request).await?).await }, connection).await
    } else {
        let (mut sender, connection) = http1::handshake(stream).await?;
        let request = request.uri(path).header(HOST, address).body(String::new())?;
        drive_request(async { parse_response(sender.send_request(request).await?).await }, connection).await
    }
}

/// Polls `connection` until `response` is ready.
async fn drive_request<T>(response: impl Future<Output = T>, connection: impl Future) -> T {
    match select(pin!(response), pin!(connection)).await {
        Either::Left((result, _)) => result,
        Either::Right((_, response)) => response.await,
    }
}
