//! The S3 backend on MinIO, and behind proxies.

use std::{
    collections::HashSet,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::SystemTime,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_util::task::AbortOnDropHandle;
use twinlog_witness::{Key, Operation, Outcome};

use super::*;
use crate::servers::{MinioServer, add_credentials};

/// What a [`Proxy`] does with the first request of a connection.
enum ProxyAction {
    /// The status line and the headers of a response without a body.
    Respond(String),
    /// Responds as S3 does for an absent key.
    RespondNoSuchKey,
    /// Passes the whole connection to this address.
    Forward(String),
}

struct Proxy {
    config: WitnessConfig,
    _task: AbortOnDropHandle<()>,
}

impl Proxy {
    /// `select_action` gets the request line and the headers.
    async fn start(config: &WitnessConfig, select_action: impl Fn(&str) -> ProxyAction + Send + 'static) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoints = vec![format!("http://{}", listener.local_addr().unwrap())];
        let task = tokio::spawn(async move {
            loop {
                let (mut socket, _) = listener.accept().await.unwrap();
                let mut head = String::new();
                while !head.ends_with("\r\n\r\n") {
                    head.push(socket.read_u8().await.unwrap().into());
                }
                match select_action(&head) {
                    ProxyAction::Respond(status) => {
                        let response = format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
                        socket.write_all(response.as_bytes()).await.unwrap();
                    }
                    ProxyAction::RespondNoSuchKey => {
                        let response =
                            "HTTP/1.1 404 Not Found\r\nConnection: close\r\n\r\n<Error><Code>NoSuchKey</Code></Error>";
                        socket.write_all(response.as_bytes()).await.unwrap();
                    }
                    ProxyAction::Forward(address) => {
                        let mut origin = TcpStream::connect(address).await.unwrap();
                        origin.write_all(head.as_bytes()).await.unwrap();
                        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut socket, &mut origin).await });
                    }
                }
            }
        });
        Self { config: WitnessConfig { endpoints, ..config.clone() }, _task: AbortOnDropHandle::new(task) }
    }
}

fn create_config(directory: &TempDir) -> WitnessConfig {
    let config = WitnessConfig { backend: Backend::S3, bucket: Some("witness".into()), ..WitnessConfig::default() };
    add_credentials(config, directory, "user", "secret")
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
async fn cache_that_ignores_cache_control_answers_no_probe() {
    let directory = TempDir::new().unwrap();
    let is_origin_up = Arc::new(AtomicBool::new(true));
    let (proxy_is_origin_up, cached_requests) = (is_origin_up.clone(), Mutex::new(HashSet::new()));
    let proxy = Proxy::start(&create_config(&directory), move |head| {
        assert!(head.contains("cache-control: no-cache"), "{head}");
        let request_line = head.lines().next().unwrap().to_owned();
        let mut cached_requests = cached_requests.lock().unwrap();
        if proxy_is_origin_up.load(Ordering::Relaxed) {
            cached_requests.insert(request_line.clone());
        }
        if cached_requests.contains(&request_line) {
            ProxyAction::RespondNoSuchKey
        } else {
            ProxyAction::Respond("502 Bad Gateway".into())
        }
    })
    .await;
    let witness = connect(&proxy.config);
    witness.probe().await.unwrap();
    is_origin_up.store(false, Ordering::Relaxed);
    assert!(witness.probe().await.unwrap_err().to_string().contains("502"));
}

#[tokio::test]
async fn status_404_of_a_proxy_is_neither_an_absent_key_nor_contact() {
    let directory = TempDir::new().unwrap();
    let proxy = Proxy::start(&create_config(&directory), |_| ProxyAction::Respond("404 Not Found".into())).await;
    let witness = connect(&proxy.config);
    for operation in [Operation::Read, Operation::Delete] {
        let outcomes = witness.get_store().execute(vec![(Key::Named("key".into()), operation)]).await.unwrap();
        assert!(
            matches!(&outcomes[..], [Outcome::Unknown(error)] if error.to_string().contains("404")),
            "{outcomes:?}"
        );
    }
    assert!(witness.probe().await.unwrap_err().to_string().contains("404"));
}

/// The proxy makes the client adopt a time that MinIO refuses. The client then has to correct it.
#[tokio::test]
#[ignore = "needs minio"]
async fn clock_that_is_20_minutes_off_fails_no_request() {
    let server = MinioServer::start(None).await;
    let difference = Duration::from_secs(20 * 60);
    for wrong_time in [SystemTime::now() + difference, SystemTime::now() - difference] {
        let address = server.config.endpoints[0].trim_start_matches("http://").to_owned();
        let has_responded = AtomicBool::new(false);
        let proxy = Proxy::start(&server.config, move |_| {
            if has_responded.swap(true, Ordering::Relaxed) {
                return ProxyAction::Forward(address.clone());
            }
            ProxyAction::Respond(format!("403 Forbidden\r\nDate: {}", httpdate::fmt_http_date(wrong_time)))
        })
        .await;
        let witness = connect(&proxy.config);
        witness.probe().await.unwrap();
        witness.check_conditional_writes().await.unwrap();
    }
}

/// A test cannot safely change its own environment, so it runs again in a process that has the variable.
#[tokio::test]
async fn region_comes_from_the_environment_with_a_username_too() {
    let expected_region = "eu-test-7";
    if std::env::var("AWS_REGION").as_deref() != Ok(expected_region) {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "s3::region_comes_from_the_environment_with_a_username_too"]);
        let output = command.env("AWS_REGION", expected_region).output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(text.contains("ok. 1 passed"), "{text}");
        return;
    }
    let directory = TempDir::new().unwrap();
    let proxy = Proxy::start(&create_config(&directory), move |head| {
        let has_region = head.contains(&format!("/{expected_region}/s3/aws4_request"));
        if has_region { ProxyAction::RespondNoSuchKey } else { ProxyAction::Respond("400 Bad Request".into()) }
    })
    .await;
    connect(&proxy.config).probe().await.unwrap();
}
