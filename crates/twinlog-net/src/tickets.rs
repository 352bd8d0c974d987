//! Session tickets that end with their client's certificate.

use std::sync::Arc;

use rustls::{crypto::ring, pki_types::UnixTime, server::ProducesTickets};

use crate::validity::read_validity;

/// The first byte of a certificate in DER.
const SEQUENCE_TAG: u8 = 0x30;

/// Declines the ticket of an expired certificate, so that its client presents the renewed one in a full handshake.
#[derive(Debug)]
pub(crate) struct ExpiringTicketer(Arc<dyn ProducesTickets>);

impl ExpiringTicketer {
    pub fn new() -> Result<Self, rustls::Error> {
        ring::Ticketer::new().map(Self)
    }
}

impl ProducesTickets for ExpiringTicketer {
    fn enabled(&self) -> bool {
        self.0.enabled()
    }

    fn lifetime(&self) -> u32 {
        self.0.lifetime()
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        self.0.encrypt(session)
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.0.decrypt(ticket).filter(|session| !contains_expired_certificate(session))
    }
}

/// The encoding of `session` is private to rustls, so this searches it for certificates. Access does not depend on the
/// result, because the chain is checked again after the handshake.
fn contains_expired_certificate(session: &[u8]) -> bool {
    let now = UnixTime::now();
    let mut offsets = (0..session.len()).filter(|offset| session[*offset] == SEQUENCE_TAG);
    offsets.any(|offset| read_validity(&session[offset..].into()).is_ok_and(|validity| validity.end < now))
}
