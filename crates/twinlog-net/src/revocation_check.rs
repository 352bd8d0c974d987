//! Decides which certificates the revocation lists of a CA file revoke.
//!
//! webpki selects a list by its issuer's name and its scope, skips any other without an error, and checks no trust anchor.
//! Here every entry of every list applies (journal/cluster/revocation.md).

use std::collections::HashSet;

use rustls::{
    CertificateError,
    pki_types::{CertificateDer, CertificateRevocationListDer, TrustAnchor, UnixTime},
};
use webpki::{EndEntityCert, KeyUsage, anchor_from_trusted_cert};
use x509_parser::{
    certificate::X509Certificate,
    extensions::{ParsedExtension, X509Extension},
    oid_registry::OID_X509_EXT_DELTA_CRL_INDICATOR,
    parse_x509_certificate, parse_x509_crl,
    revocation_list::CertificateRevocationList,
    x509::{X509Name, X509Version},
};

use crate::{crypto::create_crypto_provider, validity::read_validity};

/// The least path length constraint that allows a CA of the file and its issuer below a CA.
const MIN_INDIRECT_PATH_LENGTH: u32 = 2;

/// The revocations of one CA file.
#[derive(Debug, Default)]
pub(crate) struct Revocations {
    lists: Vec<RevocationList>,
    /// Empty if `lists` is.
    ca_certificates: Vec<CaCertificate>,
    /// The CAs that are no trust anchors, because a list may revoke a CA above them that the file lacks.
    unlinked_ids: HashSet<usize>,
    pub missing_issuer_error: Option<String>,
}

/// What a process does with a CA of the file whose missing issuer a list may revoke.
#[derive(Clone, Copy)]
pub(crate) enum MissingIssuerPolicy<'a> {
    RejectFile,
    /// For a running process, whose previous file would trust more.
    DistrustCa,
    /// For a running process whose own certificate, which has this chain, needs such a CA. The CAs below the same
    /// missing issuer stay trusted.
    TrustCa(&'a [CertificateDer<'static>]),
}

/// A certificate of the CA file. A CA is a subject with a key, and its ID is the index of its first certificate.
#[derive(Debug)]
struct CaCertificate {
    anchor: TrustAnchor<'static>,
    authority_id: usize,
    /// The known CAs that have issued it. Empty for a root.
    issuer_ids: Vec<usize>,
    /// `None` for a root, which is trusted until it leaves the file.
    expiry_time: Option<UnixTime>,
    is_listed: bool,
    has_issuer_list: bool,
}

#[derive(Debug)]
struct RevocationList {
    issuer: Vec<u8>,
    /// The key that has signed the list. `None` for a CA that only chains present, whose name then selects the certificates.
    public_key: Option<Vec<u8>>,
    serial_numbers: HashSet<Vec<u8>>,
}

impl Revocations {
    /// Binds each of `lists` to the key in `encoded_certificates` that has signed it. Fails for a list that cannot be enforced.
    pub fn new(
        encoded_certificates: &[CertificateDer<'_>],
        lists: &[CertificateRevocationListDer<'_>],
    ) -> Result<Self, String> {
        let certificates = parse_certificates(encoded_certificates)?;
        let mut revocations = Self::default();
        for encoded_list in lists {
            let (_, list) = parse_x509_crl(encoded_list).map_err(|error| error.to_string())?;
            if list.version() != Some(X509Version::V2) {
                return Err("it holds a revocation list of version 1; issue one with a CRL number".into());
            }
            check_extensions(&list)?;
            let bound_list = RevocationList::new(&list, &certificates)?;
            // Lists without a key can be those of two keys with one subject, so all of them apply.
            let has_same_signer =
                |other: &RevocationList| other.issuer == bound_list.issuer && other.public_key == bound_list.public_key;
            if bound_list.public_key.is_some() && revocations.lists.iter().any(has_same_signer) {
                return Err(format!("it holds two revocation lists of {}; keep the newer", list.issuer()));
            }
            revocations.lists.push(bound_list);
        }
        if lists.is_empty() {
            return Ok(revocations);
        }
        revocations.ca_certificates = revocations.link_certificates(encoded_certificates, &certificates)?;
        revocations.find_unlinked_authorities(&certificates);
        Ok(revocations)
    }

    /// A client can omit the issuer of a CA of the file from its chain, and nothing else has that issuer's serial number.
    fn find_unlinked_authorities(&mut self, certificates: &[X509Certificate<'_>]) {
        let pairs = || self.ca_certificates.iter().zip(certificates);
        for (linked, certificate) in pairs() {
            let mut same_authority = self.ca_certificates.iter().filter(|ca| ca.authority_id == linked.authority_id);
            if same_authority.any(|other| other.expiry_time.is_none() || !other.issuer_ids.is_empty()) {
                continue;
            }
            // The other CAs of the missing issuer are below it too.
            let siblings = pairs().filter(|(other, parsed)| {
                other.expiry_time.is_some() && parsed.issuer().as_raw() == certificate.issuer().as_raw()
            });
            let subtree_ids = self.find_subtree_ids(siblings.map(|(sibling, _)| sibling.authority_id).collect());
            let may_revoke_issuer = |list: &RevocationList| {
                let mut signers =
                    pairs().filter(|(_, signer)| list.public_key.as_deref() == Some(get_public_key(signer)));
                let may_be_above = |(signer, parsed): (&CaCertificate, _)| {
                    !subtree_ids.contains(&signer.authority_id) && allows_indirect_path(parsed)
                };
                !list.serial_numbers.is_empty()
                    && !list.covers_certificate(certificate)
                    && (list.public_key.is_none() || signers.any(may_be_above))
            };
            if self.lists.iter().any(may_revoke_issuer) {
                let (subject, issuer) = (certificate.subject(), certificate.issuer());
                self.missing_issuer_error = Some(format!(
                    "a revocation list may revoke {issuer}, the issuer of its CA {subject}, which cannot be enforced; \
                     add the certificate of {issuer}, or remove that of {subject}"
                ));
                let unlinked_ids = self.find_subtree_ids([linked.authority_id].into());
                self.unlinked_ids.extend(unlinked_ids);
            }
        }
    }

    /// Applies `policy` to the CAs whose missing issuer a list may revoke. `certificates` are those of [`Self::new`].
    pub fn apply_policy(
        &mut self,
        policy: MissingIssuerPolicy<'_>,
        certificates: &[CertificateDer<'_>],
    ) -> Result<(), String> {
        match policy {
            MissingIssuerPolicy::RejectFile => return self.missing_issuer_error.clone().map_or(Ok(()), Err),
            MissingIssuerPolicy::DistrustCa => {}
            MissingIssuerPolicy::TrustCa(own_chain) => {
                let certificates = parse_certificates(certificates)?;
                let find_issuer_id = |certificate| {
                    let mut unlinked_ids = self.unlinked_ids.iter().copied();
                    unlinked_ids.find(|id| is_issued_by(certificate, &certificates[*id]))
                };
                let issuer_id = parse_certificates(own_chain)?.iter().find_map(find_issuer_id);
                let top_ids =
                    self.unlinked_ids.iter().copied().filter(|id| self.ca_certificates[*id].issuer_ids.is_empty());
                let is_above_own_ca = |id: &usize| {
                    issuer_id.is_some_and(|issuer_id| self.find_subtree_ids([*id].into()).contains(&issuer_id))
                };
                // A list that revokes the missing issuer of a sibling revokes that of the own CA too.
                let own_ids = Vec::from_iter(top_ids.clone().filter(is_above_own_ca));
                let sibling_ids = top_ids.filter(|id| {
                    own_ids.iter().any(|own_id| has_same_issuer([&certificates[*id], &certificates[*own_id]]))
                });
                self.unlinked_ids = &self.unlinked_ids - &self.find_subtree_ids(sibling_ids.collect());
            }
        }
        Ok(())
    }

    /// Returns `ids` and those of the CAs below them.
    fn find_subtree_ids(&self, mut ids: HashSet<usize>) -> HashSet<usize> {
        while let Some(certificate) =
            self.ca_certificates.iter().find(|other| !ids.contains(&other.authority_id) && other.has_issuer_among(&ids))
        {
            ids.insert(certificate.authority_id);
        }
        ids
    }

    /// Finds the issuers of each of `encoded_certificates` among the others.
    fn link_certificates(
        &self,
        encoded_certificates: &[CertificateDer<'_>],
        certificates: &[X509Certificate<'_>],
    ) -> Result<Vec<CaCertificate>, String> {
        let mut linked_certificates = Vec::new();
        let find_authority_id = |certificate: &X509Certificate<'_>| {
            let identity = (certificate.subject().as_raw(), get_public_key(certificate));
            certificates
                .iter()
                .take_while(|other| (other.subject().as_raw(), get_public_key(other)) != identity)
                .count()
        };
        for (encoded, certificate) in encoded_certificates.iter().zip(certificates) {
            let is_intermediate = !is_root(certificate);
            let issuers = certificates.iter().filter(|issuer| is_intermediate && is_issued_by(certificate, issuer));
            let expiry_time = read_validity(encoded).map_err(|error| error.to_string())?.end;
            linked_certificates.push(CaCertificate {
                anchor: anchor_from_trusted_cert(encoded).map_err(|error| error.to_string())?.to_owned(),
                authority_id: find_authority_id(certificate),
                issuer_ids: issuers.map(find_authority_id).collect(),
                expiry_time: is_intermediate.then_some(expiry_time),
                is_listed: self.is_listed(certificate),
                has_issuer_list: self.lists.iter().any(|list| list.covers_certificate(certificate)),
            });
        }
        Ok(linked_certificates)
    }

    /// Returns the IDs of the CAs that are revoked at `time`.
    fn find_revoked_authorities(&self, time: UnixTime) -> HashSet<usize> {
        let is_expired = |certificate: &CaCertificate| certificate.expiry_time.is_some_and(|expiry| expiry < time);
        let mut revoked_ids = HashSet::new();
        // A list omits expired certificates, so it cannot show that one is unrevoked.
        while let Some(certificate) = self.ca_certificates.iter().find(|certificate| {
            !revoked_ids.contains(&certificate.authority_id)
                && (certificate.is_listed
                    || (certificate.has_issuer_list && is_expired(certificate))
                    || certificate.has_issuer_among(&revoked_ids))
        }) {
            revoked_ids.insert(certificate.authority_id);
        }
        // Another certificate keeps a CA trusted. In a second pass, so that revoked CAs cannot certify each other.
        while let Some(certificate) = self.ca_certificates.iter().find(|certificate| {
            revoked_ids.contains(&certificate.authority_id)
                && !(certificate.is_listed || is_expired(certificate) || certificate.has_issuer_among(&revoked_ids))
        }) {
            revoked_ids.remove(&certificate.authority_id);
        }
        revoked_ids
    }

    /// Returns the times after which a CA of the file may be revoked although the file has not changed.
    pub fn iterate_expiry_times(&self) -> impl Iterator<Item = UnixTime> {
        self.ca_certificates.iter().filter_map(|certificate| certificate.expiry_time)
    }

    pub fn count_entries(&self) -> usize {
        self.lists.iter().map(|list| list.serial_numbers.len()).sum()
    }

    /// Fails unless `certificate`, which webpki has verified for `usage` at `time`, has a path without a revoked
    /// certificate to an unrevoked CA of the file.
    pub fn check_chain(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        usage: KeyUsage,
        time: UnixTime,
    ) -> Result<(), CertificateError> {
        if self.lists.is_empty() {
            return Ok(());
        }
        let chain = parse_certificates(std::iter::once(certificate).chain(intermediates));
        let chain = chain.map_err(|_| CertificateError::BadEncoding)?;
        if self.is_listed(&chain[0]) {
            return Err(CertificateError::Revoked);
        }
        let unlisted = intermediates.iter().zip(&chain[1..]).filter(|(_, parsed)| !self.is_listed(parsed));
        let unlisted = Vec::from_iter(unlisted.map(|(encoded, _)| CertificateDer::from(encoded.as_ref())));
        let mut excluded_ids = self.find_revoked_authorities(time);
        let check_path = |excluded_ids: &HashSet<usize>, error: CertificateError| {
            let trusted = self.ca_certificates.iter().filter(|other| !excluded_ids.contains(&other.authority_id));
            let anchors = Vec::from_iter(trusted.map(|other| other.anchor.clone()));
            let algorithms = create_crypto_provider().signature_verification_algorithms.all;
            let end_entity = EndEntityCert::try_from(certificate).map_err(|_| CertificateError::BadEncoding)?;
            let path = end_entity.verify_for_usage(algorithms, &anchors, &unlisted, time, usage, None, None);
            path.map(drop).map_err(|_| error)
        };
        if unlisted.len() < intermediates.len() || !excluded_ids.is_empty() {
            check_path(&excluded_ids, CertificateError::Revoked)?;
        }
        if !self.unlinked_ids.is_empty() {
            excluded_ids.extend(&self.unlinked_ids);
            check_path(&excluded_ids, CertificateError::UnknownIssuer)?;
        }
        Ok(())
    }

    fn is_listed(&self, certificate: &X509Certificate<'_>) -> bool {
        let serial_number = normalize_serial_number(certificate.raw_serial());
        let has_entry =
            |list: &RevocationList| list.serial_numbers.contains(serial_number) && list.covers_certificate(certificate);
        // A root draws its own serial number apart from those that it issues, so the two can be equal.
        self.lists.iter().any(has_entry) && !is_root(certificate)
    }
}

impl CaCertificate {
    fn has_issuer_among(&self, authority_ids: &HashSet<usize>) -> bool {
        self.issuer_ids.iter().any(|issuer_id| authority_ids.contains(issuer_id))
    }
}

impl RevocationList {
    fn new(list: &CertificateRevocationList<'_>, certificates: &[X509Certificate<'_>]) -> Result<Self, String> {
        let issuer = list.issuer().as_raw();
        let public_key = certificates.iter().map(get_public_key).find(|key| is_list_signed_by(list, key));
        let named_certificates = Vec::from_iter(certificates.iter().filter(|other| other.subject().as_raw() == issuer));
        if public_key.is_none() && !named_certificates.is_empty() {
            if !named_certificates.into_iter().all(has_supported_key) {
                return Err(format!(
                    "its CA {} has a key of an unsupported type, so its revocation list cannot be verified; the \
                     supported types are RSA, P-256, P-384 and Ed25519",
                    list.issuer()
                ));
            }
            if !has_supported_algorithm(list.tbs_cert_list.as_ref(), list.issuer()) {
                return Err(format!(
                    "its revocation list of {} has the unsupported signature algorithm {}, or unsupported parameters; \
                     sign it with SHA-256 or SHA-384, and for RSA-PSS with a salt of the digest's length",
                    list.issuer(),
                    list.signature_algorithm.algorithm
                ));
            }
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

    fn covers_certificate(&self, certificate: &X509Certificate<'_>) -> bool {
        match &self.public_key {
            Some(key) if has_supported_algorithm(certificate.tbs_certificate.as_ref(), certificate.issuer()) => {
                is_certificate_signed_by(certificate, key)
            }
            _ => self.issuer == certificate.issuer().as_raw(),
        }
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

fn is_root(certificate: &X509Certificate<'_>) -> bool {
    is_issued_by(certificate, certificate)
}

fn allows_indirect_path(certificate: &X509Certificate<'_>) -> bool {
    let constraints = certificate.basic_constraints().ok().flatten();
    let path_length = constraints.and_then(|extension| extension.value.path_len_constraint);
    path_length.is_none_or(|length| length >= MIN_INDIRECT_PATH_LENGTH)
}

/// No handshake verifies the signature of a trust anchor, so it can have any algorithm. The name alone then decides.
fn is_issued_by(certificate: &X509Certificate<'_>, issuer: &X509Certificate<'_>) -> bool {
    certificate.issuer().as_raw() == issuer.subject().as_raw()
        && (!has_supported_algorithm(certificate.tbs_certificate.as_ref(), certificate.issuer())
            || !has_supported_key(issuer)
            || is_certificate_signed_by(certificate, get_public_key(issuer)))
}

fn has_supported_key(certificate: &X509Certificate<'_>) -> bool {
    create_crypto_provider().signature_verification_algorithms.all.iter().any(|algorithm| {
        let expected = algorithm.public_key_alg_id();
        certificate.public_key().raw.windows(expected.len()).any(|bytes| bytes == expected.as_ref())
    })
}

/// Searches `signed_bytes` for the identifier, which directly precedes `issuer`. x509-parser does not keep its encoding.
fn has_supported_algorithm(signed_bytes: &[u8], issuer: &X509Name<'_>) -> bool {
    create_crypto_provider().signature_verification_algorithms.all.iter().any(|algorithm| {
        let expected = [algorithm.signature_alg_id().as_ref(), issuer.as_raw()].concat();
        signed_bytes.windows(expected.len()).any(|bytes| bytes == expected)
    })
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

/// Returns whether the issuers of two certificates have the same name, and the same key identifier if both name one.
fn has_same_issuer(certificates: [&X509Certificate<'_>; 2]) -> bool {
    let key_identifiers = certificates.map(|certificate| {
        certificate.extensions().iter().find_map(|extension| match extension.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(identifier) => Some(identifier.key_identifier.as_ref()?.0),
            _ => None,
        })
    });
    certificates[0].issuer().as_raw() == certificates[1].issuer().as_raw()
        && !matches!(key_identifiers, [Some(first), Some(second)] if first != second)
}
