//! PEM files as operators build them, with `cat` and with editors.

use std::{fs, path::Path};

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer, pem::PemObject};

use crate::NetError;

pub(crate) const LIST_START_LINE: &str = "-----BEGIN X509 CRL-----";
pub(crate) const LIST_END_LINE: &str = "-----END X509 CRL-----";

/// Returns the certificates in the `contents` of a PEM file, at least one. It skips none silently.
pub(crate) fn parse_pem_certificates(contents: &[u8]) -> Result<Vec<CertificateDer<'static>>, String> {
    let text = normalize_pem(contents);
    let certificates = CertificateDer::pem_slice_iter(text.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .map_err(|_| "it holds a PEM block that is incomplete or not valid Base64")?;
    let count_lines =
        |prefix| text.lines().filter(|line| line.starts_with(prefix) && line.ends_with("CERTIFICATE-----")).count();
    match (certificates.len(), count_lines("-----BEGIN ").max(count_lines("-----END "))) {
        (parsed_count, block_count) if parsed_count < block_count => Err(format!(
            "only {parsed_count} of its {block_count} certificates start with the line -----BEGIN CERTIFICATE-----; \
             convert the others with `openssl x509`"
        )),
        (0, _) => {
            Err("it holds no valid PEM certificate, expected -----BEGIN CERTIFICATE----- in ASCII or UTF-8".into())
        }
        _ => Ok(certificates),
    }
}

/// Returns the revocation lists in the `contents` of a PEM file. It skips none silently.
pub(crate) fn parse_revocation_lists(contents: &[u8]) -> Result<Vec<CertificateRevocationListDer<'static>>, String> {
    let text = normalize_pem(contents);
    let lists = CertificateRevocationListDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>();
    let lists = lists.map_err(|_| "it holds a revocation list that is incomplete or not valid Base64")?;
    let count_lines = |expected_line| text.lines().filter(|line| *line == expected_line).count();
    let (parsed_count, block_count) = (lists.len(), count_lines(LIST_START_LINE).max(count_lines(LIST_END_LINE)));
    if parsed_count < block_count {
        return Err(format!("only {parsed_count} of its {block_count} revocation lists start with {LIST_START_LINE}"));
    }
    Ok(lists)
}

pub(crate) fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, NetError> {
    parse_pem_certificates(&read_file(path)?).map_err(|reason| NetError::InvalidFile { path: path.into(), reason })
}

pub(crate) fn load_private_key(path: &Path) -> Result<PrivateKeyDer<'static>, NetError> {
    PrivateKeyDer::from_pem_slice(normalize_pem(&read_file(path)?).as_bytes()).map_err(|_| NetError::InvalidFile {
        path: path.into(),
        reason: "it holds no unencrypted PEM private key in ASCII or UTF-8".into(),
    })
}

pub(crate) fn read_file(path: &Path) -> Result<Vec<u8>, NetError> {
    fs::read(path).map_err(|cause| NetError::ReadFile { path: path.into(), cause })
}

/// The parser skips a block whose first line has a prefix: the byte order mark of its file, or the last line of the
/// previous one. Text between blocks may have any encoding.
pub(crate) fn normalize_pem(contents: &[u8]) -> String {
    let text =
        String::from_utf8_lossy(contents).replace('\u{feff}', "").replace("----------BEGIN ", "-----\n-----BEGIN ");
    text.split(['\r', '\n']).flat_map(|line| [line.trim(), "\n"]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = "-----BEGIN CERTIFICATE-----\nAQID\n-----END CERTIFICATE-----\n";
    const SECOND: &str = "-----BEGIN CERTIFICATE-----\nBAUG\n-----END CERTIFICATE-----\n";

    #[test]
    fn concatenated_files_keep_every_certificate() {
        let bundles = [
            format!("{FIRST}{SECOND}").replace('\n', "\r\n").into_bytes(),
            format!("\u{feff}{FIRST}\u{feff}{SECOND}").into_bytes(),
            format!("{}{SECOND}", FIRST.trim_end()).into_bytes(),
            format!("{}\u{feff}{SECOND}", FIRST.trim_end()).into_bytes(),
            format!("{FIRST}{SECOND}").replace('\n', "\t\n  ").into_bytes(),
            [FIRST.as_bytes(), b"# Z\xfcrich\n", SECOND.as_bytes()].concat(),
            format!("{FIRST}{SECOND}# {}", FIRST.replace('\n', "\n# ")).into_bytes(),
        ];
        for bundle in bundles {
            let expected = vec![vec![1, 2, 3].into(), vec![4, 5, 6].into()];
            assert_eq!(parse_pem_certificates(&bundle), Ok(expected), "{}", bundle.escape_ascii());
        }
    }

    #[test]
    fn unreadable_certificate_beside_a_valid_one_is_an_error() {
        let cases = [
            (SECOND.replace("CERT", "TRUSTED CERT"), "only 1 of its 2 certificates"),
            (SECOND[3..].to_owned(), "only 1 of its 2 certificates"),
            (SECOND[..32].to_owned(), "incomplete"),
        ];
        for (second, expected) in cases {
            let error = parse_pem_certificates(format!("{FIRST}{second}").as_bytes()).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }
}
