//! Certificates and CAs that expire, are replaced or are removed while connections are open.

use std::{fs, ops::Range, time::Duration};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;
use time::OffsetDateTime;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};
use twinlog_net::{Connection, Network, Role, ServerIdentity, TlsOptions};

use crate::{connect_to_listener, create_listener};

const DAY_S: i64 = 86_400;
const DEFAULT_VALIDITY_S: Range<i64> = -DAY_S..100 * DAY_S;
/// Only a failing test waits this long.
pub const CONDITION_TIMEOUT: Duration = Duration::from_secs(60);

type Authority = CertifiedIssuer<'static, KeyPair>;

/// `validity_s` is relative to the current time. The subject has the common names `Users` and `name`.
fn create_parameters(name: &str, validity_s: Range<i64>) -> (CertificateParams, KeyPair) {
    let mut parameters = CertificateParams::new([Role::Node.get_dns_name()]).unwrap();
    parameters.distinguished_name.push(DnType::CommonName, "Users");
    parameters.distinguished_name.push(DnType::CustomDnType(vec![2, 5, 4, 3]), name);
    [parameters.not_before, parameters.not_after] = [validity_s.start, validity_s.end]
        .map(|offset_s| OffsetDateTime::now_utc() + time::Duration::seconds(offset_s));
    (parameters, KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap())
}

fn create_authority(name: &str, validity_days: i64) -> Authority {
    let (mut parameters, key) = create_parameters(name, -DAY_S..validity_days * DAY_S);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(parameters, key).unwrap()
}

/// The TLS files of one process.
struct CredentialFiles(TempDir);

impl CredentialFiles {
    fn new(trusted_authorities: &[&Authority], issuer: &Authority, validity_s: Range<i64>) -> Self {
        let files = Self(TempDir::new().unwrap());
        files.write_authorities(trusted_authorities);
        files.write_certificate(issuer, validity_s);
        files
    }

    fn replace_file(&self, name: &str, contents: &str) {
        let temporary_path = self.0.path().join("temporary");
        fs::write(&temporary_path, contents).unwrap();
        fs::rename(temporary_path, self.0.path().join(name)).unwrap();
    }

    fn write_authorities(&self, authorities: &[&Authority]) {
        self.replace_file("ca", &authorities.iter().map(|authority| authority.pem()).collect::<String>());
    }

    fn write_certificate(&self, issuer: &Authority, validity_s: Range<i64>) {
        let (parameters, key) = create_parameters("alice", validity_s);
        self.replace_file("cert", &parameters.signed_by(&key, issuer).unwrap().pem());
        self.replace_file("key", &key.serialize_pem());
    }

    fn create_network(&self) -> Network {
        let [ca, cert, key] = ["ca", "cert", "key"].map(|name| Some(self.0.path().join(name)));
        Network::new(&TlsOptions { ca, cert, key }).unwrap()
    }
}

/// Returns the two ends of a new connection.
async fn connect_processes(client: &CredentialFiles, server: &CredentialFiles) -> (Connection, Connection) {
    let (mut listener, _) = create_listener(&server.create_network()).await;
    connect_to_listener(&client.create_network(), &mut listener).await
}

pub async fn wait_until_closed(connection: &mut Connection) {
    let error = timeout(CONDITION_TIMEOUT, connection.read_u8()).await.expect("the connection fails").unwrap_err();
    assert!(error.to_string().contains("has expired, or its CA has been removed"), "{error}");
    connection.write_u8(1).await.unwrap_err();
}

pub async fn assert_open((mut dialer, mut acceptor): (Connection, Connection)) {
    dialer.write_u8(7).await.unwrap();
    dialer.flush().await.unwrap();
    assert_eq!(acceptor.read_u8().await.unwrap(), 7);
}

#[tokio::test]
async fn removal_of_an_authority_closes_only_its_connections_in_both_directions() {
    for has_invalid_certificate_file in [false, true] {
        let (old_authority, new_authority) = (create_authority("old", 200), create_authority("new", 200));
        let [own_files, withdrawn_files, renewed_files] = [&new_authority, &old_authority, &new_authority]
            .map(|issuer| CredentialFiles::new(&[&old_authority, &new_authority], issuer, DEFAULT_VALIDITY_S));
        let renewed_incoming = connect_processes(&renewed_files, &own_files).await;
        let renewed_outgoing = connect_processes(&own_files, &renewed_files).await;
        let (_remote_dialer, mut incoming) = connect_processes(&withdrawn_files, &own_files).await;
        let (mut outgoing, _remote_acceptor) = connect_processes(&own_files, &withdrawn_files).await;

        if has_invalid_certificate_file {
            own_files.replace_file("cert", "");
        }
        own_files.write_authorities(&[&new_authority]);
        wait_until_closed(&mut incoming).await;
        wait_until_closed(&mut outgoing).await;
        assert_open(renewed_incoming).await;
        assert_open(renewed_outgoing).await;
    }
}

#[tokio::test]
async fn expiry_of_a_certificate_closes_its_connections_in_both_directions() {
    let authority = create_authority("ca", 200);
    let [own_files, expiring_files] =
        [DEFAULT_VALIDITY_S, -DAY_S..8].map(|validity_s| CredentialFiles::new(&[&authority], &authority, validity_s));
    let (_remote_dialer, mut incoming) = connect_processes(&expiring_files, &own_files).await;
    let (mut outgoing, _remote_acceptor) = connect_processes(&own_files, &expiring_files).await;
    wait_until_closed(&mut incoming).await;
    wait_until_closed(&mut outgoing).await;
}

#[tokio::test]
async fn certificate_of_an_untrusted_authority_is_ignored_after_a_start_outside_the_validity() {
    let (authority, other_authority) = (create_authority("ca", 200), create_authority("other", 200));
    for validity_s in [DAY_S..2 * DAY_S, -DAY_S..-1] {
        let files = CredentialFiles::new(&[&authority], &authority, validity_s);
        let network = files.create_network();
        let expected_expiry_s = network.get_certificate_expiry_s();
        files.write_certificate(&other_authority, DEFAULT_VALIDITY_S);
        sleep(Duration::from_millis(2500)).await;
        assert_eq!(network.get_certificate_expiry_s(), expected_expiry_s);
    }
}

#[tokio::test]
async fn certificate_without_server_auth_is_loaded_only_by_a_process_that_does_not_listen() {
    let authority = create_authority("ca", 200);
    let files = CredentialFiles::new(&[&authority], &authority, DEFAULT_VALIDITY_S);
    let (server, client) = (files.create_network(), files.create_network());
    let (mut listener, _) = create_listener(&server).await;
    let first_expiry_s = server.get_certificate_expiry_s();
    let (mut parameters, key) = create_parameters("alice", -DAY_S..150 * DAY_S);
    parameters.extended_key_usages = vec![rcgen::ExtendedKeyUsagePurpose::ClientAuth];
    files.replace_file("cert", &parameters.signed_by(&key, &authority).unwrap().pem());
    files.replace_file("key", &key.serialize_pem());
    let wait_for_reload = async {
        while client.get_certificate_expiry_s() == first_expiry_s {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(CONDITION_TIMEOUT, wait_for_reload).await.expect("the client loads the certificate");
    sleep(Duration::from_millis(1500)).await;
    assert_eq!(server.get_certificate_expiry_s(), first_expiry_s);
    assert_open(connect_to_listener(&client, &mut listener).await).await;
}

#[test]
fn reported_expiry_is_that_of_the_issuing_authority() {
    let (old_authority, new_authority) = (create_authority("old", 2), create_authority("new", 50));
    for (issuer, expected_days) in [(&old_authority, 2), (&new_authority, 50)] {
        let files = CredentialFiles::new(&[&old_authority, &new_authority], issuer, DEFAULT_VALIDITY_S);
        let remaining_s =
            files.create_network().get_certificate_expiry_s() as i64 - OffsetDateTime::now_utc().unix_timestamp();
        assert_eq!((remaining_s + 3600) / DAY_S, expected_days);
    }
}

#[tokio::test]
async fn certificate_name_is_the_last_common_name() {
    let authority = create_authority("ca", 200);
    let files = CredentialFiles::new(&[&authority], &authority, DEFAULT_VALIDITY_S);
    assert_eq!(connect_processes(&files, &files).await.1.get_info().certificate_name.as_deref(), Some("alice"));
}

#[tokio::test]
async fn rollback_of_a_ca_file_that_was_adopted_alone_is_loaded() {
    let (authority, other_authority) = (create_authority("ca", 200), create_authority("other", 200));
    let own_files = CredentialFiles::new(&[&authority], &authority, DEFAULT_VALIDITY_S);
    let other_files = CredentialFiles::new(&[&authority, &other_authority], &other_authority, DEFAULT_VALIDITY_S);
    let (network, certificate) =
        (own_files.create_network(), fs::read_to_string(own_files.0.path().join("cert")).unwrap());
    let (mut listener, address) = create_listener(&other_files.create_network()).await;
    tokio::spawn(async move { futures::StreamExt::collect::<Vec<_>>(&mut listener).await });
    own_files.replace_file("cert", "");
    own_files.write_authorities(&[&authority, &other_authority]);
    let connect = async {
        loop {
            match network.connect(&address, ServerIdentity::Node).await {
                Ok(connection) => break connection,
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    let mut connection = timeout(CONDITION_TIMEOUT, connect).await.unwrap();
    own_files.write_authorities(&[&authority]);
    own_files.replace_file("cert", &certificate);
    wait_until_closed(&mut connection).await;
}
