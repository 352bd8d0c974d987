//! Decides which certificates the revocation lists of a CA file revoke.
//!
//! webpki selects a list by its issuer's name and its scope, skips any other without an error, and checks no trust anchor.
//! Here every entry of every list applies (journal/cluster/revocation.md).

use std::collections::HashSet;

use rustls::{
    CertificateError,
    pki_types::{CertificateDer, CertificateRevocationListDer},
};
use x509_parser::{
    certificate::X509Certificate,
    extensions::{ParsedExtension, X509Extension},
    oid_registry::OID_X509_EXT_DELTA_CRL_INDICATOR,
    parse_x509_certificate, parse_x509_crl,
    revocation_list::CertificateRevocationList,
    x509::X509Version,
};

use crate::crypto::create_crypto_provider;

/// The revocations of one CA file.
#[derive(Debug, Default)]
pub(crate) struct Revocations {
    lists: Vec<RevocationList>,
    /// The CAs of the file that are revoked themselves, and with them all that they have issued.
    revoked_authorities: Vec<Authority>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Authority {
    subject: Vec<u8>,
    public_key: Vec<u8>,
}

#[derive(Debug)]
struct RevocationList {
    issuer: Vec<u8>,
    /// The key that has signed the list. `None` for a CA that only chains present, whose name then selects the certificates.
    public_key: Option<Vec<u8>>,
    serial_numbers: HashSet<Vec<u8>>,
}

impl Revocations {
    /// Binds each of `lists` to the key in `certificates` that has signed it. Fails for a list that cannot be enforced.
    pub fn new(
        certificates: &[CertificateDer<'_>],
        lists: &[CertificateRevocationListDer<'_>],
    ) -> Result<Self, String> {
        let certificates = parse_certificates(certificates)?;
        let mut revocations = Self::default();
        for encoded_list in lists {
            let (_, list) = parse_x509_crl(encoded_list).map_err(|error| error.to_string())?;
            if list.version() != Some(X509Version::V2) {
                return Err("it holds a revocation list of version 1; issue one with a CRL number".into());
            }
            check_extensions(&list)?;
            let bound_list = RevocationList::new(&list, &certificates)?;
            let has_same_signer =
                |other: &RevocationList| other.issuer == bound_list.issuer && other.public_key == bound_list.public_key;
            if revocations.lists.iter().any(has_same_signer) {
                return Err(format!("it holds two revocation lists of {}; keep the newer", list.issuer()));
            }
            revocations.lists.push(bound_list);
        }
        while let Some(authority) = revocations.find_next_revoked_authority(&certificates) {
            revocations.revoked_authorities.push(authority);
        }
        Ok(revocations)
    }

    /// A CA can have several certificates, and remains trusted while one of them is valid.
    fn find_next_revoked_authority(&self, certificates: &[X509Certificate<'_>]) -> Option<Authority> {
        certificates.iter().map(Authority::new).find(|authority| {
            let mut own_certificates = certificates.iter().filter(|other| Authority::new(other) == *authority);
            !self.revoked_authorities.contains(authority) && own_certificates.all(|other| self.is_revoked(other))
        })
    }

    pub fn count_entries(&self) -> usize {
        self.lists.iter().map(|list| list.serial_numbers.len()).sum()
    }

    /// Fails if `certificate`, one of `intermediates` or a CA of the file that has issued one of them is revoked.
    pub fn check_chain(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
    ) -> Result<(), CertificateError> {
        if self.lists.is_empty() {
            return Ok(());
        }
        let chain = parse_certificates(std::iter::once(certificate).chain(intermediates));
        let chain = chain.map_err(|_| CertificateError::BadEncoding)?;
        if chain.iter().any(|certificate| self.is_revoked(certificate)) {
            Err(CertificateError::Revoked)
        } else {
            Ok(())
        }
    }

    fn is_revoked(&self, certificate: &X509Certificate<'_>) -> bool {
        let (issuer, serial_number) =
            (certificate.issuer().as_raw(), normalize_serial_number(certificate.raw_serial()));
        let is_listed = self.lists.iter().filter(|list| list.serial_numbers.contains(serial_number)).any(|list| {
            list.public_key.as_ref().map_or(list.issuer == issuer, |key| is_certificate_signed_by(certificate, key))
        });
        let has_revoked_issuer = self.revoked_authorities.iter().any(|authority| {
            authority.subject == issuer && is_certificate_signed_by(certificate, &authority.public_key)
        });
        // A root draws its own serial number apart from those that it issues, so the two can be equal.
        (is_listed || has_revoked_issuer) && !is_certificate_signed_by(certificate, get_public_key(certificate))
    }
}

impl Authority {
    fn new(certificate: &X509Certificate<'_>) -> Self {
        Self { subject: certificate.subject().as_raw().into(), public_key: get_public_key(certificate).into() }
    }
}

impl RevocationList {
    fn new(list: &CertificateRevocationList<'_>, certificates: &[X509Certificate<'_>]) -> Result<Self, String> {
        let issuer = list.issuer().as_raw();
        let public_key = certificates.iter().map(get_public_key).find(|key| is_list_signed_by(list, key));
        if public_key.is_none() && certificates.iter().any(|certificate| certificate.subject().as_raw() == issuer) {
            return Err(format!(
                "its CA {} has not signed the revocation list with that issuer; add the certificate of the key that has, \
                 or remove the list together with its CA",
                list.issuer()
            ));
        }
        let serial_numbers = list.iter_revoked_certificates().map(|entry| normalize_serial_number(entry.raw_serial()));
        Ok(Self {
            issuer: issuer.into(),
            public_key: public_key.map(Vec::from),
            serial_numbers: serial_numbers.map(Vec::from).collect(),
        })
    }
}

/// Fails unless each entry of `list` is the revocation of a certificate of its issuer.
fn check_extensions(list: &CertificateRevocationList<'_>) -> Result<(), String> {
    let entry_extensions = list.iter_revoked_certificates().flat_map(|entry| entry.extensions());
    let is_unsupported = |extension: &&X509Extension<'_>| match extension.parsed_extension() {
        ParsedExtension::IssuingDistributionPoint(point) => point.indirect_crl,
        _ => extension.critical || extension.oid == OID_X509_EXT_DELTA_CRL_INDICATOR,
    };
    match list.extensions().iter().chain(entry_extensions).find(is_unsupported) {
        None => Ok(()),
        Some(extension) => Err(format!(
            "its revocation list of {} has the unsupported extension {}; use a complete list that the CA itself signs, \
             and no delta list or indirect list",
            list.issuer(),
            extension.oid
        )),
    }
}

fn parse_certificates<'a, 'b: 'a>(
    certificates: impl IntoIterator<Item = &'a CertificateDer<'b>>,
) -> Result<Vec<X509Certificate<'a>>, String> {
    let results = certificates.into_iter().map(|certificate| Ok(parse_x509_certificate(certificate)?.1));
    results.collect::<Result<_, x509_parser::nom::Err<_>>>().map_err(|error| error.to_string())
}

fn normalize_serial_number(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.iter().take_while(|byte| **byte == 0).count()..]
}

pub(crate) fn get_public_key<'a>(certificate: &'a X509Certificate<'_>) -> &'a [u8] {
    &certificate.public_key().subject_public_key.data
}

pub(crate) fn is_certificate_signed_by(certificate: &X509Certificate<'_>, public_key: &[u8]) -> bool {
    is_signature_valid(public_key, certificate.tbs_certificate.as_ref(), &certificate.signature_value.data)
}

pub(crate) fn is_list_signed_by(list: &CertificateRevocationList<'_>, public_key: &[u8]) -> bool {
    is_signature_valid(public_key, list.tbs_cert_list.as_ref(), &list.signature_value.data)
}

/// Uses the algorithms of the handshake, so that no certificate is valid there and unrecognized here.
fn is_signature_valid(public_key: &[u8], message: &[u8], signature: &[u8]) -> bool {
    let algorithms = create_crypto_provider().signature_verification_algorithms.all;
    algorithms.iter().any(|algorithm| algorithm.verify_signature(public_key, message, signature).is_ok())
}
