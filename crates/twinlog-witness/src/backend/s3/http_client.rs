//! The HTTP client of the S3 backend. That of `object_store` follows redirects, which turns a `PUT` into a successful
//! `GET` of a proxy's page.

use std::{
    pin::pin,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use object_store::{
    ClientConfigKey, ClientOptions,
    client::{HttpClient, HttpError, HttpRequest, HttpResponse},
};
use reqwest::{Certificate, redirect::Policy};
use tokio::time::timeout;

use super::{CONNECT_TIMEOUT, files::ReloadingFile, resolver::Resolver};
use crate::backend::describe_error;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A firewall that has dropped one connection may have dropped every idle one. So this silence discards them, but only once per
/// [`REQUEST_TIMEOUT`], because new connections add to the load of a store that is only slow.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

type Authorities = Option<Arc<Vec<Certificate>>>;

/// What all HTTP clients of one store share.
#[derive(Debug)]
pub(super) struct HttpSettings {
    pub resolver: Resolver,
    /// Replaces the system's CAs.
    pub ca_file: Option<ReloadingFile<Vec<Certificate>>>,
}

impl HttpSettings {
    fn get_authorities(&self) -> Authorities {
        self.ca_file.as_ref().map(ReloadingFile::get_value)
    }

    fn build_client(&self, options: &ClientOptions, authorities: &Authorities) -> reqwest::Result<HttpClient> {
        let is_set = |key| options.get_config_value(&key).as_deref() == Some("true");
        let mut builder = reqwest::Client::builder()
            .user_agent("twinlog")
            .redirect(Policy::none())
            .http1_only()
            .https_only(!is_set(ClientConfigKey::AllowHttp))
            .timeout(REQUEST_TIMEOUT)
            .connect_timeout(CONNECT_TIMEOUT)
            .dns_resolver(self.resolver.clone());
        if authorities.is_some() || is_set(ClientConfigKey::NoSystemCertificates) {
            builder = builder.tls_certs_only(authorities.as_deref().into_iter().flatten().cloned());
        }
        builder.build().map(HttpClient::new)
    }
}

/// Replaces its client, and so its connections, when the CA file changes or a request gets no response.
#[derive(Debug)]
pub(super) struct ReloadingClient {
    settings: Arc<HttpSettings>,
    options: ClientOptions,
    current: Mutex<CurrentClient>,
}

#[derive(Debug)]
struct CurrentClient {
    client: HttpClient,
    authorities: Authorities,
    /// When an unanswered request last replaced the client.
    last_silence_time: Option<Instant>,
}

impl ReloadingClient {
    pub fn new(settings: Arc<HttpSettings>, options: ClientOptions) -> reqwest::Result<Self> {
        let authorities = settings.get_authorities();
        let client = settings.build_client(&options, &authorities)?;
        Ok(Self {
            settings,
            options,
            current: Mutex::new(CurrentClient { client, authorities, last_silence_time: None }),
        })
    }

    pub async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let client = self.update_client(false);
        let mut response = pin!(client.execute(request));
        if let Ok(result) = timeout(SILENCE_TIMEOUT, &mut response).await {
            return result;
        }
        self.update_client(true);
        response.await
    }

    fn update_client(&self, is_silent: bool) -> HttpClient {
        let mut current = self.current.lock().unwrap_or_else(PoisonError::into_inner);
        let authorities = self.settings.get_authorities();
        if is_silent && current.last_silence_time.is_none_or(|time| time.elapsed() >= REQUEST_TIMEOUT) {
            current.last_silence_time = Some(Instant::now());
        } else if authorities.as_ref().map(Arc::as_ptr) == current.authorities.as_ref().map(Arc::as_ptr) {
            return current.client.clone();
        }
        match self.settings.build_client(&self.options, &authorities) {
            Ok(client) => current.client = client,
            Err(error) => {
                let error = describe_error(&error);
                tracing::warn!(error, "cannot use the changed witness.tls.ca; its previous contents stay in use");
            }
        }
        current.authorities = authorities;
        current.client.clone()
    }
}

pub(super) fn parse_certificates(bundle: &[u8]) -> Result<Vec<Certificate>, String> {
    let certificates = Certificate::from_pem_bundle(bundle).map_err(|error| describe_error(&error))?;
    if certificates.is_empty() { Err("it holds no PEM certificate".into()) } else { Ok(certificates) }
}
