//! The HTTP layer below the S3 client: it bypasses caches, rejects a success that is not the store's, and signs
//! with the store's time.
//!
//! S3 refuses a request whose signature is more than 15 minutes off its own clock. The refusal carries
//! the store's time and applies nothing, so the request is signed again with that time and resent.

use std::{
    sync::{Arc, OnceLock, Weak},
    time::{Duration, Instant, SystemTime},
};

use async_trait::async_trait;
use aws_sigv4::{
    http_request::{
        PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings,
        UriPathNormalizationMode, sign,
    },
    sign::v4::SigningParams,
};
use object_store::{
    ClientOptions, CredentialProvider,
    aws::{AwsCredential, AwsCredentialProvider},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
    },
};
use reqwest::{
    Method, StatusCode,
    header::{AUTHORIZATION, CACHE_CONTROL, DATE, ETAG, HeaderValue},
};

use super::{
    BoxedError, ContentDigest,
    http_client::{HttpSettings, ReloadingClient},
};
use crate::store_clock::StoreClock;

/// Far below S3's limit, and far above the latency of a request.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(120);
const MAX_RESEND_COUNT: usize = 2;
/// The headers that a new signature replaces.
const SIGNATURE_HEADERS: [&str; 4] = ["authorization", "x-amz-date", "x-amz-content-sha256", "x-amz-security-token"];

/// Creates the HTTP clients of one store. Clones share their state.
#[derive(Clone, Debug)]
pub(super) struct Transport {
    signer: Arc<Signer>,
    settings: Arc<HttpSettings>,
}

#[derive(Debug)]
struct Signer {
    region: String,
    /// Weak, because a provider can own a client of this transport.
    credentials: OnceLock<Weak<dyn CredentialProvider<Credential = AwsCredential>>>,
    /// Without a time until the store has refused the local one.
    store_clock: StoreClock,
    /// From the `Date` of every response.
    response_clock: StoreClock,
}

impl Transport {
    pub fn new(region: String, settings: HttpSettings) -> Self {
        let signer = Signer {
            region,
            credentials: OnceLock::new(),
            store_clock: StoreClock::default(),
            response_clock: StoreClock::default(),
        };
        Self { signer: Arc::new(signer), settings: Arc::new(settings) }
    }

    /// Returns to the local clock. The time that was taken for the store's may be a proxy's.
    pub fn forget_store_time(&self) {
        self.signer.store_clock.clear_time();
    }

    /// See [`crate::Store::get_time`].
    pub fn get_time(&self) -> Option<SystemTime> {
        self.signer.response_clock.get_time()
    }

    /// Returns a request without a body.
    pub async fn create_signed_request(&self, method: Method, url: &str) -> Result<HttpRequest, BoxedError> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        (*request.method_mut(), *request.uri_mut()) = (method, url.parse()?);
        request.headers_mut().insert("x-amz-content-sha256", HeaderValue::from_static("UNSIGNED-PAYLOAD"));
        self.signer.replace_signature(&mut request, SystemTime::now()).await?;
        Ok(request)
    }

    /// Call it before the first request.
    pub fn set_credentials(&self, credentials: &AwsCredentialProvider) {
        self.signer.credentials.get_or_init(|| Arc::downgrade(credentials));
    }
}

impl HttpConnector for Transport {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReloadingClient::new(self.settings.clone(), options.clone())
            .map_err(|error| object_store::Error::Generic { store: "HTTP client", source: error.into() })?;
        Ok(HttpClient::new(Service { client, signer: self.signer.clone() }))
    }
}

impl Signer {
    fn set_store_time(&self, time: SystemTime) {
        if self.store_clock.record_time(time, Instant::now()) {
            let store_time = httpdate::fmt_http_date(time);
            tracing::warn!(store_time, "the clock differs from that of the S3 store, so requests use the store's time");
        }
    }

    async fn replace_signature(&self, request: &mut HttpRequest, time: SystemTime) -> Result<(), BoxedError> {
        let provider = self.credentials.get().and_then(Weak::upgrade).ok_or("the S3 client has no credentials")?;
        let credential = provider.get_credential().await?;
        let AwsCredential { key_id, secret_key, token } = &*credential;
        let identity =
            aws_credential_types::Credentials::new(key_id, secret_key, token.clone(), None, "twinlog").into();
        let mut settings = SigningSettings::default();
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        let parameters = SigningParams::builder().identity(&identity).region(&self.region).name("s3");
        let parameters = parameters.time(time).settings(settings).build()?.into();

        let payload_hash = request.headers().get("x-amz-content-sha256").ok_or("the request has no payload hash")?;
        let body = SignableBody::Precomputed(payload_hash.to_str()?.into());
        for name in SIGNATURE_HEADERS {
            request.headers_mut().remove(name);
        }
        let headers = request.headers().iter().filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)));
        let signable = SignableRequest::new(request.method().as_str(), request.uri().to_string(), headers, body)?;
        let (instructions, _signature) = sign(signable, &parameters)?.into_parts();
        instructions.apply_to_request_http1x(request);
        Ok(())
    }
}

#[derive(Debug)]
struct Service {
    client: ReloadingClient,
    signer: Arc<Signer>,
}

#[async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !is_signed(&request) {
            return self.client.send_request(request).await;
        }
        let mut resend_count = 0;
        loop {
            let mut attempt = request.clone();
            let store_time = self.signer.store_clock.get_time();
            if let Some(time) = store_time {
                let result = self.signer.replace_signature(&mut attempt, time).await;
                result.map_err(|error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error))?;
            }
            bypass_caches(&mut attempt);
            let signature_time = store_time.unwrap_or_else(SystemTime::now);
            let sent_at = Instant::now();
            let response = self.client.send_request(attempt).await?;
            if let Some(time) = parse_response_time(&response) {
                // The header omits the fraction of the second.
                self.signer.response_clock.record_time(time + Duration::from_secs(1), sent_at);
            }
            match find_differing_time(&response, signature_time) {
                Some(time) if resend_count < MAX_RESEND_COUNT => self.signer.set_store_time(time),
                _ => return check_success(&request, response).await,
            }
            resend_count += 1;
        }
    }
}

/// A request for credentials passes through the same client, and has no signature.
pub(super) fn is_signed(request: &HttpRequest) -> bool {
    request.headers().get(AUTHORIZATION).is_some_and(|value| value.as_bytes().starts_with(b"AWS4-"))
}

/// The header stays outside the signature, because a proxy may change it.
pub(super) fn bypass_caches(request: &mut HttpRequest) {
    request.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache, no-store"));
}

/// Fails if `response` reports a success that may be a proxy's page. The caller checks the body of a `GET`, and the
/// error code of a failure.
pub(super) async fn check_success(request: &HttpRequest, response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (method, status) = (request.method(), response.status());
    if !status.is_success()
        || matches!((method, status), (&Method::GET, StatusCode::OK) | (&Method::DELETE, StatusCode::NO_CONTENT))
    {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let body = body.bytes().await?;
    // The ETag of an encrypted object is not its digest, and some stores send no request ID.
    let digest_and_e_tag = request.extensions().get::<ContentDigest>().zip(parts.headers.get(ETAG));
    let is_from_store = parts.headers.contains_key("x-amz-request-id")
        || digest_and_e_tag.is_some_and(|(digest, e_tag)| digest.matches_e_tag(e_tag.as_bytes()));
    if status == StatusCode::OK && body.is_empty() && is_from_store {
        return Ok(HttpResponse::from_parts(parts, body.into()));
    }
    let reason = format!(
        "a response with status {status} and {} bytes is not the store's: expected status 200, no body, and either \
         x-amz-request-id or the value's MD5 digest as the ETag",
        body.len()
    );
    Err(HttpError::new_boxed(HttpErrorKind::Decode, reason.into()))
}

/// Returns the store's time, if it has refused a request whose `signature_time` is far from it.
fn find_differing_time(response: &HttpResponse, signature_time: SystemTime) -> Option<SystemTime> {
    // A store that takes the signature for expired answers with status 400.
    if !matches!(response.status(), StatusCode::FORBIDDEN | StatusCode::BAD_REQUEST) {
        return None;
    }
    let store_time = parse_response_time(response)?;
    let difference = store_time.duration_since(signature_time).unwrap_or_else(|error| error.duration());
    (difference > MAX_CLOCK_DIFFERENCE).then_some(store_time)
}

fn parse_response_time(response: &HttpResponse) -> Option<SystemTime> {
    httpdate::parse_http_date(response.headers().get(DATE)?.to_str().ok()?).ok()
}
