//! The HTTP client of the S3 backend. That of `object_store` follows redirects, which turns a `PUT` into a successful
//! `GET` of a proxy's page.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use object_store::{ClientConfigKey, ClientOptions, client::HttpClient};
use reqwest::{Certificate, redirect::Policy};

use super::{CONNECT_TIMEOUT, files::ReloadingFile, resolver::Resolver};
use crate::backend::describe_error;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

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

/// Replaces its client, and so its connections, when the CA file changes.
#[derive(Debug)]
pub(super) struct ReloadingClient {
    settings: Arc<HttpSettings>,
    options: ClientOptions,
    current: Mutex<(Authorities, HttpClient)>,
}

impl ReloadingClient {
    pub fn new(settings: Arc<HttpSettings>, options: ClientOptions) -> reqwest::Result<Self> {
        let authorities = settings.get_authorities();
        let client = settings.build_client(&options, &authorities)?;
        Ok(Self { settings, options, current: Mutex::new((authorities, client)) })
    }

    pub fn get_client(&self) -> HttpClient {
        let (client_authorities, client) = &mut *self.current.lock().unwrap_or_else(PoisonError::into_inner);
        let authorities = self.settings.get_authorities();
        if authorities.as_ref().map(Arc::as_ptr) != client_authorities.as_ref().map(Arc::as_ptr) {
            match self.settings.build_client(&self.options, &authorities) {
                Ok(new_client) => *client = new_client,
                Err(error) => {
                    let error = describe_error(&error);
                    tracing::warn!(error, "cannot use the changed witness.tls.ca; its previous contents stay in use");
                }
            }
            *client_authorities = authorities;
        }
        client.clone()
    }
}

pub(super) fn parse_certificates(bundle: &[u8]) -> Result<Vec<Certificate>, String> {
    let certificates = Certificate::from_pem_bundle(bundle).map_err(|error| describe_error(&error))?;
    if certificates.is_empty() { Err("it holds no PEM certificate".into()) } else { Ok(certificates) }
}
