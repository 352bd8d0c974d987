//! The CAs and revocation lists of a CA file, and the verification of a chain outside a handshake.

use std::{collections::HashSet, io, ops::Range, sync::Arc, time::Duration};

use rustls::{
    RootCertStore,
    client::{WebPkiServerVerifier, danger::ServerCertVerifier},
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};

pub(crate) struct TrustedAuthorities {
    pub certificates: Vec<CertificateDer<'static>>,
    pub revocation_lists: Vec<CertificateRevocationListDer<'static>>,
    pub revoked_certificate_count: usize,
    pub client_verifier: Arc<dyn ClientCertVerifier>,
    pub server_verifier: Arc<WebPkiServerVerifier>,
    /// When the last of the CAs expires.
    pub expiry_time: UnixTime,
}

impl TrustedAuthorities {
    /// A CA without a revocation list has revoked nothing, and a list stays in force after its `nextUpdate`.
    pub fn new(
        certificates: Vec<CertificateDer<'static>>,
        revocation_lists: Vec<CertificateRevocationListDer<'static>>,
    ) -> io::Result<Self> {
        let (mut roots, mut expiry_time) = (RootCertStore::empty(), UnixTime::since_unix_epoch(Duration::ZERO));
        for certificate in &certificates {
            expiry_time = expiry_time.max(read_validity(certificate)?.end);
            roots.add(certificate.clone()).map_err(io::Error::other)?;
        }
        let (roots, provider) = (Arc::new(roots), Arc::new(create_crypto_provider()));
        let client_verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(revocation_lists.clone())
            .allow_unknown_revocation_status()
            .build();
        let server_verifier = WebPkiServerVerifier::builder_with_provider(roots, provider)
            .with_crls(revocation_lists.clone())
            .allow_unknown_revocation_status()
            .build();
        Ok(Self {
            certificates,
            revoked_certificate_count: count_revoked_certificates(&revocation_lists)?,
            revocation_lists,
            client_verifier: client_verifier.map_err(io::Error::other)?,
            server_verifier: server_verifier.map_err(io::Error::other)?,
            expiry_time,
        })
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
            Some(name) => {
                self.server_verifier.verify_server_cert(certificate, intermediates, name, &[], time).map(drop)
            }
            None => self.client_verifier.verify_client_cert(certificate, intermediates, time).map(drop),
        }
    }

    /// Returns the latest expiry among the CAs that verify the client `chain` at `time`.
    pub fn find_issuer_expiry(&self, chain: &[CertificateDer<'_>], time: UnixTime) -> Option<UnixTime> {
        let authorities =
            self.certificates.iter().filter_map(|certificate| Self::new(vec![certificate.clone()], Vec::new()).ok());
        let issuers = authorities.filter(|authority| authority.verify_chain(chain, None, time).is_ok());
        issuers.map(|issuer| issuer.expiry_time).max()
    }
}

/// Fails for two `lists` of one CA, because the verifiers would ignore the second.
fn count_revoked_certificates(lists: &[CertificateRevocationListDer<'_>]) -> io::Result<usize> {
    let (mut issuers, mut revoked_count) = (HashSet::new(), 0);
    for list in lists {
        let (_, list) = x509_parser::parse_x509_crl(list).map_err(io::Error::other)?;
        if list.version() != Some(x509_parser::x509::X509Version::V2) {
            return Err(io::Error::other("it holds a revocation list of version 1; issue one with a CRL number"));
        }
        if let Some(issuer) = issuers.replace(list.issuer().to_string()) {
            return Err(io::Error::other(format!("it holds two revocation lists of {issuer}; keep the newer")));
        }
        revoked_count += list.iter_revoked_certificates().count();
    }
    Ok(revoked_count)
}

/// Prefers AES-128-GCM, the fastest cipher on CPUs with AES instructions, and X25519, the fastest key exchange.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds much faster than aws-lc")]
pub(crate) fn create_crypto_provider() -> CryptoProvider {
    let mut provider = ring::default_provider();
    provider.cipher_suites.sort_by_key(|suite| *suite != ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
    provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    provider
}

/// Returns `not_before` and `not_after` of `certificate`.
pub(crate) fn read_validity(certificate: &CertificateDer<'_>) -> io::Result<Range<UnixTime>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).map_err(io::Error::other)?;
    let [start, end] = [certificate.validity().not_before, certificate.validity().not_after]
        .map(|time| UnixTime::since_unix_epoch(Duration::from_secs(time.timestamp().try_into().unwrap_or(0))));
    Ok(start..end)
}
