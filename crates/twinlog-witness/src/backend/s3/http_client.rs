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
use reqwest::redirect::Policy;
use rustls::ClientConfig;
use tokio::time::timeout;

use super::{CONNECT_TIMEOUT, files::ReloadingFile, resolver::Resolver};
use crate::backend::describe_error;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A firewall that has dropped one connection may have dropped every idle one. So this silence discards them.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// No connection is discarded for this long after a late response, because new ones add to the load of a store that is only slow.
const SLOW_STORE_DURATION: Duration = Duration::from_secs(2);

type Authorities = Option<Arc<ClientConfig>>;

/// Returns the builder of a client that follows no redirect.
pub(super) fn create_client_builder(options: &ClientOptions) -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .user_agent("twinlog")
        .redirect(Policy::none())
        .http1_only()
        .https_only(options.get_config_value(&ClientConfigKey::AllowHttp).as_deref() != Some("true"))
        .connect_timeout(CONNECT_TIMEOUT)
}

/// What all HTTP clients of one store share.
#[derive(Debug)]
pub(super) struct HttpSettings {
    pub resolver: Resolver,
    /// Replaces the system's CAs.
    pub ca_file: Option<ReloadingFile<ClientConfig>>,
}

impl HttpSettings {
    fn get_authorities(&self) -> Authorities {
        self.ca_file.as_ref().map(ReloadingFile::get_value)
    }

    fn build_client(&self, options: &ClientOptions, authorities: &Authorities) -> reqwest::Result<HttpClient> {
        let is_set = |key| options.get_config_value(&key).as_deref() == Some("true");
        let mut builder = create_client_builder(options).timeout(REQUEST_TIMEOUT).dns_resolver(self.resolver.clone());
        if let Some(config) = authorities {
            builder = builder.tls_backend_preconfigured(ClientConfig::clone(config));
        } else if is_set(ClientConfigKey::NoSystemCertificates) {
            builder = builder.tls_certs_only([]);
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
    /// Counts the replacements of `client`.
    generation: u64,
    /// Until then, `client` has no idle connection.
    has_response: bool,
    /// The time of the latest response, to any generation, that took longer than [`SILENCE_TIMEOUT`].
    late_response_time: Option<Instant>,
}

impl ReloadingClient {
    pub fn new(settings: Arc<HttpSettings>, options: ClientOptions) -> reqwest::Result<Self> {
        let authorities = settings.get_authorities();
        let client = settings.build_client(&options, &authorities)?;
        Ok(Self {
            settings,
            options,
            current: Mutex::new(CurrentClient {
                client,
                authorities,
                generation: 0,
                has_response: false,
                late_response_time: None,
            }),
        })
    }

    pub async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (client, generation) = self.update_client(None);
        let (start_time, mut response) = (Instant::now(), pin!(client.execute(request)));
        loop {
            if let Ok(result) = timeout(SILENCE_TIMEOUT, &mut response).await {
                return result.inspect(|_| self.record_response(generation, start_time.elapsed()));
            }
            self.update_client(Some(generation));
        }
    }

    fn record_response(&self, generation: u64, latency: Duration) {
        let mut current = self.current.lock().unwrap_or_else(PoisonError::into_inner);
        current.has_response |= current.generation == generation;
        if latency >= SILENCE_TIMEOUT {
            current.late_response_time = Some(Instant::now());
        }
    }

    /// Returns the client and its generation. `silent_generation` is that of an unanswered request.
    fn update_client(&self, silent_generation: Option<u64>) -> (HttpClient, u64) {
        let mut current = self.current.lock().unwrap_or_else(PoisonError::into_inner);
        let authorities = self.settings.get_authorities();
        let may_have_dead_connections = silent_generation == Some(current.generation)
            && current.has_response
            && current.late_response_time.is_none_or(|time| time.elapsed() >= SLOW_STORE_DURATION);
        if may_have_dead_connections
            || authorities.as_ref().map(Arc::as_ptr) != current.authorities.as_ref().map(Arc::as_ptr)
        {
            match self.settings.build_client(&self.options, &authorities) {
                Ok(client) => {
                    (current.client, current.generation, current.has_response) =
                        (client, current.generation + 1, false);
                }
                Err(error) => {
                    let error = describe_error(&error);
                    tracing::warn!(error, "cannot use the changed witness.tls.ca; its previous contents stay in use");
                }
            }
            current.authorities = authorities;
        }
        (current.client.clone(), current.generation)
    }
}
