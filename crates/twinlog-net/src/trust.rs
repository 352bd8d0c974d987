//! The CAs and revocation lists of a CA file, and the verification of a chain outside a handshake.

use std::{io, sync::Arc, time::Duration};

use rustls::{
    ClientConfig, RootCertStore,
    client::danger::ServerCertVerifier,
    pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime},
    server::danger::ClientCertVerifier,
};

use crate::{
    crypto::create_crypto_provider,
    pem::{parse_pem_certificates, parse_revocation_lists},
    revocation_check::{MissingIssuerPolicy, Revocations},
    validity::read_validity,
    verifier::ChainVerifier,
};

pub(crate) struct TrustedAuthorities {
    pub certificates: Vec<CertificateDer<'static>>,
    pub revocation_lists: Vec<CertificateRevocationListDer<'static>>,
    pub revoked_certificate_count: usize,
    /// Why a process would not start with this file.
    pub missing_issuer_error: Option<String>,
    pub verifier: Arc<ChainVerifier>,
    /// When the last of the CAs expires.
    pub expiry_time: UnixTime,
}

impl TrustedAuthorities {
    /// A CA without a revocation list has revoked nothing, and a list stays in force after its `nextUpdate`.
    pub fn new(
        certificates: Vec<CertificateDer<'static>>,
        revocation_lists: Vec<CertificateRevocationListDer<'static>>,
        policy: MissingIssuerPolicy<'_>,
    ) -> io::Result<Self> {
        let (mut roots, mut expiry_time) = (RootCertStore::empty(), UnixTime::since_unix_epoch(Duration::ZERO));
        for certificate in &certificates {
            expiry_time = expiry_time.max(read_validity(certificate)?.end);
            roots.add(certificate.clone()).map_err(io::Error::other)?;
        }
        let mut revocations = Revocations::new(&certificates, &revocation_lists).map_err(io::Error::other)?;
        revocations.apply_policy(policy, &certificates).map_err(io::Error::other)?;
        Ok(Self {
            certificates,
            revocation_lists,
            revoked_certificate_count: revocations.count_entries(),
            missing_issuer_error: revocations.missing_issuer_error.clone(),
            verifier: Arc::new(ChainVerifier::new(roots, revocations).map_err(io::Error::other)?),
            expiry_time,
        })
    }

    /// Parses the `contents` of a CA file.
    pub fn parse_pem(contents: &[u8], policy: MissingIssuerPolicy<'_>) -> Result<Self, String> {
        Self::new(parse_pem_certificates(contents)?, parse_revocation_lists(contents)?, policy)
            .map_err(|error| error.to_string())
    }

    /// Returns the settings of a client without a certificate.
    pub fn create_client_config(&self) -> Result<ClientConfig, rustls::Error> {
        // An external store may offer only TLS 1.2. Every listener of twinlog requires 1.3.
        let builder = ClientConfig::builder_with_provider(create_crypto_provider().into());
        let builder = builder.with_safe_default_protocol_versions()?.dangerous();
        Ok(builder.with_custom_certificate_verifier(self.verifier.clone()).with_no_client_auth())
    }

    /// Verifies the `chain` of the server `server_name`, or of a client, at `time`.
    pub fn verify_chain(
        &self,
        chain: &[CertificateDer<'_>],
        server_name: Option<&ServerName<'_>>,
        time: UnixTime,
    ) -> Result<(), rustls::Error> {
        let (certificate, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        match server_name {
            Some(name) => self.verifier.verify_server_cert(certificate, intermediates, name, &[], time).map(drop),
            None => self.verifier.verify_client_cert(certificate, intermediates, time).map(drop),
        }
    }

    /// Returns the latest expiry among the CAs that verify the client `chain` at `time`.
    pub fn find_issuer_expiry(&self, chain: &[CertificateDer<'_>], time: UnixTime) -> Option<UnixTime> {
        let authorities = self.certificates.iter().filter_map(|certificate| {
            Self::new(vec![certificate.clone()], Vec::new(), MissingIssuerPolicy::RejectFile).ok()
        });
        let issuers = authorities.filter(|authority| authority.verify_chain(chain, None, time).is_ok());
        issuers.map(|issuer| issuer.expiry_time).max()
    }
}

/// Returns the settings of a client without a certificate, which applies the CAs and revocation lists of a CA file.
pub fn create_client_config(ca_file_contents: &[u8]) -> Result<ClientConfig, String> {
    TrustedAuthorities::parse_pem(ca_file_contents, MissingIssuerPolicy::RejectFile)?
        .create_client_config()
        .map_err(|error| error.to_string())
}
