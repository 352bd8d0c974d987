//! Writes the revocation list of an authority into the text of its CA file.

use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::{CertificateRevocationListParams, Issuer, KeyIdMethod, KeyPair, RevokedCertParams, SerialNumber};
use time::{Duration, OffsetDateTime};
use x509_parser::{parse_x509_certificate, parse_x509_crl};

const LIST_TAG: &str = "X509 CRL";

/// Returns `ca_text` with `certificate` in the revocation list of its first authority, which `issuer` signs for, and
/// the number of certificates in that list.
pub(crate) fn add_revocation(
    ca_text: &str,
    issuer: &Issuer<'_, KeyPair>,
    certificate: &[u8],
) -> Result<(String, usize), Box<dyn std::error::Error>> {
    let old_blocks = pem::parse_many(ca_text)?;
    let (_, authority) = parse_x509_certificate(old_blocks.first().ok_or("the CA file is empty")?.contents())?;
    let (_, certificate) = parse_x509_certificate(certificate)?;
    if certificate.issuer() != authority.subject() {
        return Err(format!("its issuer is {}, expected {}", certificate.issuer(), authority.subject()).into());
    }
    if certificate.subject() == authority.subject() {
        return Err("it is the CA's own certificate; remove it from the CA files instead".into());
    }

    let (mut blocks, mut revoked_certs) = (Vec::new(), Vec::new());
    for block in &old_blocks {
        let list = (block.tag() == LIST_TAG).then(|| parse_x509_crl(block.contents())).transpose()?;
        match list {
            Some((_, list)) if list.issuer() == authority.subject() => {
                for entry in list.iter_revoked_certificates() {
                    revoked_certs.push(create_entry(entry.raw_serial(), entry.revocation_date.to_datetime()));
                }
            }
            _ => blocks.push(block.clone()),
        }
    }
    let now = OffsetDateTime::now_utc();
    let new_entry = create_entry(certificate.raw_serial(), now);
    if revoked_certs.iter().all(|entry| entry.serial_number != new_entry.serial_number) {
        revoked_certs.push(new_entry);
    }

    let revoked_count = revoked_certs.len();
    let list = CertificateRevocationListParams {
        this_update: now,
        next_update: authority.validity().not_after.to_datetime().max(now + Duration::DAY),
        // The list only grows, so its length increases with each version.
        crl_number: (revoked_count as u64).into(),
        issuing_distribution_point: None,
        revoked_certs,
        key_identifier_method: KeyIdMethod::Sha256,
    };
    blocks.push(Pem::new(LIST_TAG, list.signed_by(issuer)?.der().to_vec()));
    Ok((pem::encode_many_config(&blocks, EncodeConfig::new().set_line_ending(LineEnding::LF)), revoked_count))
}

fn create_entry(serial_number: &[u8], revocation_time: OffsetDateTime) -> RevokedCertParams {
    let serial_number = SerialNumber::from_slice(serial_number);
    RevokedCertParams { serial_number, revocation_time, reason_code: None, invalidity_date: None }
}
