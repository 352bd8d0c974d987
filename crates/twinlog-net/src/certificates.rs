//! A certificate authority in a directory, which issues certificates with a role and revokes them.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use time::{Duration, OffsetDateTime};

use crate::{
    NetError, Role, TlsOptions,
    config::is_valid_host,
    pem::{load_certificates, load_private_key, read_file},
    revocation_list::add_revocation,
    role::ROLE_DOMAIN,
    tls::{create_file_error, create_tls_error},
};

/// The default is P-384, whose signatures take about ten times as long.
static KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

const AUTHORITY_NAME: &str = "ca";
const MAX_VALIDITY_DAYS: u32 = 36_500;
/// A certificate is valid from this long before its creation, for hosts whose clock is behind.
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::hours(1);

/// The files `ca.pem` and `ca-key.pem` of a directory. No method overwrites a key or a certificate.
#[derive(Clone, Debug)]
pub struct CertificateAuthority {
    directory: PathBuf,
}

impl CertificateAuthority {
    /// Creates a key and a self-signed certificate in `directory`.
    pub fn create(directory: &Path, validity_days: u32) -> Result<Self, NetError> {
        let mut parameters =
            create_parameters(&format!("twinlog CA {:08x}", rand::random::<u32>()), [], validity_days)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = KeyPair::generate_for(KEY_ALGORITHM).map_err(create_tls_error)?;
        let certificate = parameters.self_signed(&key).map_err(create_tls_error)?;
        fs::create_dir_all(directory).map_err(|cause| NetError::WriteFile { path: directory.into(), cause })?;
        let authority = Self::from_directory(directory);
        authority.write_credentials(AUTHORITY_NAME, &certificate.pem(), &key)?;
        Ok(authority)
    }

    /// Refers to an existing authority, without reading it.
    pub fn from_directory(directory: &Path) -> Self {
        Self { directory: directory.into() }
    }

    /// Returns the paths of the authority's certificate and key.
    pub fn get_own_paths(&self) -> (PathBuf, PathBuf) {
        self.get_paths(AUTHORITY_NAME)
    }

    /// Writes `NAME.pem` and `NAME-key.pem`, and returns the options that use them. `hosts` are further subject
    /// alternative names, for clients that verify the host that they dial.
    pub fn issue_certificate(
        &self,
        name: &str,
        role: Role,
        hosts: &[String],
        validity_days: u32,
    ) -> Result<TlsOptions, NetError> {
        if !is_valid_host(name) {
            return Err(create_tls_error(format!("name {name:?} must consist of letters, digits, '.', '-' and '_'")));
        }
        let is_allowed = |host: &&String| {
            (is_valid_host(host) || host.parse::<std::net::IpAddr>().is_ok())
                && !host.to_ascii_lowercase().contains(ROLE_DOMAIN)
        };
        if let Some(host) = hosts.iter().find(|host| !is_allowed(host)) {
            return Err(create_tls_error(format!(
                "host {host:?} must be an IP address or a DNS name outside {ROLE_DOMAIN}"
            )));
        }
        let issuer = self.load_issuer()?;
        let alternative_names = std::iter::once(role.get_dns_name()).chain(hosts.iter().cloned());
        let mut parameters = create_parameters(name, alternative_names, validity_days)?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if matches!(role, Role::Node | Role::Witness | Role::Relay) {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = KeyPair::generate_for(KEY_ALGORITHM).map_err(create_tls_error)?;
        self.write_credentials(name, &parameters.signed_by(&key, &issuer).map_err(create_tls_error)?.pem(), &key)?;
        let (cert_path, key_path) = self.get_paths(name);
        Ok(TlsOptions { ca: Some(self.get_own_paths().0), cert: Some(cert_path), key: Some(key_path) })
    }

    /// Adds the certificate in `certificate_path` to the revocation list in `ca.pem`, unless it is there already.
    /// Returns the number of certificates in that list.
    pub fn revoke_certificate(&self, certificate_path: &Path) -> Result<usize, NetError> {
        let (chain, (ca_path, key_path)) = (load_certificates(certificate_path)?, self.get_own_paths());
        // Without the lock, one of two concurrent revocations would be lost.
        let lock = File::open(&key_path).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.map_err(|cause| NetError::ReadFile { path: key_path, cause })?;
        let revocation = add_revocation(&read_file(&ca_path)?, &self.load_issuer()?, &chain[0]);
        let (text, revoked_count) = revocation.map_err(|cause| {
            create_tls_error(format!("cannot revoke {} in {}: {cause}", certificate_path.display(), ca_path.display()))
        })?;
        replace_file(&ca_path, &text).map_err(|cause| NetError::WriteFile { path: ca_path, cause })?;
        Ok(revoked_count)
    }

    fn load_issuer(&self) -> Result<Issuer<'static, KeyPair>, NetError> {
        let (ca_path, key_path) = self.get_own_paths();
        let key = KeyPair::try_from(&load_private_key(&key_path)?)
            .map_err(|_| create_file_error(&key_path, "it holds no unencrypted PKCS #8 private key"))?;
        let certificate = load_certificates(&ca_path)?.swap_remove(0);
        let parsed =
            x509_parser::parse_x509_certificate(&certificate).map_err(|error| create_file_error(&ca_path, error))?;
        if parsed.1.public_key().subject_public_key.data != key.der_bytes() {
            let reason = format!("it does not belong to the first certificate of {}", ca_path.display());
            return Err(create_file_error(&key_path, reason));
        }
        let issuer = Issuer::from_ca_cert_der(&certificate, key).map_err(|error| create_file_error(&ca_path, error))?;
        // rcgen keeps one value of each attribute of a name, and verifiers compare the whole encoding.
        let probe = CertificateParams::default().signed_by(issuer.key(), &issuer).map_err(create_tls_error)?;
        let (_, probe) = x509_parser::parse_x509_certificate(probe.der()).map_err(create_tls_error)?;
        if probe.issuer().as_raw() != parsed.1.subject().as_raw() {
            let (subject, issuer_name) = (parsed.1.subject(), probe.issuer());
            let reason = format!(
                "this command would write its subject {subject} as {issuer_name}; issue and revoke certificates with that \
                 CA's own tool, and append its revocation list to the CA file"
            );
            return Err(create_file_error(&ca_path, reason));
        }
        Ok(issuer)
    }

    /// Returns the paths of the certificate and the key that were issued as `name`.
    pub fn get_paths(&self, name: &str) -> (PathBuf, PathBuf) {
        (self.directory.join(format!("{name}.pem")), self.directory.join(format!("{name}-key.pem")))
    }

    fn write_credentials(&self, name: &str, certificate_pem: &str, key: &KeyPair) -> Result<(), NetError> {
        let (certificate_path, key_path) = self.get_paths(name);
        if certificate_path.exists() {
            return Err(NetError::WriteFile { path: certificate_path, cause: io::ErrorKind::AlreadyExists.into() });
        }
        write_new_file(key_path, &key.serialize_pem(), 0o600)?;
        write_new_file(certificate_path, certificate_pem, 0o644)
    }
}

fn create_parameters(
    common_name: &str,
    alternative_names: impl IntoIterator<Item = String>,
    validity_days: u32,
) -> Result<CertificateParams, NetError> {
    if !(1..=MAX_VALIDITY_DAYS).contains(&validity_days) {
        return Err(create_tls_error(format!(
            "the validity is {validity_days} days, expected 1 to {MAX_VALIDITY_DAYS}"
        )));
    }
    let mut parameters = CertificateParams::new(Vec::from_iter(alternative_names)).map_err(create_tls_error)?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = OffsetDateTime::now_utc() - CLOCK_SKEW_ALLOWANCE;
    parameters.not_after = OffsetDateTime::now_utc() + Duration::days(validity_days.into());
    Ok(parameters)
}

/// A process that reloads `path` meanwhile reads either the old or the new text.
fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    let path = path.canonicalize()?;
    let new_path = path.with_extension("new");
    let mut file = File::create(&new_path)?;
    file.set_permissions(path.metadata()?.permissions())?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(new_path, &path)?;
    File::open(path.with_file_name(""))?.sync_all()
}

fn write_new_file(path: PathBuf, text: &str, mode: u32) -> Result<(), NetError> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .map_err(|cause| NetError::WriteFile { path, cause })
}
