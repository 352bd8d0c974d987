//! The certificate verifier of both ends of a handshake.

use std::sync::Arc;

use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        VerifierBuilderError, WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
};
use webpki::KeyUsage;

use crate::{crypto::create_crypto_provider, revocation_check::Revocations};

/// Verifies a chain with webpki, and then checks it against the revocation lists.
#[derive(Debug)]
pub(crate) struct ChainVerifier {
    client_verifier: Arc<dyn ClientCertVerifier>,
    server_verifier: Arc<WebPkiServerVerifier>,
    pub revocations: Revocations,
}

impl ChainVerifier {
    pub fn new(roots: RootCertStore, revocations: Revocations) -> Result<Self, VerifierBuilderError> {
        let (roots, provider) = (Arc::new(roots), Arc::new(create_crypto_provider()));
        Ok(Self {
            client_verifier: WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?,
            server_verifier: WebPkiServerVerifier::builder_with_provider(roots, provider).build()?,
            revocations,
        })
    }
}

/// Implements the methods that both traits have, with those of the field `$verifier`.
macro_rules! delegate_signature_methods {
    ($verifier:ident) => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.$verifier.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.$verifier.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.$verifier.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for ChainVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.client_verifier.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        time: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let proof = self.client_verifier.verify_client_cert(certificate, intermediates, time)?;
        self.revocations.check_chain(certificate, intermediates, KeyUsage::client_auth(), time)?;
        Ok(proof)
    }

    delegate_signature_methods!(client_verifier);
}

impl ServerCertVerifier for ChainVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        time: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let proof = self.server_verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, time)?;
        self.revocations.check_chain(certificate, intermediates, KeyUsage::server_auth(), time)?;
        Ok(proof)
    }

    delegate_signature_methods!(server_verifier);
}
