//! Revocation lists in the CA file.

use std::{fs, time::Duration};

use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::time::{sleep, timeout};
use twinlog_net::{CertificateAuthority, Network, Role, ServerIdentity, TlsOptions};

use crate::certificate_changes::{CONDITION_TIMEOUT, assert_open, wait_until_closed};
use crate::{connect_to_listener, create_listener};

fn create_authority() -> (TempDir, CertificateAuthority, [TlsOptions; 3]) {
    let directory = TempDir::new().unwrap();
    let authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    let options = ["server", "alice", "bob"].map(|name| authority.issue_certificate(name, Role::Node, &[], 1).unwrap());
    (directory, authority, options)
}

#[tokio::test]
async fn revocation_ends_the_open_and_new_connections_of_that_certificate_only() {
    let (_directory, authority, options) = create_authority();
    let [server, alice, bob] = options.map(|options| Network::new(&options).unwrap());
    let (mut listener, address) = create_listener(&server).await;
    let (_outgoing, mut incoming) = connect_to_listener(&alice, &mut listener).await;
    let other_connection = connect_to_listener(&bob, &mut listener).await;
    for _ in 0..2 {
        assert_eq!(authority.revoke_certificate(&authority.get_paths("alice").0).unwrap(), 1);
    }
    wait_until_closed(&mut incoming).await;
    assert_open(other_connection).await;
    tokio::spawn(async move { futures::StreamExt::collect::<Vec<_>>(&mut listener).await });
    // In TLS 1.3 a client finishes its handshake before the server has checked its certificate.
    let error = alice.connect(&address, ServerIdentity::Node).await.unwrap().read_u8().await.unwrap_err();
    assert!(error.to_string().contains("CertificateRevoked"), "{error}");

    assert_eq!(authority.revoke_certificate(&authority.get_paths("server").0).unwrap(), 2);
    let wait_for_reload = async {
        while [&server, &alice, &bob].iter().any(|network| network.count_revoked_certificates() < 2) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(CONDITION_TIMEOUT, wait_for_reload).await.expect("a revoked process loads the list too");
    let error = bob.connect(&address, ServerIdentity::Node).await.map(drop).unwrap_err();
    assert!(error.to_string().contains("Revoked"), "{error}");
}

#[test]
fn revocation_list_is_loaded_or_rejected_but_never_skipped() {
    let (_directory, authority, [options, ..]) = create_authority();
    authority.revoke_certificate(&authority.get_paths("alice").0).unwrap();
    let ca_path = authority.get_own_paths().0;
    let text = fs::read_to_string(&ca_path).unwrap();
    let cases = [
        (format!("\u{feff}{}", text.replace('\n', "\r\n")), None),
        (text.replace("-----\n-----", "----------"), None),
        (text.repeat(2), Some("two revocation lists")),
        (text.replace("-----BEGIN X509", "--BEGIN X509"), Some("only 0 of its 1 revocation lists")),
        (text[..text.len() - 40].to_owned(), Some("incomplete")),
    ];
    for (contents, expected_error) in cases {
        fs::write(&ca_path, contents).unwrap();
        match (Network::new(&options).map(|network| network.count_revoked_certificates()), expected_error) {
            (Ok(1), None) => {}
            (Err(error), Some(expected)) if error.to_string().contains(expected) => {}
            (result, _) => panic!("{result:?}, expected the error {expected_error:?}"),
        }
    }
}

#[test]
fn foreign_certificate_and_foreign_key_leave_the_ca_file_unchanged() {
    let ((_directory, authority, _), (_other_directory, other_authority, _)) = (create_authority(), create_authority());
    let (ca_path, key_path) = authority.get_own_paths();
    let expected_contents = fs::read(&ca_path).unwrap();
    let assert_rejected = |path: &std::path::Path, expected_error: &str| {
        let error = authority.revoke_certificate(path).unwrap_err();
        assert!(error.to_string().contains(expected_error), "{error}");
    };
    assert_rejected(&other_authority.get_paths("alice").0, "its issuer is");
    assert_rejected(&ca_path, "the CA's own certificate");
    fs::copy(other_authority.get_own_paths().1, key_path).unwrap();
    assert_rejected(&authority.get_paths("alice").0, "does not belong to");
    assert_eq!(fs::read(&ca_path).unwrap(), expected_contents);
}
