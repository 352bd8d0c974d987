//! The HTTP layer of an S3 client outside the witness. Like [`super::transport`], it follows no redirect, bypasses
//! caches, and rejects a result that may be a proxy's page.

use async_trait::async_trait;
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{Certificate, Method, NoProxy, Proxy, StatusCode};

use super::{
    http_client::create_client_builder,
    redaction::find_element,
    transport::{bypass_caches, check_success, is_signed},
};

/// Its clients have no timeout after the connection is open. A `PUT` should have a [`super::ContentDigest`].
#[derive(Debug)]
pub struct CheckedConnector;

impl HttpConnector for CheckedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = build_client(options)
            .map_err(|error| object_store::Error::Generic { store: "HTTP client", source: error.into() })?;
        Ok(HttpClient::new(CheckedService(HttpClient::new(client))))
    }
}

fn build_client(options: &ClientOptions) -> reqwest::Result<reqwest::Client> {
    let get_option = |key| options.get_config_value(&key);
    // These are the spellings that `object_store` accepts.
    let is_true = |text: String| ["1", "true", "on", "yes", "y"].contains(&text.to_ascii_lowercase().as_str());
    let is_set = |key| get_option(key).is_some_and(is_true);
    let mut builder = create_client_builder(options)
        .tls_danger_accept_invalid_certs(is_set(ClientConfigKey::AllowInvalidCertificates));
    if is_set(ClientConfigKey::NoSystemCertificates) {
        builder = builder.tls_certs_only([]);
    }
    if let Some(url) = get_option(ClientConfigKey::ProxyUrl) {
        let excludes = get_option(ClientConfigKey::ProxyExcludes).as_deref().and_then(NoProxy::from_string);
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excludes));
    }
    if let Some(certificate) = get_option(ClientConfigKey::ProxyCaCertificate) {
        builder = builder.tls_certs_merge([Certificate::from_pem(certificate.as_bytes())?]);
    }
    builder.build()
}

#[derive(Debug)]
struct CheckedService(HttpClient);

#[async_trait]
impl HttpService for CheckedService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !is_signed(&request) {
            return self.0.execute(request).await;
        }
        bypass_caches(&mut request);
        let response = self.0.execute(request.clone()).await?;
        if response.status() != StatusCode::NOT_FOUND {
            return if matches!(*request.method(), Method::PUT | Method::DELETE) {
                check_success(&request, response).await
            } else {
                Ok(response)
            };
        }
        let (parts, body) = response.into_parts();
        let body = body.bytes().await?;
        if find_element(&String::from_utf8_lossy(&body), "Code").is_none() {
            let reason = "a response with status 404 is not the store's: it has no S3 error code";
            return Err(HttpError::new_boxed(HttpErrorKind::Decode, reason.into()));
        }
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}
