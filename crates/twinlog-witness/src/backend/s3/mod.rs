//! The S3 backend: one object per key, with `If-Match` and `If-None-Match` as the conditions.
//!
//! A proxy can answer any request with any status. So a response counts only if it has an S3 error code, a valid
//! checksum or another mark of the store. Every other response is an unknown outcome.

mod checked_connector;
mod files;
mod http_client;
mod redaction;
mod renewal;
mod resolver;
mod secret;
mod transport;
mod versions;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use md5::{Digest, Md5};
use object_store::{
    ClientOptions, Error, ObjectStore, ObjectStoreExt, PutMode, PutOptions, RetryConfig, UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, S3ConditionalPut},
    client::HttpConnector,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use tokio::sync::OnceCell;
use twinlog_net::{FaultInjector, create_client_config};
use url::Url;

pub use self::{checked_connector::CheckedConnector, redaction::RedactingConnector};
use self::{
    files::ReloadingFile, http_client::HttpSettings, redaction::find_element, renewal::RenewableProvider,
    resolver::Resolver, secret::SecretProvider, transport::Transport, versions::VersionPruner,
};
use super::describe_error;
use crate::{
    Key, Operation, Outcome, Store, StoreError, StoredValue, ValueVersion, WitnessConfig, codec::is_intact_value,
    config::Credentials, is_record_path,
};

/// The most HTTP requests in flight for one call of `execute`.
const MAX_CONCURRENT_REQUESTS: usize = 16;
const DEFAULT_REGION: &str = "us-east-1";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// The error codes of a conditional write that was not applied: a failed condition, an absent key, and two for a race
/// with another write.
const CONFLICT_CODES: [&str; 4] = ["PreconditionFailed", "NoSuchKey", "ConditionalRequestConflict", "OperationAborted"];

type BoxedError = Box<dyn std::error::Error + Send + Sync>;

/// The MD5 digest of a value, which is the ETag of an object without encryption.
#[derive(Clone)]
pub struct ContentDigest(String);

impl ContentDigest {
    pub fn new(value: &[u8]) -> Self {
        Self(hex::encode(Md5::digest(value)))
    }

    fn matches_e_tag(&self, e_tag: &[u8]) -> bool {
        String::from_utf8_lossy(e_tag).trim_matches('"').eq_ignore_ascii_case(&self.0)
    }
}

pub(crate) struct S3Store {
    client: AmazonS3,
    transport: Transport,
    version_pruner: Arc<VersionPruner>,
    /// `None` with the setting `username`.
    credential_provider: Option<Arc<RenewableProvider>>,
    /// `None` if the credentials come from the environment.
    secret_provider: Option<Arc<SecretProvider>>,
    prefix: String,
    faults: FaultInjector,
    /// `HOST:PORT` of the endpoint, which the rules of a fault file name.
    address: String,
    refuses_cas_on_absent_key: OnceCell<bool>,
    /// Set once a response has named a version.
    is_versioned: AtomicBool,
}

impl S3Store {
    pub fn new(
        config: &WitnessConfig,
        credentials: Option<Credentials>,
        faults: FaultInjector,
    ) -> Result<Self, String> {
        let mut options = ClientOptions::new();
        let environment = AmazonS3Builder::from_env();
        let region = config.region.clone().or_else(|| environment.get_config_value(&AmazonS3ConfigKey::Region));
        let region = region.unwrap_or(DEFAULT_REGION.into());
        let mut endpoint = config.endpoints.first().cloned();
        if credentials.is_none() {
            let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
            endpoint = endpoint.or_else(|| keys.iter().find_map(|key| environment.get_config_value(key)));
        }
        let endpoint = endpoint.unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com"));
        let url = Url::parse(&endpoint).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.ok_or_else(|| format!("the s3 endpoint {endpoint:?} is not an http:// or https:// URL"))?;
        let (host, port) = (url.host_str().unwrap_or_default(), url.port_or_known_default().unwrap_or_default());
        let address = format!("{host}:{port}");
        if url.scheme() == "http" && !config.endpoints.is_empty() {
            // Loading the system's certificates takes time, and fails on a host without any.
            options = options.with_allow_http(true).with_no_system_certificates(true);
        }
        let secret_provider = credentials.map(SecretProvider::new).transpose()?.map(Arc::new);
        let mut builder = create_builder(environment, secret_provider.clone(), config.use_instance_credentials)?;
        if let Some(endpoint) = config.endpoints.first() {
            // These are all the options with which an `AWS_` variable could direct a request at another host or bucket.
            builder = builder
                .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
                .with_virtual_hosted_style_request(false)
                .with_s3_express(false);
        }
        let ca_file =
            config.tls.ca.as_ref().map(|path| ReloadingFile::load_file(path, create_client_config)).transpose()?;
        install_tls_provider();
        let transport =
            Transport::new(region.clone(), HttpSettings { resolver: Resolver::new(host.into(), port), ca_file });
        let connector = RedactingConnector(transport.clone());
        let http_client = connector.connect(&options).map_err(|error| describe_error(&error))?;
        builder = builder
            .with_region(region)
            .with_http_connector(connector)
            .with_bucket_name(config.bucket.clone().unwrap_or_default())
            .with_client_options(options)
            .with_conditional_put(S3ConditionalPut::ETagMatch)
            // The bulk call that would delete a single key needs further permissions.
            .with_disable_bulk_delete(true)
            // A resent write would conflict with itself and be reported as not applied.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let credential_provider = secret_provider.is_none().then(|| RenewableProvider::new(builder.clone()));
        let credential_provider =
            credential_provider.transpose().map_err(|error| describe_error(&error))?.map(Arc::new);
        if let Some(provider) = &credential_provider {
            builder = builder.with_credentials(provider.clone());
        }
        let client = builder.build().map_err(|error| describe_error(&error))?;
        transport.set_credentials(client.credentials());
        let test_path = Key::new_temporary().get_path(&config.prefix).into();
        Ok(Self {
            version_pruner: Arc::new(VersionPruner::new(client.clone(), http_client, transport.clone(), test_path)),
            client,
            transport,
            credential_provider,
            secret_provider,
            prefix: config.prefix.clone(),
            faults,
            address,
            refuses_cas_on_absent_key: OnceCell::new(),
            is_versioned: AtomicBool::new(false),
        })
    }

    fn get_path(&self, key: &Key) -> Path {
        Path::from(key.get_path(&self.prefix))
    }

    /// Applies injected link faults to a request, because the HTTP client opens its own sockets. Replaces a
    /// secret, time or token that the store refuses.
    async fn send_request<T>(&self, request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.faults.traverse_outbound(&self.address).await;
        let secret = self.secret_provider.as_ref().map(|provider| (provider, provider.get_active_secret()));
        let response = request.await;
        let error_text = response.as_ref().err().map(Error::to_string).unwrap_or_default();
        if let Some((provider, secret)) = secret
            && error_text.contains("<Code>SignatureDoesNotMatch</Code>")
        {
            provider.replace_secret(&secret);
        } else if error_text.contains("<Code>RequestTimeTooSkewed</Code>") {
            self.transport.forget_store_time();
        } else if let Some(provider) = &self.credential_provider
            && error_text.contains("<Code>ExpiredToken</Code>")
        {
            provider.discard_credentials();
        }
        self.faults.traverse_inbound(&self.address).await;
        response
    }

    async fn execute_operation(&self, key: Key, operation: Operation) -> Result<Outcome, StoreError> {
        let path = self.get_path(&key);
        match operation {
            Operation::Read => self.get_verified_object(&key).await,
            Operation::Create { value } => self.put_object(&path, value, PutMode::Create).await,
            Operation::Delete => self.delete_object(&path).await,
            Operation::CompareAndSwap { expected_version, value } => {
                // This read covers a key that is already absent. `Witness::check_identity` covers a
                // store that is emptied between the read and the write.
                if !self.refuses_cas_on_absent_key().await {
                    match self.get_verified_object(&key).await? {
                        Outcome::Found(stored) if stored.version == expected_version => {}
                        outcome => return Ok(outcome),
                    }
                }
                self.put_object(&path, value, create_update_mode(&expected_version.0)).await
            }
        }
    }

    /// Returns a value with a wrong checksum only if the store is shown to hold those bytes, because the caller may
    /// overwrite it or treat it as lost.
    async fn get_verified_object(&self, key: &Key) -> Result<Outcome, StoreError> {
        let path = self.get_path(key);
        let outcome = match self.get_object(&path).await? {
            Outcome::Absent if self.is_versioned.load(Ordering::Relaxed) => self.confirm_absence(&path).await?,
            outcome => outcome,
        };
        if let Outcome::Found(stored) = &outcome
            && !is_intact_value(key, &stored.value)
        {
            if !ContentDigest::new(&stored.value).matches_e_tag(&stored.version.0) {
                return Err(StoreError::Unavailable(format!(
                    "the {} bytes returned for {path} match neither their checksum nor their ETag: a proxy has \
                     answered, or the response or the object is corrupt",
                    stored.value.len()
                )));
            }
            // A proxy's page can have its digest as its ETag too.
            self.probe().await?;
            if self.get_object(&path).await? != outcome {
                return Err(StoreError::Unavailable(format!(
                    "a second read of {path} does not repeat its invalid value"
                )));
            }
        }
        Ok(outcome)
    }

    /// For up to 15 minutes after versioning is enabled, Amazon S3 can answer `NoSuchKey` for an object that exists. A node
    /// would take that for a lost write.
    async fn confirm_absence(&self, path: &Path) -> Result<Outcome, StoreError> {
        let options = PaginatedListOptions { max_keys: Some(1), ..PaginatedListOptions::default() };
        let page = self.send_request(self.client.list_paginated(Some(path.as_ref()), options)).await;
        let objects = page.map_err(|error| convert_error(&error))?.result.objects;
        match self.get_object(path).await? {
            Outcome::Absent if objects.iter().any(|object| object.location == *path) => {
                Err(StoreError::Unavailable(format!("the bucket lists {path}, but a read of it returns NoSuchKey")))
            }
            outcome => Ok(outcome),
        }
    }

    async fn get_object(&self, path: &Path) -> Result<Outcome, StoreError> {
        let request = async {
            let response = self.client.get(path).await?;
            self.is_versioned.fetch_or(response.meta.version.is_some(), Ordering::Relaxed);
            Ok((response.meta.e_tag.clone(), response.bytes().await?))
        };
        match self.send_request(request).await {
            Ok((e_tag, value)) => Ok(Outcome::Found(StoredValue { value, version: convert_e_tag(e_tag)? })),
            Err(error) if is_key_absent(&error) => Ok(Outcome::Absent),
            Err(error) => Err(convert_error(&error)),
        }
    }

    async fn put_object(&self, path: &Path, value: Bytes, mode: PutMode) -> Result<Outcome, StoreError> {
        let mut options = PutOptions::from(mode);
        options.extensions.insert(ContentDigest::new(&value));
        let previous_id = self.version_pruner.take_previous_version(path);
        match self.send_request(self.client.put_opts(path, value.into(), options)).await {
            Ok(response) => {
                self.is_versioned.fetch_or(response.version.is_some(), Ordering::Relaxed);
                if let Some(version_id) = response.version.filter(|id| !id.is_empty() && is_record_path(path.as_ref()))
                {
                    self.version_pruner.record_write(path, previous_id, version_id);
                }
                Ok(Outcome::Written(convert_e_tag(response.e_tag)?))
            }
            Err(error) if CONFLICT_CODES.iter().any(|code| has_error_code(&error, code)) => Ok(Outcome::Conflict),
            Err(error) => Err(convert_error(&error)),
        }
    }

    async fn delete_object(&self, path: &Path) -> Result<Outcome, StoreError> {
        match self.send_request(self.client.delete(path)).await {
            Ok(()) => Ok(Outcome::Absent),
            Err(error) if is_key_absent(&error) => Ok(Outcome::Absent),
            Err(error) => Err(convert_error(&error)),
        }
    }

    /// Sends a conditional write to a key that has never existed, and returns whether it was refused.
    async fn test_cas_on_absent_key(&self) -> Result<bool, StoreError> {
        // This runs once at the start. Otherwise a missing permission would show only in a rack cut.
        if let Err(error @ StoreError::Refused(_)) = self.probe().await {
            tracing::error!(%error, "no group can acknowledge on one copy: reading an absent key needs s3:ListBucket");
        }
        let path = self.get_path(&Key::new_temporary());
        let mode = create_update_mode(b"\"00000000000000000000000000000000\"");
        // If a proxy resends the write, the second one conflicts with the key that the first has created.
        if self.put_object(&path, Bytes::from_static(b"check"), mode).await? == Outcome::Conflict
            && self.get_object(&path).await? == Outcome::Absent
        {
            return Ok(true);
        }
        tracing::info!("the S3 store ignores If-Match on an absent key, so each call is guarded by further reads");
        self.delete_object(&path).await.map(|_| false)
    }
}

#[async_trait]
impl Store for S3Store {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        let results = stream::iter(operations).map(|(key, operation)| self.execute_operation(key, operation));
        Ok(results
            .buffered(MAX_CONCURRENT_REQUESTS)
            .map(|result| result.unwrap_or_else(Outcome::Unknown))
            .collect()
            .await)
    }

    fn get_time(&self) -> Option<std::time::SystemTime> {
        self.transport.get_time()
    }

    /// A signed `GET` of a key that no request has named before, so no cache has an answer to it. The reply to a `HEAD`
    /// has no body that tells it from a proxy's. Each request in flight has its own connection.
    async fn probe(&self) -> Result<(), StoreError> {
        let path = self.get_path(&Key::new_temporary());
        match self.get_object(&path).await? {
            Outcome::Absent => Ok(()),
            _ => {
                Err(StoreError::Unavailable(format!("a proxy has answered with status 200 for the absent key {path}")))
            }
        }
    }

    async fn refuses_cas_on_absent_key(&self) -> bool {
        self.refuses_cas_on_absent_key
            .get_or_try_init(|| self.test_cas_on_absent_key())
            .await
            .is_ok_and(|refuses| *refuses)
    }
}

/// Returns whether `builder` has another source of credentials than the instance metadata service.
pub fn has_s3_credentials(builder: &AmazonS3Builder) -> bool {
    let sources: [&[AmazonS3ConfigKey]; 4] = [
        &[AmazonS3ConfigKey::AccessKeyId],
        &[AmazonS3ConfigKey::WebIdentityTokenFile, AmazonS3ConfigKey::RoleArn],
        &[AmazonS3ConfigKey::ContainerCredentialsRelativeUri],
        &[AmazonS3ConfigKey::ContainerCredentialsFullUri, AmazonS3ConfigKey::ContainerAuthorizationTokenFile],
    ];
    sources.iter().any(|keys| keys.iter().all(|key| builder.get_config_value(key).is_some()))
}

/// Sets the process-wide TLS implementation, which the HTTP client needs.
pub fn install_tls_provider() {
    #[allow(deprecated, reason = "twinlog-net uses ring as well")]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
}

/// Selects the credentials. The instance metadata service is contacted only on request.
fn create_builder(
    environment: AmazonS3Builder,
    secret_provider: Option<Arc<SecretProvider>>,
    use_instance_credentials: bool,
) -> Result<AmazonS3Builder, String> {
    if let Some(provider) = secret_provider {
        return Ok(AmazonS3Builder::new().with_credentials(provider));
    }
    if use_instance_credentials || has_s3_credentials(&environment) {
        return Ok(environment);
    }
    Err("the s3 backend has no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or username and \
         password_file, or use_instance_credentials"
        .into())
}

fn create_update_mode(e_tag: &[u8]) -> PutMode {
    PutMode::Update(UpdateVersion { e_tag: Some(String::from_utf8_lossy(e_tag).into()), version: None })
}

fn convert_e_tag(e_tag: Option<String>) -> Result<ValueVersion, StoreError> {
    e_tag
        .map(|e_tag| ValueVersion(e_tag.into()))
        .ok_or_else(|| StoreError::Unavailable("the response has no ETag".into()))
}

/// A proxy without a route and a store without the bucket answer with status 404 too, but not with this error code.
fn is_key_absent(error: &Error) -> bool {
    has_error_code(error, "NoSuchKey")
}

/// Returns whether `error` has status 404, 409 or 412, and the S3 error code `code`.
fn has_error_code(error: &Error, code: &str) -> bool {
    let (Error::NotFound { path, source }
    | Error::Precondition { path, source }
    | Error::AlreadyExists { path, source }) = error
    else {
        return false;
    };
    let text = source.to_string();
    // A proxy can fetch its error page from another bucket, which then reports the page's key as absent.
    find_element(&text, "Code") == Some(code)
        && find_element(&text, "Key").is_none_or(|key| key.is_empty() || key.ends_with(path))
}

fn convert_error(error: &Error) -> StoreError {
    match error {
        Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => StoreError::Refused(describe_error(error)),
        _ if has_error_code(error, "NoSuchBucket") => StoreError::Refused(describe_error(error)),
        _ => StoreError::Unavailable(describe_error(error)),
    }
}
