//! Mutual TLS: options, credentials, and the role of a certificate.

use std::{
    collections::HashMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use rustls::{
    CertificateError, ClientConfig, ServerConfig,
    client::Resumption,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::ParsedCertificate,
    sign::{CertifiedKey, SingleCertAndKey},
};
use serde::{Deserialize, Serialize};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_parser::asn1_rs::Tag;

use crate::{
    NetError, Role,
    crypto::create_crypto_provider,
    parse_address,
    pem::{load_certificates, load_private_key, read_file},
    revocation_check::MissingIssuerPolicy,
    tickets::ExpiringTicketer,
    trust::TrustedAuthorities,
    validity::read_validity,
};

/// The TLS flags, and the `[tls]` table of a config file. TLS is off if none is set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::Args))]
#[serde(default, deny_unknown_fields)]
pub struct TlsOptions {
    /// PEM file with the certificates of the trusted CAs. Turns TLS on
    #[cfg_attr(feature = "clap", arg(id = "tls_ca", long = "tls-ca", env = "TWINLOG_TLS_CA", value_name = "FILE"))]
    pub ca: Option<PathBuf>,
    /// PEM file with this process's certificate chain
    #[cfg_attr(
        feature = "clap",
        arg(id = "tls_cert", long = "tls-cert", env = "TWINLOG_TLS_CERT", value_name = "FILE")
    )]
    pub cert: Option<PathBuf>,
    /// PEM file with the private key of --tls-cert
    #[cfg_attr(feature = "clap", arg(id = "tls_key", long = "tls-key", env = "TWINLOG_TLS_KEY", value_name = "FILE"))]
    pub key: Option<PathBuf>,
}

impl TlsOptions {
    /// Returns these options, with each unset one taken from `fallback`.
    pub fn merge_with(self, fallback: Self) -> Self {
        Self { ca: self.ca.or(fallback.ca), cert: self.cert.or(fallback.cert), key: self.key.or(fallback.key) }
    }

    /// Returns `None` if TLS is off.
    fn find_ca_path(&self) -> Result<Option<&Path>, NetError> {
        match (&self.ca, &self.cert, &self.key) {
            (None, None, None) => Ok(None),
            (Some(ca), None, None) | (Some(ca), Some(_), Some(_)) => Ok(Some(ca)),
            (None, _, _) => Err(NetError::InvalidTls("--tls-cert and --tls-key need --tls-ca".into())),
            _ => Err(NetError::InvalidTls("--tls-cert and --tls-key must be set together".into())),
        }
    }

    fn load_own_certificate(&self) -> Result<Option<Arc<OwnCertificate>>, NetError> {
        let paths = self.cert.as_ref().zip(self.key.as_ref());
        paths.map(|(cert, key)| OwnCertificate::load(cert, key).map(Arc::new)).transpose()
    }
}

/// What a server's certificate must prove.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServerIdentity {
    /// The role `node`.
    Node,
    /// The role `witness`.
    Witness,
    /// The role `relay`.
    Relay,
    /// The host of the address, for a server that is not part of twinlog.
    Host,
}

impl ServerIdentity {
    pub(crate) fn get_server_name(self, address: &str) -> io::Result<ServerName<'static>> {
        let name = match self {
            Self::Node => Role::Node.get_dns_name(),
            Self::Witness => Role::Witness.get_dns_name(),
            Self::Relay => Role::Relay.get_dns_name(),
            Self::Host => parse_address(address).map_err(io::Error::other)?.0.to_owned(),
        };
        ServerName::try_from(name).map_err(io::Error::other)
    }
}

/// The loaded credentials of a process.
pub(crate) struct TlsContext {
    client_config: ClientConfig,
    /// By the address of the server.
    connectors: Mutex<HashMap<String, TlsConnector>>,
    /// `None` if the process has no certificate of its own.
    pub acceptor: Option<TlsAcceptor>,
    /// The role of the process's own certificate.
    pub role: Option<Role>,
    pub authorities: Arc<TrustedAuthorities>,
    own_certificate: Option<Arc<OwnCertificate>>,
    /// When the own certificate chain becomes valid, and when it or its CA expires.
    pub validity: Range<UnixTime>,
    /// Why a peer with the same CA file would refuse the own certificate within its validity, from a client and from a server.
    pub verification_errors: [Option<rustls::Error>; 2],
}

struct OwnCertificate {
    key: Arc<CertifiedKey>,
    /// When every certificate of the chain is valid.
    validity: Range<UnixTime>,
}

impl OwnCertificate {
    fn load(cert_path: &Path, key_path: &Path) -> Result<Self, NetError> {
        let chain = load_certificates(cert_path)?;
        if let Err(error) = ParsedCertificate::try_from(&chain[0]) {
            let cause = describe_certificate_error(&error).map_or_else(|| error.to_string(), String::from);
            return Err(create_file_error(cert_path, format!("its certificate {cause}")));
        }
        let mut validity = UnixTime::since_unix_epoch(Duration::ZERO)..UnixTime::since_unix_epoch(Duration::MAX);
        for certificate in &chain {
            let Range { start, end } =
                read_validity(certificate).map_err(|error| create_file_error(cert_path, error))?;
            validity = validity.start.max(start)..validity.end.min(end);
        }
        let key = load_private_key(key_path)?;
        let key = CertifiedKey::from_der(chain, key, &create_crypto_provider()).map_err(|error| {
            create_file_error(key_path, format!("it is not a usable key for {}: {error}", cert_path.display()))
        })?;
        Ok(Self { key: Arc::new(key), validity })
    }
}

impl TlsContext {
    /// Loads the files of `options` for a process that starts. Returns `None` if TLS is off.
    pub fn load(options: &TlsOptions) -> Result<Option<Self>, NetError> {
        let Some(ca_path) = options.find_ca_path()? else { return Ok(None) };
        let authorities = load_authorities(ca_path, MissingIssuerPolicy::RejectFile)?;
        Self::new(authorities, options.load_own_certificate()?).map(Some)
    }

    /// The same for a running process.
    pub fn reload(options: &TlsOptions) -> Result<Option<Self>, NetError> {
        let Some(ca_path) = options.find_ca_path()? else { return Ok(None) };
        Self::load_with_certificate(ca_path, options.load_own_certificate()?).map(Some)
    }

    /// Returns a context with the same own certificate, and the CAs of `ca_path`.
    pub fn reload_authorities(&self, ca_path: &Path) -> Result<Self, NetError> {
        Self::load_with_certificate(ca_path, self.own_certificate.clone())
    }

    /// Distrusts each CA whose missing issuer a list may revoke, unless `own_certificate` needs that issuer.
    fn load_with_certificate(ca_path: &Path, own_certificate: Option<Arc<OwnCertificate>>) -> Result<Self, NetError> {
        let context = Self::new(load_authorities(ca_path, MissingIssuerPolicy::DistrustCa)?, own_certificate)?;
        let is_unknown = context.verification_errors[0] == Some(CertificateError::UnknownIssuer.into());
        match context.own_certificate.clone().filter(|_| is_unknown) {
            Some(own) => Self::new(load_authorities(ca_path, MissingIssuerPolicy::TrustCa(&own.key.cert))?, Some(own)),
            None => Ok(context),
        }
    }

    fn new(authorities: TrustedAuthorities, own_certificate: Option<Arc<OwnCertificate>>) -> Result<Self, NetError> {
        let authorities = Arc::new(authorities);
        let client_config = authorities.create_client_config().map_err(create_tls_error)?;
        let mut context = Self {
            client_config,
            connectors: Mutex::default(),
            acceptor: None,
            role: None,
            authorities: authorities.clone(),
            own_certificate: own_certificate.clone(),
            validity: UnixTime::since_unix_epoch(Duration::ZERO)..authorities.expiry_time,
            verification_errors: [None, None],
        };
        let Some(OwnCertificate { key, validity }) = own_certificate.as_deref() else { return Ok(context) };

        context.role = get_certificate_role(&key.cert[0]).ok();
        let server_name = context.role.and_then(|role| ServerName::try_from(role.get_dns_name()).ok());
        context.verification_errors =
            [None, server_name.as_ref()].map(|name| authorities.verify_chain(&key.cert, name, validity.start).err());
        let issuer_expiry = authorities.find_issuer_expiry(&key.cert, validity.start);
        context.validity = validity.start..validity.end.min(issuer_expiry.unwrap_or(authorities.expiry_time));
        let resolver = Arc::new(SingleCertAndKey::from(key.clone()));
        context.client_config.client_auth_cert_resolver = resolver.clone();
        let mut server_config = ServerConfig::builder_with_provider(create_server_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(create_tls_error)?
            .with_client_cert_verifier(authorities.verifier.clone())
            .with_cert_resolver(resolver);
        // The default cache holds the sessions of 256 clients. Tickets need no memory here.
        server_config.ticketer = Arc::new(ExpiringTicketer::new().map_err(create_tls_error)?);
        server_config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec(), b"http/1.1".to_vec()];
        context.acceptor = Some(TlsAcceptor::from(Arc::new(server_config)));
        Ok(context)
    }

    /// Each address has its own session cache. All nodes have one server name, and none accepts another's tickets.
    pub fn get_connector(&self, address: &str) -> TlsConnector {
        let create_connector = || {
            let mut config = self.client_config.clone();
            config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec()];
            config.resumption = Resumption::in_memory_sessions(SESSIONS_PER_ADDRESS);
            TlsConnector::from(Arc::new(config))
        };
        let mut connectors = self.connectors.lock().unwrap_or_else(PoisonError::into_inner);
        connectors.entry(address.to_owned()).or_insert_with(create_connector).clone()
    }
}

const SESSIONS_PER_ADDRESS: usize = 16;
/// The ALPN identifier that gRPC libraries require.
const HTTP2_PROTOCOL: &[u8] = b"h2";

/// A rustls server selects P-384 whenever it may, whatever the order of either side, and that takes ring ten times as
/// long as X25519 (journal/node/connections.md). Every TLS 1.3 client supports P-256.
fn create_server_provider() -> CryptoProvider {
    let mut provider = create_crypto_provider();
    provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    provider
}

/// Adds to `error` what is wrong with the server's certificate, where rustls names only an internal check.
pub(crate) fn explain_handshake_error(error: io::Error) -> io::Error {
    let tls_error = error.get_ref().and_then(|source| source.downcast_ref());
    match tls_error.and_then(describe_certificate_error) {
        Some(cause) => io::Error::new(error.kind(), format!("the server's certificate {cause} ({error})")),
        None => error,
    }
}

fn describe_certificate_error(error: &rustls::Error) -> Option<&'static str> {
    let rustls::Error::InvalidCertificate(error) = error else { return None };
    match error {
        CertificateError::UnknownIssuer | CertificateError::BadSignature => {
            Some("is not signed by a CA in the configured CA file")
        }
        CertificateError::Other(other) => match other.0.downcast_ref()? {
            webpki::Error::UnsupportedCertVersion => {
                Some("has X.509 version 1, expected version 3: issue one with a subjectAltName extension")
            }
            webpki::Error::CaUsedAsEndEntity => {
                Some("is a CA certificate, as most self-signed ones are: issue one with basicConstraints CA:FALSE")
            }
            _ => None,
        },
        _ => None,
    }
}

pub(crate) fn create_tls_error(error: impl ToString) -> NetError {
    NetError::InvalidTls(error.to_string())
}

pub(crate) fn create_file_error(path: &Path, reason: impl ToString) -> NetError {
    NetError::InvalidFile { path: path.into(), reason: reason.to_string() }
}

fn load_authorities(path: &Path, policy: MissingIssuerPolicy<'_>) -> Result<TrustedAuthorities, NetError> {
    TrustedAuthorities::parse_pem(&read_file(path)?, policy).map_err(|error| create_file_error(path, error))
}

/// Returns the last common name of the subject of `certificate`, which is the most specific one.
pub(crate) fn get_certificate_name(certificate: &CertificateDer<'_>) -> io::Result<Option<Arc<str>>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).map_err(io::Error::other)?;
    let Some(name) = certificate.subject().iter_common_name().last() else { return Ok(None) };
    let decode_characters = |width| {
        let get_code_point = |bytes: &[u8]| bytes.iter().fold(0, |value, byte| value << 8 | u32::from(*byte));
        name.as_slice().chunks(width).map(get_code_point).map(char::from_u32).collect::<Option<String>>()
    };
    let text = match name.attr_value().tag() {
        // OpenSSL writes this type as Latin-1.
        Tag::T61String => decode_characters(1),
        Tag::BmpString => decode_characters(2),
        Tag::UniversalString => decode_characters(4),
        _ => str::from_utf8(name.as_slice()).ok().map(String::from),
    };
    text.map(|text| Some(text.into())).ok_or_else(|| io::Error::other("the certificate's common name is not text"))
}

/// Returns the one role that `certificate` names.
pub(crate) fn get_certificate_role(certificate: &CertificateDer<'_>) -> io::Result<Role> {
    let certificate = ParsedCertificate::try_from(certificate).map_err(io::Error::other)?;
    let has_role = |role: &Role| {
        ServerName::try_from(role.get_dns_name())
            .is_ok_and(|name| rustls::client::verify_server_name(&certificate, &name).is_ok())
    };
    match Role::ALL.into_iter().filter(has_role).collect::<Vec<_>>()[..] {
        [role] => Ok(role),
        ref roles => Err(io::Error::other(format!(
            "the certificate must have exactly one subject alternative name ROLE.twinlog.internal, and has {}",
            roles.len()
        ))),
    }
}
