//! One conformance suite on every backend, and the tests of single backends.
//!
//! The tests that need `etcd`, `etcdctl`, `openssl`, `curl` or `minio` on `PATH` are ignored by default, and start those
//! programs on loopback. `.ci/install-stores` installs them.

mod all_member_reads;
mod bit_flips;
mod conformance;
mod defective_stores;
mod etcd;
mod interrupted_edits;
mod records;
mod register_chains;
mod relays;
mod s3;
mod servers;

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use twinlog_cas_server::LocalService;
use twinlog_net::{CertificateAuthority, ConnectionLimits, Network, Role, TlsOptions};
use twinlog_witness::{Backend, Key, MemoryStore, Operation, StoreError, Witness, WitnessConfig, WitnessError};

fn connect(config: &WitnessConfig) -> Witness {
    config.connect(&Network::default()).unwrap()
}

fn issue_certificate(authority: &CertificateAuthority, name: &str, role: Role) -> TlsOptions {
    authority.issue_certificate(name, role, &["127.0.0.1".into()], 1).unwrap()
}

async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) {
    let retry = async {
        while !condition().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), retry).await.unwrap_or_else(|_| panic!("timeout until {description}"));
}

async fn assert_refused(witness: &Witness, expected_text: &str) {
    match witness.get_metadata_summary().await {
        Err(WitnessError::Store(StoreError::Refused(reason))) => assert!(reason.contains(expected_text), "{reason}"),
        result => panic!("expected a refusal with {expected_text:?}, got {result:?}"),
    }
}

#[tokio::test]
async fn memory_store_conforms() {
    conformance::run_suite(&Witness::new(Arc::new(MemoryStore::default()))).await;
}

#[tokio::test]
async fn cas_service_conforms() {
    let directory = TempDir::new().unwrap();
    let service = LocalService::start(directory.path()).await.unwrap();
    conformance::run_suite_on_backend(WitnessConfig { endpoints: service.get_addresses(), ..WitnessConfig::default() })
        .await;
}

#[tokio::test]
async fn cas_service_admits_only_nodes_and_operators() {
    let directory = TempDir::new().unwrap();
    let authority = CertificateAuthority::create(&directory.path().join("tls"), 1).unwrap();
    let create_network = |name: &str, role| Network::new(&issue_certificate(&authority, name, role)).unwrap();
    let networks = std::array::from_fn(|index| create_network(&format!("witness-{index}"), Role::Witness));
    let service = LocalService::start_with_networks(directory.path(), networks).await.unwrap();
    let config = WitnessConfig { endpoints: service.get_addresses(), ..WitnessConfig::default() };
    for role in Role::ALL {
        let witness = config.connect(&create_network(&role.to_string(), role)).unwrap();
        match role {
            Role::Node | Role::Operator => witness.check_conditional_writes().await.unwrap(),
            _ => assert_refused(&witness, "lacks the permission UseWitness").await,
        }
    }
    assert!(connect(&config).probe().await.is_err(), "a client without TLS was served");
}

#[tokio::test]
async fn release_check_refuses_an_earlier_process_that_has_no_majority() {
    use twinlog_proto::v1::{
        WitnessReply, WitnessRequest, witness_reply::Kind as Reply, witness_request::Kind as Request,
    };
    use twinlog_witness::cas::{MAX_FRAME_BYTES, receive_messages, send_messages};

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoints = vec![listener.local_addr().unwrap().to_string()];
    tokio::spawn(async move {
        let (reader, writer) = listener.accept().await.unwrap().0.into_split();
        let (sender, replies) = tokio::sync::mpsc::channel(1);
        let answer_request = move |WitnessRequest { id, kind, .. }| {
            let kind = match kind {
                Some(Request::GetStatus(_)) => Reply::Status(Default::default()),
                _ => Reply::Unavailable("no contact with a majority".into()),
            };
            sender.try_send(WitnessReply { id, kind: Some(kind) }).unwrap();
        };
        tokio::try_join!(receive_messages(reader, MAX_FRAME_BYTES, answer_request), send_messages(writer, replies))
    });
    let error = connect(&WitnessConfig { endpoints, ..WitnessConfig::default() })
        .check_before_finalization()
        .await
        .unwrap_err();
    assert!(error.to_string().contains("upgrade it first"), "{error}");
}

#[tokio::test]
async fn release_check_needs_every_process() {
    let directory = TempDir::new().unwrap();
    let mut service = LocalService::start(directory.path()).await.unwrap();
    let addresses = service.get_addresses();
    let check_endpoints = async |indexes: &[usize]| {
        let endpoints = indexes.iter().map(|index| addresses[*index].clone()).collect();
        connect(&WitnessConfig { endpoints, ..WitnessConfig::default() })
            .check_before_finalization()
            .await
            .map_err(|error| error.to_string())
    };
    assert_eq!(check_endpoints(&[0, 1, 2]).await, Ok(()));
    assert!(check_endpoints(&[0, 1, 1]).await.unwrap_err().contains("all 3 processes must run"));
    service.stop_server(2).await.unwrap();
    let error = check_endpoints(&[0, 1, 2]).await.unwrap_err();
    assert!(error.contains(&format!("the witness process at {} does not answer", addresses[2])), "{error}");
}

#[tokio::test]
async fn reader_learns_that_the_cas_service_is_nearly_full() {
    let directory = TempDir::new().unwrap();
    let service = LocalService::start(directory.path()).await.unwrap();
    let config = WitnessConfig { endpoints: service.get_addresses(), ..WitnessConfig::default() };
    let (writer, reader) = (connect(&config), connect(&config));
    for stored_mib in 1..=54 {
        let write = (Key::Named(format!("{stored_mib}")), Operation::Create { value: vec![0; 1 << 20].into() });
        wait_until("a write succeeds", async || writer.get_store().execute(vec![write.clone()]).await.is_ok()).await;
        reader.get_metadata_summary().await.unwrap();
        assert_eq!(reader.find_capacity_problem().is_some(), stored_mib == 54, "stored_mib {stored_mib}");
    }
}

#[tokio::test]
async fn closed_port_and_wrong_ca_are_named() {
    let directory = TempDir::new().unwrap();
    let authorities = ["a", "b"].map(|name| CertificateAuthority::create(&directory.path().join(name), 1).unwrap());
    let server = Network::new(&issue_certificate(&authorities[0], "server", Role::Witness)).unwrap();
    let listener = server.listen("127.0.0.1:0", ConnectionLimits::default()).await.unwrap();
    let tls = issue_certificate(&authorities[1], "client", Role::Node);
    let (_socket, closed_address) = servers::reserve_closed_address();
    let cases =
        [(closed_address, "Connection refused"), (listener.get_local_address().to_string(), "not signed by a CA")];
    let check_case = async |backend, (address, expected_text): &(String, &str)| {
        let mut config = WitnessConfig { backend, endpoints: vec![address.clone()], ..WitnessConfig::default() };
        if backend == Backend::Etcd {
            config.tls = tls.clone();
        }
        let witness = config.connect(&Network::new(&tls).unwrap()).unwrap();
        let error = witness.get_metadata_summary().await.unwrap_err().to_string();
        assert!(error.contains(expected_text), "{backend:?}: {error}");
    };
    let checks =
        [Backend::Cas, Backend::Etcd].map(|backend| join_all(cases.iter().map(move |case| check_case(backend, case))));
    join_all(checks).await;
}

#[tokio::test]
async fn expiry_time_includes_the_certificates_of_the_store() {
    let directory = TempDir::new().unwrap();
    let [short_tls, long_tls] = [5, 300].map(|day_count| {
        let authority = CertificateAuthority::create(&directory.path().join(day_count.to_string()), day_count).unwrap();
        authority.issue_certificate("node", Role::Node, &[], day_count).unwrap()
    });
    let expected_expiry_s = Network::new(&short_tls).unwrap().get_certificate_expiry_s();
    let no_tls = TlsOptions::default();
    for (own_tls, tls) in
        [(&short_tls, &long_tls), (&long_tls, &short_tls), (&no_tls, &short_tls), (&short_tls, &no_tls)]
    {
        let etcd_config = WitnessConfig {
            backend: Backend::Etcd,
            endpoints: vec!["localhost:1".into()],
            tls: tls.clone(),
            ..WitnessConfig::default()
        };
        let s3_config = WitnessConfig {
            endpoints: vec!["http://localhost:1".into()],
            tls: TlsOptions { ca: tls.ca.clone(), ..TlsOptions::default() },
            ..s3::create_config(&directory)
        };
        for config in [etcd_config, s3_config] {
            let expiry_s = connect(&config).get_first_certificate_expiry_s(&Network::new(own_tls).unwrap());
            assert_eq!(expiry_s, expected_expiry_s, "{config:?}");
        }
    }
}

#[tokio::test]
async fn invalid_settings_name_their_cause() {
    let cases = [
        ("", "endpoints (--witness-endpoints) is empty"),
        ("endpoints = ['localhost']", "the port is missing"),
        ("endpoints = ['localhost:1']\nprefix = 'a//b'", "prefix \"a//b\""),
        ("endpoints = ['localhost:1']\nprobe_budget = 0", "probe_budget must be at least 1"),
        ("endpoints = ['localhost:1']\nbucket = 'b'", "invalid for the others"),
        ("backend = 'etcd'\nendpoints = ['localhost:1']\nusername = 'u'", "must be set together"),
        ("backend = 'etcd'\nendpoints = ['localhost:1']\nusername = 'u'\npassword_file = '/absent'", "/absent"),
        ("etcd_http_urls = ['localhost:1']", "must be an http:// URL"),
        ("backend = 's3'", "bucket (--witness-bucket) is required"),
        ("backend = 's3'\nbucket = 'b'\nendpoints = ['localhost:1']", "not an http:// or https:// URL"),
    ];
    for (text, expected_reason) in cases {
        let config: WitnessConfig = toml::from_str(text).unwrap();
        let error = config.connect(&Network::default()).err().unwrap().to_string();
        assert!(error.contains(expected_reason), "{text:?}: {error}");
    }
}
