//! The validity period of a certificate.

use std::{io, ops::Range, time::Duration};

use rustls::pki_types::{CertificateDer, UnixTime};

/// Returns `not_before` and `not_after` of `certificate`.
pub(crate) fn read_validity(certificate: &CertificateDer<'_>) -> io::Result<Range<UnixTime>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).map_err(io::Error::other)?;
    let [start, end] = [certificate.validity().not_before, certificate.validity().not_after]
        .map(|time| UnixTime::since_unix_epoch(Duration::from_secs(time.timestamp().try_into().unwrap_or(0))));
    Ok(start..end)
}
