//! Writes the revocation list of an authority into the text of its CA file.

use rcgen::{CertificateRevocationListParams, Issuer, KeyIdMethod, KeyPair, RevokedCertParams, SerialNumber};
use time::{Duration, OffsetDateTime};
use x509_parser::{extensions::ParsedExtension, parse_x509_certificate, parse_x509_crl};

use crate::{
    pem::{LIST_END_LINE, LIST_START_LINE, normalize_pem, parse_pem_certificates, parse_revocation_lists},
    revocation_check::{MissingIssuerPolicy, get_public_key, is_certificate_signed_by, is_list_signed_by},
    trust::TrustedAuthorities,
};

/// Returns the CA file `contents` with `certificate` in the revocation list of its first authority, for which `issuer`
/// signs, and the number of certificates in that list.
pub(crate) fn add_revocation(
    contents: &[u8],
    issuer: &Issuer<'_, KeyPair>,
    certificate: &[u8],
) -> Result<(String, usize), Box<dyn std::error::Error>> {
    let authorities = parse_pem_certificates(contents)?;
    let (authority, certificate) = (parse_x509_certificate(&authorities[0])?.1, parse_x509_certificate(certificate)?.1);
    if certificate.issuer() != authority.subject() {
        return Err(format!("its issuer is {}, expected {}", certificate.issuer(), authority.subject()).into());
    }
    let public_key = get_public_key(&authority);
    if !is_certificate_signed_by(&certificate, public_key) {
        return Err(format!("it was issued by another CA with the subject {}", authority.subject()).into());
    }
    if certificate.subject() == authority.subject() {
        return Err("it is the CA's own certificate; remove it from the CA files instead".into());
    }

    let (mut text, mut revoked_certs, mut previous_number) = (String::new(), Vec::new(), 0);
    for part in normalize_pem(contents).split_inclusive(&format!("\n{LIST_END_LINE}\n")) {
        let encoded_list = parse_revocation_lists(part.as_bytes())?.pop();
        match encoded_list.as_ref().map(|list| parse_x509_crl(list)).transpose()? {
            Some((_, list)) if list.issuer() == authority.subject() && is_list_signed_by(&list, public_key) => {
                let entries = list.iter_revoked_certificates();
                revoked_certs
                    .extend(entries.map(|entry| create_entry(entry.raw_serial(), entry.revocation_date.to_datetime())));
                previous_number = list.crl_number().map_or(Ok(0), u64::try_from)?.max(previous_number);
                text.extend(part.rsplit_once(LIST_START_LINE).map(|(other_blocks, _)| other_blocks));
            }
            _ => text.push_str(part),
        }
    }
    let now = OffsetDateTime::now_utc();
    let new_entry = create_entry(certificate.raw_serial(), now);
    if revoked_certs.iter().all(|entry| entry.serial_number != new_entry.serial_number) {
        revoked_certs.push(new_entry);
    }

    let key_identifier = authority.iter_extensions().find_map(|extension| match extension.parsed_extension() {
        ParsedExtension::SubjectKeyIdentifier(identifier) => Some(identifier.0.to_vec()),
        _ => None,
    });
    let list = CertificateRevocationListParams {
        this_update: now,
        next_update: authority.validity().not_after.to_datetime().max(now + Duration::DAY),
        crl_number: previous_number.saturating_add(1).into(),
        issuing_distribution_point: None,
        revoked_certs,
        key_identifier_method: key_identifier.map_or(KeyIdMethod::Sha256, KeyIdMethod::PreSpecified),
    };
    let text = format!("{}\n{}", text.trim_end(), list.signed_by(issuer)?.pem()?);
    // A process that rejects the file enforces none of its new entries.
    TrustedAuthorities::parse_pem(text.as_bytes(), MissingIssuerPolicy::RejectFile)?;
    Ok((text, list.revoked_certs.len()))
}

fn create_entry(serial_number: &[u8], revocation_time: OffsetDateTime) -> RevokedCertParams {
    let serial_number = SerialNumber::from_slice(serial_number);
    RevokedCertParams { serial_number, revocation_time, reason_code: None, invalidity_date: None }
}
