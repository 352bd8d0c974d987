//! One conformance suite on every backend, and the tests of single backends.
//!
//! The tests that need `etcd`, `etcdctl` or `minio` on `PATH` are ignored by default, and start those
//! programs on loopback. `.ci/install-stores` installs them.

mod conformance;
mod defective_stores;
mod servers;

use std::{sync::Arc, time::Duration};

use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use twinlog_cas_server::LocalService;
use twinlog_net::{CertificateAuthority, Network, Role, TlsOptions};
use twinlog_witness::{MemoryStore, StoreError, Witness, WitnessConfig, WitnessError};

use crate::servers::{EtcdCluster, MinioServer};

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
#[ignore = "needs etcd"]
async fn etcd_conforms() {
    let cluster = EtcdCluster::start(3, None).await;
    conformance::run_suite_on_backend(cluster.config.clone()).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_client_fails_over_and_probes_need_a_leader() {
    let mut cluster = EtcdCluster::start(3, None).await;
    // One of these clients is connected to the member that stops, unless all 16 drew another one.
    let witnesses: Vec<_> = (0..16).map(|_| connect(&cluster.config)).collect();
    for _ in 0..2 {
        for witness in &witnesses {
            assert_eq!(witness.get_metadata_summary().await, Ok(None));
            wait_until("a probe succeeds", async || witness.probe().await.is_ok()).await;
        }
        cluster.kill_member();
    }
    wait_until("a probe fails", async || witnesses[0].probe().await.is_err()).await;
    let last_member = WitnessConfig { endpoints: vec![cluster.config.endpoints[0].clone()], ..cluster.config.clone() };
    let has_no_leader =
        async || connect(&last_member).probe().await.is_err_and(|error| error.to_string().contains("no leader"));
    wait_until("the last member refuses probes", has_no_leader).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_takes_a_password_and_renews_its_token() {
    let cluster = EtcdCluster::start(1, None).await;
    let config = cluster.enable_authentication("twinlog", "secret");
    let witness = connect(&config);
    witness.check_conditional_writes().await.unwrap();
    // Setting a password revokes the user's tokens.
    cluster.run_etcdctl(&["--user=root:root", "user", "passwd", "twinlog", "--interactive=false"], "secret\n");
    witness.check_conditional_writes().await.unwrap();
    assert_refused(&connect(&cluster.config), "user name is empty").await;
    assert_refused(&connect(&WitnessConfig { prefix: "other".into(), ..config.clone() }), "permission denied").await;
    std::fs::write(config.password_file.as_ref().unwrap(), "wrong").unwrap();
    assert_refused(&connect(&config), "authentication failed").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_takes_a_client_certificate() {
    let directory = TempDir::new().unwrap();
    let authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    let cluster = EtcdCluster::start(1, Some(issue_certificate(&authority, "etcd", Role::Node))).await;
    connect(&cluster.config).check_conditional_writes().await.unwrap();
    let tls = TlsOptions { ca: cluster.config.tls.ca.clone(), ..TlsOptions::default() };
    assert!(connect(&WitnessConfig { tls, ..cluster.config.clone() }).probe().await.is_err());
}

#[tokio::test]
#[ignore = "needs minio"]
async fn minio_conforms() {
    let server = MinioServer::start(None).await;
    assert!(!connect(&server.config).get_store().refuses_cas_on_absent_key().await, "this version ignores If-Match");
    conformance::run_suite_on_backend(server.config.clone()).await;
}

#[tokio::test]
#[ignore = "needs minio"]
async fn minio_over_tls_reports_wrong_settings() {
    let directory = TempDir::new().unwrap();
    let authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    let server = MinioServer::start(Some(issue_certificate(&authority, "minio", Role::Node))).await;
    connect(&server.config).check_conditional_writes().await.unwrap();
    let absent_bucket = connect(&WitnessConfig { bucket: Some("absent".into()), ..server.config.clone() });
    let error = absent_bucket.check_conditional_writes().await.unwrap_err();
    assert!(error.to_string().contains("NoSuchBucket"), "{error}");
    std::fs::write(server.config.password_file.as_ref().unwrap(), "wrong-secret").unwrap();
    assert_refused(&connect(&server.config), "SignatureDoesNotMatch").await;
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
        ("backend = 's3'", "bucket (--witness-bucket) is required"),
        ("backend = 's3'\nbucket = 'b'\nendpoints = ['localhost:1']", "not an http:// or https:// URL"),
    ];
    for (text, expected_reason) in cases {
        let config: WitnessConfig = toml::from_str(text).unwrap();
        let error = config.connect(&Network::default()).err().unwrap().to_string();
        assert!(error.contains(expected_reason), "{text:?}: {error}");
    }
}
