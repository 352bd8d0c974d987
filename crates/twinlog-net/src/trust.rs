//! The contents of the CA file: the trusted authorities, and the certificates that they have revoked.

use std::{collections::HashSet, path::Path, sync::Arc, time::SystemTime};

use rustls::{
    RootCertStore,
    client::{WebPkiServerVerifier, danger::ServerCertVerifier},
    pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};

use crate::{
    NetError,
    config::read_text_file,
    tls::{create_crypto_provider, create_file_error, parse_certificates, read_expiry_time},
};

pub(crate) struct TrustStore {
    pub client_verifier: Arc<dyn ClientCertVerifier>,
    pub server_verifier: Arc<WebPkiServerVerifier>,
    /// When the last of the authorities expires.
    pub expiry_time: SystemTime,
}

/// The certificates that one end of a connection has presented.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct PresentedChain {
    /// At least one, and the holder's own is the first.
    pub certificates: Vec<CertificateDer<'static>>,
    /// The name that a server must prove. `None` for a client.
    pub server_name: Option<ServerName<'static>>,
}

impl TrustStore {
    /// An authority without a revocation list has revoked nothing, and a list stays in force after its `nextUpdate`.
    pub fn load(path: &Path) -> Result<Self, NetError> {
        let text = read_text_file(path)?;
        let mut roots = RootCertStore::empty();
        let mut expiry_time = SystemTime::UNIX_EPOCH;
        for certificate in parse_certificates(path, &text)? {
            expiry_time = expiry_time.max(read_expiry_time(path, &certificate)?);
            roots.add(certificate).map_err(|error| create_file_error(path, error))?;
        }
        let (roots, provider) = (Arc::new(roots), Arc::new(create_crypto_provider()));
        let lists = parse_revocation_lists(path, &text)?;
        let client_verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(lists.clone())
            .allow_unknown_revocation_status()
            .build()
            .map_err(|error| create_file_error(path, error))?;
        let server_verifier = WebPkiServerVerifier::builder_with_provider(roots, provider)
            .with_crls(lists)
            .allow_unknown_revocation_status()
            .build()
            .map_err(|error| create_file_error(path, error))?;
        Ok(Self { client_verifier, server_verifier, expiry_time })
    }

    /// Verifies `chain` as a handshake at `time` would.
    pub fn verify_chain(&self, chain: &PresentedChain, time: UnixTime) -> Result<(), rustls::Error> {
        let (own, intermediates) = chain.certificates.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        match &chain.server_name {
            None => self.client_verifier.verify_client_cert(own, intermediates, time).map(drop),
            Some(name) => self.server_verifier.verify_server_cert(own, intermediates, name, &[], time).map(drop),
        }
    }
}

/// Refuses two lists of one authority, because the verifiers would ignore the second.
fn parse_revocation_lists(path: &Path, text: &str) -> Result<Vec<CertificateRevocationListDer<'static>>, NetError> {
    let create_error = |cause: String| create_file_error(path, format!("it holds an invalid revocation list: {cause}"));
    let (mut lists, mut issuers) = (Vec::new(), HashSet::new());
    for list in CertificateRevocationListDer::pem_slice_iter(text.as_bytes()) {
        let list = list.map_err(|error| create_error(error.to_string()))?;
        let (_, parsed_list) = x509_parser::parse_x509_crl(&list).map_err(|error| create_error(error.to_string()))?;
        let issuer = parsed_list.issuer().to_string();
        if let Some(issuer) = issuers.replace(issuer) {
            return Err(create_file_error(path, format!("it holds two revocation lists of {issuer}; keep the newer")));
        }
        lists.push(list);
    }
    Ok(lists)
}
