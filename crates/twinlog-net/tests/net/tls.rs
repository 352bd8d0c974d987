use std::{
    fs,
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use twinlog_net::{CertificateAuthority, Network, Role, ServerIdentity, TlsOptions};

use crate::{connect_to_listener, create_listener};

struct TestAuthority {
    authority: CertificateAuthority,
    directory: TempDir,
}

impl TestAuthority {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        Self { authority: CertificateAuthority::create(directory.path(), 1).unwrap(), directory }
    }

    fn issue_options(&self, role: Role) -> TlsOptions {
        let name = format!("{role}-{}", rand::random::<u64>());
        self.authority.issue_certificate(&name, role, &["127.0.0.1".into()], 1).unwrap()
    }

    fn create_network(&self, role: Role) -> Network {
        Network::new(&self.issue_options(role)).unwrap()
    }
}

#[tokio::test]
async fn certificate_gives_the_role() {
    let authority = TestAuthority::new();
    let (mut listener, _) = create_listener(&authority.create_network(Role::Node)).await;
    for role in Role::ALL {
        let (_dialer, acceptor) = connect_to_listener(&authority.create_network(role), &mut listener).await;
        assert_eq!(acceptor.get_info().role, Some(role));
    }
}

#[tokio::test]
async fn listener_selects_x25519_and_resumes_the_sessions_of_many_clients() {
    let authority = TestAuthority::new();
    let (mut listener, address) = create_listener(&authority.create_network(Role::Node)).await;
    let TlsOptions { ca, cert, key } = authority.issue_options(Role::Client);
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ca.unwrap()).unwrap()).unwrap();
    #[allow(deprecated, reason = "the product uses ring as well")]
    let builder = rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let chain = vec![CertificateDer::from_pem_file(cert.unwrap()).unwrap()];
    let mut config = builder.with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(key.unwrap()).unwrap()).unwrap();
    let create_connector = |_| {
        config.resumption = rustls::client::Resumption::default();
        tokio_rustls::TlsConnector::from(Arc::new(config.clone()))
    };
    let connectors: Vec<_> = (0..300).map(create_connector).collect();
    for is_resumed in [false, true] {
        for connector in &connectors {
            let socket = tokio::net::TcpStream::connect(&address).await.unwrap();
            socket.set_nodelay(true).unwrap();
            let mut stream = connector.connect("127.0.0.1".try_into().unwrap(), socket).await.unwrap();
            futures::StreamExt::next(&mut listener).await.unwrap().unwrap().shutdown().await.unwrap();
            // The tickets precede the end of the stream.
            stream.read_to_end(&mut Vec::new()).await.unwrap();
            let session = stream.get_ref().1;
            assert_eq!(session.negotiated_key_exchange_group().unwrap().name(), rustls::NamedGroup::X25519);
            assert_eq!(session.handshake_kind() == Some(rustls::HandshakeKind::Resumed), is_resumed);
        }
    }
}

#[tokio::test]
async fn client_without_trusted_certificate_is_disconnected() {
    let authority = TestAuthority::new();
    let (_listener, address) = create_listener(&authority.create_network(Role::Node)).await;
    let ca = Some(authority.authority.get_own_paths().0);
    let other_authority = TestAuthority::new();
    let cases = [
        TlsOptions { ca: ca.clone(), ..TlsOptions::default() },
        TlsOptions { ca, ..other_authority.issue_options(Role::Operator) },
    ];
    for options in cases {
        // In TLS 1.3 the client learns of the refusal at its first read.
        let mut connection = Network::new(&options).unwrap().connect(&address, ServerIdentity::Node).await.unwrap();
        let message = connection.read_u8().await.unwrap_err().to_string();
        assert!(message.contains("fatal alert"), "{message}");
    }
}

#[tokio::test]
async fn listener_refuses_tls_1_2() {
    let authority = TestAuthority::new();
    let (_listener, address) = create_listener(&authority.create_network(Role::Node)).await;
    #[allow(deprecated, reason = "the product uses ring as well")]
    let provider = rustls::crypto::ring::default_provider();
    let builder = rustls::ClientConfig::builder_with_provider(provider.into());
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS12]).unwrap();
    let config = builder.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    let socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let handshake = tokio_rustls::TlsConnector::from(Arc::new(config)).connect("127.0.0.1".try_into().unwrap(), socket);
    let message = handshake.await.unwrap_err().to_string();
    assert!(message.contains("fatal alert: ProtocolVersion"), "{message}");
}

#[tokio::test]
async fn server_must_have_the_expected_identity() {
    let authority = TestAuthority::new();
    let client = authority.create_network(Role::Client);
    let (_witness_listener, witness_address) = create_listener(&authority.create_network(Role::Witness)).await;
    assert!(client.connect(&witness_address, ServerIdentity::Witness).await.is_ok());
    assert!(client.connect(&witness_address, ServerIdentity::Host).await.is_ok());
    assert!(client.connect(&witness_address, ServerIdentity::Node).await.is_err());

    let (_client_listener, client_address) = create_listener(&client).await;
    assert!(client.connect(&client_address, ServerIdentity::Host).await.is_err());
    assert!(client.check_own_role(Role::Node).unwrap_err().to_string().contains("its role is client"));
}

#[test]
fn invalid_options_are_refused_without_printing_the_key() {
    let authority = TestAuthority::new();
    let options = authority.issue_options(Role::Node);
    let key_line = fs::read_to_string(options.key.as_ref().unwrap()).unwrap().lines().nth(1).unwrap().to_owned();
    let cases = [
        (TlsOptions { ca: None, ..options.clone() }, "need --tls-ca"),
        (TlsOptions { key: None, ..options.clone() }, "set together"),
        (TlsOptions { cert: options.key.clone(), ..options.clone() }, "no valid PEM certificate"),
        (TlsOptions { key: options.cert.clone(), ..options.clone() }, "no unencrypted PEM private key"),
        (TlsOptions { cert: authority.issue_options(Role::Node).cert, ..options.clone() }, "not a usable key"),
    ];
    for (options, expected) in cases {
        let message = Network::new(&options).unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains(&key_line), "{message}");
    }
}

#[test]
fn authority_protects_its_files_and_role_names() {
    let TestAuthority { authority, directory } = TestAuthority::new();
    let key_path = authority.get_own_paths().1;
    let expected_key = fs::read(&key_path).unwrap();
    assert_eq!(fs::metadata(&key_path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(CertificateAuthority::create(directory.path(), 1).is_err());
    for name in ["ca", "ca-key", "a/b", ""] {
        assert!(authority.issue_certificate(name, Role::Client, &[], 1).is_err(), "{name}");
    }
    for host in ["Operator.Twinlog.Internal", "*.twinlog.internal", "a b"] {
        assert!(authority.issue_certificate("app", Role::Client, &[host.into()], 1).is_err(), "{host}");
    }
    assert!(authority.issue_certificate("app", Role::Client, &[], 0).is_err());
    assert_eq!(fs::read(&key_path).unwrap(), expected_key);
}

/// Returns the address of a server with its own session cache. It sends 1 to a resumed session, and 0 to a new one.
async fn start_resumption_server(options: &TlsOptions) -> String {
    let certificate = CertificateDer::from_pem_file(options.cert.as_ref().unwrap()).unwrap();
    let key = PrivateKeyDer::from_pem_file(options.key.as_ref().unwrap()).unwrap();
    #[allow(deprecated, reason = "the product uses ring as well")]
    let builder = rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(builder.with_single_cert(vec![certificate], key).unwrap()));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let mut stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
            let is_resumed = stream.get_ref().1.handshake_kind() == Some(rustls::HandshakeKind::Resumed);
            stream.write_u8(is_resumed.into()).await.unwrap();
            stream.flush().await.unwrap();
        }
    });
    address
}

#[tokio::test]
async fn sessions_are_resumed_with_each_of_many_servers_of_one_name() {
    let authority = TestAuthority::new();
    let (client, options) = (authority.create_network(Role::Client), authority.issue_options(Role::Node));
    let addresses = futures::future::join_all((0..20).map(|_| start_resumption_server(&options))).await;
    for expected_byte in [0, 1, 1] {
        for address in &addresses {
            let mut connection = client.connect(address, ServerIdentity::Node).await.unwrap();
            assert_eq!(connection.read_u8().await.unwrap(), expected_byte);
        }
    }
}

#[tokio::test]
async fn running_listener_adopts_valid_new_files_and_ignores_invalid_ones() {
    let (old_authority, new_directory) = (TestAuthority::new(), TempDir::new().unwrap());
    let options = old_authority.issue_options(Role::Node);
    let network = Network::new(&options).unwrap();
    let old_expiry_s = network.get_certificate_expiry_s();
    let (mut listener, _) = create_listener(&network).await;

    let new_authority = CertificateAuthority::create(new_directory.path(), 30).unwrap();
    let new_options = new_authority.issue_certificate("node", Role::Node, &[], 90).unwrap();
    let replace_file = |get_path: fn(&TlsOptions) -> &Option<PathBuf>| {
        fs::copy(get_path(&new_options).as_ref().unwrap(), get_path(&options).as_ref().unwrap()).unwrap();
    };
    replace_file(|options| &options.cert);
    tokio::time::sleep(Duration::from_millis(1500)).await;
    connect_to_listener(&old_authority.create_network(Role::Client), &mut listener).await;

    replace_file(|options| &options.ca);
    replace_file(|options| &options.key);
    let wait_for_reload = async {
        while network.get_certificate_expiry_s() == old_expiry_s {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_reload).await.unwrap();
    assert_eq!((network.get_certificate_expiry_s() - old_expiry_s + 3600) / 86_400, 29, "the CA expires first");
    let client = Network::new(&new_authority.issue_certificate("client", Role::Client, &[], 1).unwrap()).unwrap();
    assert_eq!(connect_to_listener(&client, &mut listener).await.1.get_info().role, Some(Role::Client));
}

#[tokio::test]
async fn running_listener_ignores_a_certificate_of_an_untrusted_authority() {
    let (authority, other_authority) = (TestAuthority::new(), TestAuthority::new());
    let (options, other_options) = (authority.issue_options(Role::Node), other_authority.issue_options(Role::Node));
    let network = Network::new(&options).unwrap();
    let (mut listener, _) = create_listener(&network).await;
    fs::copy(other_options.cert.unwrap(), options.cert.unwrap()).unwrap();
    fs::copy(other_options.key.unwrap(), options.key.unwrap()).unwrap();
    tokio::time::sleep(Duration::from_millis(2500)).await;
    let (_dialer, acceptor) = connect_to_listener(&authority.create_network(Role::Client), &mut listener).await;
    assert_eq!(acceptor.get_info().role, Some(Role::Client));
}

#[test]
fn private_key_can_come_from_a_pipe() {
    let authority = TestAuthority::new();
    let options = authority.issue_options(Role::Client);
    let (reader, mut writer) = std::io::pipe().unwrap();
    std::io::copy(&mut fs::File::open(options.key.as_ref().unwrap()).unwrap(), &mut writer).unwrap();
    drop(writer);
    let key = Some(format!("/dev/fd/{}", reader.as_raw_fd()).into());
    assert_eq!(Network::new(&TlsOptions { key, ..options }).err().map(|error| error.to_string()), None);
}
