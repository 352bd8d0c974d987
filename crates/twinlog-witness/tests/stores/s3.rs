//! The S3 backend on MinIO, and behind proxies.

use std::{
    collections::HashSet,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::SystemTime,
};

use md5::{Digest, Md5};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_util::task::AbortOnDropHandle;
use twinlog_witness::{Key, Operation, Outcome, ValueVersion};

use super::*;
use crate::servers::{MinioServer, add_credentials};

/// What a [`Proxy`] does with the first request of a connection.
enum ProxyAction {
    /// The status line and the headers of a response without a body.
    Respond(String),
    /// The same, and a body.
    RespondWithBody(String, Vec<u8>),
    /// Responds as S3 does for an absent key.
    RespondNoSuchKey,
    /// Passes the whole connection to this address.
    Forward(String),
}

async fn read_request_head(mut socket: TcpStream) -> std::io::Result<(TcpStream, String)> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(socket.read_u8().await?.into());
    }
    Ok((socket, head))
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
            // The client's pool can open a connection, and leave it idle or close it without a request.
            let mut connections = futures::stream::FuturesUnordered::new();
            loop {
                let (mut socket, head) = tokio::select! {
                    connection = listener.accept() => {
                        connections.push(read_request_head(connection.unwrap().0));
                        continue;
                    }
                    Some(result) = futures::StreamExt::next(&mut connections) => match result {
                        Ok(request) => request,
                        Err(_) => continue,
                    },
                };
                match select_action(&head) {
                    ProxyAction::RespondWithBody(status, body) => {
                        let head =
                            format!("HTTP/1.1 {status}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n", body.len());
                        socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
                        // Closing a socket with an unread request body would reset the connection.
                        tokio::spawn(async move { socket.read_to_end(&mut Vec::new()).await });
                    }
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

pub fn create_config(directory: &TempDir) -> WitnessConfig {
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

/// Longer than the interval at which the client reads its files.
const RELOAD_DELAY: Duration = Duration::from_millis(1100);
const PAGE: &str = "<html>maintenance</html>";
const LAST_MODIFIED: &str = "Last-Modified: Fri, 01 Jan 2027 00:00:00 GMT";

fn create_response(status: &str, body: &str) -> ProxyAction {
    ProxyAction::RespondWithBody(status.into(), body.into())
}

/// Returns status 200 with `body`, and with the digest of `stored_value` as its ETag.
fn create_object_response(stored_value: &str, body: &str) -> ProxyAction {
    create_response(&format!("200 OK\r\n{LAST_MODIFIED}\r\nETag: \"{}\"", hex::encode(Md5::digest(stored_value))), body)
}

fn create_error_response(status: &str, code: &str) -> ProxyAction {
    create_response(status, &format!("<Error><Code>{code}</Code></Error>"))
}

async fn execute_operation(witness: &Witness, operation: Operation) -> Outcome {
    witness.get_store().execute(vec![(Key::Named("key".into()), operation)]).await.unwrap().remove(0)
}

fn list_writes() -> [Operation; 2] {
    [None, Some(ValueVersion("\"1\"".into()))].map(|version| Operation::new_conditional_write(version, "value".into()))
}

#[tokio::test]
async fn response_of_a_proxy_is_an_unknown_outcome_of_every_operation() {
    let directory = TempDir::new().unwrap();
    let statuses = ["200", "201", "202", "301", "302", "303", "307", "308", "400", "404", "409", "412", "502"];
    let other_key_error = "<Error><Code>NoSuchKey</Code><Key>page.html</Key></Error>";
    let responses = statuses.into_iter().flat_map(|status| [(status, PAGE), (status, "")]);
    for (status, body) in responses.chain([("304", ""), ("404", other_key_error)]) {
        let is_origin_up = Arc::new(AtomicBool::new(true));
        let proxy_is_origin_up = is_origin_up.clone();
        let proxy = Proxy::start(&create_config(&directory), move |head| {
            // The target of a redirect may be another bucket.
            if proxy_is_origin_up.load(Ordering::Relaxed) || head.contains(" /page.html ") {
                return create_error_response("404 Not Found", "NoSuchKey");
            }
            create_response(&format!("{status} Status\r\n{LAST_MODIFIED}\r\nETag: \"1\"\r\nLocation: /page.html"), body)
        })
        .await;
        let witness = connect(&proxy.config);
        assert!(witness.get_store().refuses_cas_on_absent_key().await);
        is_origin_up.store(false, Ordering::Relaxed);
        for operation in list_writes().into_iter().chain([Operation::Read, Operation::Delete]) {
            let outcome = execute_operation(&witness, operation.clone()).await;
            assert!(matches!(outcome, Outcome::Unknown(_)), "{status} {body:?} to {operation:?}: {outcome:?}");
        }
        assert!(witness.probe().await.is_err(), "{status} {body:?} answers a probe");
        assert!(!connect(&proxy.config).get_store().refuses_cas_on_absent_key().await, "{status} {body:?}");
    }
}

#[tokio::test]
async fn response_with_a_mark_of_the_store_decides_a_write() {
    let directory = TempDir::new().unwrap();
    let digest_version = ValueVersion("\"2063c1608d6e0baf80249c42e2be5804\"".into());
    let cases: [(fn() -> ProxyAction, Outcome); 4] = [
        (|| create_object_response("value", ""), Outcome::Written(digest_version)),
        (
            || create_response("200 OK\r\nETag: 2\r\nx-amz-request-id: 3", ""),
            Outcome::Written(ValueVersion("2".into())),
        ),
        (|| create_error_response("412 Precondition Failed", "PreconditionFailed"), Outcome::Conflict),
        (|| create_error_response("409 Conflict", "ConditionalRequestConflict"), Outcome::Conflict),
    ];
    for (create_action, expected_outcome) in cases {
        let proxy = Proxy::start(&create_config(&directory), move |head| {
            if head.contains("/checks/") {
                create_error_response("404 Not Found", "NoSuchKey")
            } else {
                create_action()
            }
        })
        .await;
        for write in list_writes() {
            assert_eq!(execute_operation(&connect(&proxy.config), write).await, expected_outcome);
        }
    }
}

#[tokio::test]
async fn invalid_value_is_returned_only_if_the_store_holds_it() {
    let directory = TempDir::new().unwrap();
    for (body, is_origin_up, is_expected) in [("stored", true, true), ("stoRed", true, false), ("stored", false, false)]
    {
        let proxy = Proxy::start(&create_config(&directory), move |head| {
            let is_absent = is_origin_up && head.contains("/checks/");
            if is_absent { ProxyAction::RespondNoSuchKey } else { create_object_response("stored", body) }
        })
        .await;
        match execute_operation(&connect(&proxy.config), Operation::Read).await {
            Outcome::Found(stored) if is_expected => assert_eq!(stored.value, "stored"),
            Outcome::Unknown(_) if !is_expected => {}
            outcome => panic!("body {body:?}, is_origin_up {is_origin_up}: {outcome:?}"),
        }
    }
}

#[tokio::test]
async fn conflict_of_a_resent_write_does_not_pass_the_test_of_absent_keys() {
    let directory = TempDir::new().unwrap();
    let proxy = Proxy::start(&create_config(&directory), |head| match head.split(' ').next() {
        Some("PUT") => create_error_response("412 Precondition Failed", "PreconditionFailed"),
        Some("GET") => create_object_response("check", "check"),
        _ => create_response("204 No Content", ""),
    })
    .await;
    assert!(!connect(&proxy.config).get_store().refuses_cas_on_absent_key().await);
}

#[tokio::test]
#[ignore = "needs minio"]
async fn revocation_list_in_the_ca_file_applies_to_the_store() {
    let directory = TempDir::new().unwrap();
    let authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    let server = MinioServer::start(Some(issue_certificate(&authority, "minio", Role::Node))).await;
    assert_eq!(connect(&server.config).probe().await, Ok(()));
    authority.revoke_certificate(&authority.get_paths("minio").0).unwrap();
    let error = connect(&server.config).probe().await.unwrap_err();
    assert!(error.to_string().contains("Revoked"), "{error}");
}

#[tokio::test]
#[ignore = "needs minio"]
async fn running_client_reloads_its_ca_file() {
    let directory = TempDir::new().unwrap();
    let authorities = ["a", "b"].map(|name| CertificateAuthority::create(&directory.path().join(name), 1).unwrap());
    let [tls, other_tls] = authorities.map(|authority| issue_certificate(&authority, "minio", Role::Node));
    let server = MinioServer::start(Some(tls)).await;
    let witness = connect(&server.config);
    let other_ca = std::fs::read(other_tls.ca.unwrap()).unwrap();
    let path = server.config.tls.ca.as_ref().unwrap();
    let contents = std::fs::read(path).unwrap();
    std::fs::write(path, "").unwrap();
    sleep(RELOAD_DELAY).await;
    assert_eq!(witness.probe().await, Ok(()), "the empty file replaced valid contents");
    std::fs::write(path, other_ca).unwrap();
    let is_rejected =
        async || witness.probe().await.is_err_and(|error| error.to_string().contains("invalid peer certificate"));
    wait_until("the certificate is rejected", is_rejected).await;
    std::fs::write(path, contents).unwrap();
    wait_until("a probe succeeds", async || witness.probe().await.is_ok()).await;
}

#[tokio::test]
#[ignore = "needs minio"]
async fn changed_password_file_replaces_only_a_refused_secret() {
    let server = MinioServer::start(None).await;
    let address = server.config.endpoints[0].trim_start_matches("http://").to_owned();
    let has_responded = Arc::new(AtomicBool::new(false));
    let proxy_has_responded = has_responded.clone();
    let proxy = Proxy::start(&server.config, move |_| {
        if proxy_has_responded.swap(true, Ordering::Relaxed) {
            return ProxyAction::Forward(address.clone());
        }
        create_error_response("403 Forbidden", "SignatureDoesNotMatch")
    })
    .await;
    let (accepted_witness, once_refused_witness) = (connect(&server.config), connect(&proxy.config));
    let path = server.config.password_file.as_ref().unwrap();
    let contents = std::fs::read(path).unwrap();
    let empty_file_witness = connect(&proxy.config);
    std::fs::write(path, "").unwrap();
    sleep(RELOAD_DELAY).await;
    assert!(matches!(empty_file_witness.probe().await, Err(StoreError::Refused(_))));
    assert_eq!(empty_file_witness.probe().await, Ok(()), "the empty file replaced valid contents");

    has_responded.store(false, Ordering::Relaxed);
    std::fs::write(path, "secret-of-another-key").unwrap();
    sleep(RELOAD_DELAY).await;
    assert_eq!(accepted_witness.probe().await, Ok(()));
    wait_until("the first secret is used again", async || once_refused_witness.probe().await.is_ok()).await;

    let refused_witness = connect(&server.config);
    assert_refused(&refused_witness, "SignatureDoesNotMatch").await;
    std::fs::write(path, contents).unwrap();
    wait_until("the new secret is used", async || refused_witness.probe().await.is_ok()).await;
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

/// A test cannot safely change its own environment, so it runs again in a process that has only `variables`.
async fn run_in_environment(test_name: &str, variables: &[(&str, &str)]) {
    let mut command = tokio::process::Command::new(std::env::current_exe().unwrap());
    let output =
        command.args(["--exact", test_name]).env_clear().envs(variables.iter().copied()).output().await.unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("ok. 1 passed"), "{text}");
}

/// Returns a client in the process that [`run_with_temporary_credentials`] has started.
fn connect_by_environment() -> Option<Witness> {
    let endpoints = vec![std::env::var("TWINLOG_TEST_S3_ENDPOINT").ok()?];
    Some(connect(&WitnessConfig {
        backend: Backend::S3,
        bucket: Some("witness".into()),
        endpoints,
        ..WitnessConfig::default()
    }))
}

/// Runs a test with further `variables`, and with a mock that is both the store and the source of the credentials.
async fn run_with_temporary_credentials(
    test_name: &str,
    variables: &[(&str, &str)],
    select_action: impl Fn(&str) -> ProxyAction + Send + 'static,
) {
    let proxy = Proxy::start(&WitnessConfig::default(), select_action).await;
    let url = &proxy.config.endpoints[0];
    let mock_variables = [
        ("TWINLOG_TEST_S3_ENDPOINT", url.as_str()),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &format!("{url}/credentials")),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "/dev/null"),
    ];
    run_in_environment(test_name, &[&mock_variables, variables].concat()).await;
}

fn create_credentials_response(token: &str, lifetime: Duration) -> ProxyAction {
    let expiry = humantime_serde::re::humantime::format_rfc3339_seconds(SystemTime::now() + lifetime);
    let body = format!(r#"{{"AccessKeyId":"a","SecretAccessKey":"b","Token":"{token}","Expiration":"{expiry}"}}"#);
    create_response("200 OK", &body)
}

#[tokio::test]
async fn temporary_credentials_are_renewed_once_the_store_reports_their_expiry() {
    if let Some(witness) = connect_by_environment() {
        assert!(witness.probe().await.unwrap_err().to_string().contains("ExpiredToken"));
        return assert_eq!(witness.probe().await, Ok(()));
    }
    let is_renewal = AtomicBool::new(false);
    let select_action = move |head: &str| {
        if head.starts_with("GET /credentials") {
            let token = if is_renewal.swap(true, Ordering::Relaxed) { "current" } else { "expired" };
            create_credentials_response(token, Duration::from_secs(86_400))
        } else if head.contains("x-amz-security-token: current") {
            ProxyAction::RespondNoSuchKey
        } else {
            create_error_response("400 Bad Request", "ExpiredToken")
        }
    };
    let test_name = "s3::temporary_credentials_are_renewed_once_the_store_reports_their_expiry";
    run_with_temporary_credentials(test_name, &[], select_action).await;
}

#[tokio::test]
async fn error_that_quotes_the_request_reveals_no_session_token() {
    const TOKEN: &str = "session-token";
    if let Some(witness) = connect_by_environment() {
        for expected in ["SignatureDoesNotMatch", "502 Bad Gateway"] {
            let error = witness.probe().await.unwrap_err().to_string();
            assert!(
                error.contains(expected) && !error.contains(TOKEN) && !error.contains(&hex::encode(TOKEN)),
                "{error}"
            );
        }
        return;
    }
    let has_answered = AtomicBool::new(false);
    let select_action = move |head: &str| {
        if head.starts_with("GET /credentials") {
            create_credentials_response(TOKEN, Duration::from_secs(86_400))
        } else if has_answered.swap(true, Ordering::Relaxed) {
            create_response("502 Bad Gateway", &format!("<html>{head}</html>"))
        } else {
            let bytes = hex::encode(head);
            let details = format!("<Message>{head}</Message><CanonicalRequestBytes>{bytes}</CanonicalRequestBytes>");
            create_response("403 Forbidden", &format!("<Error><Code>SignatureDoesNotMatch</Code>{details}</Error>"))
        }
    };
    run_with_temporary_credentials("s3::error_that_quotes_the_request_reveals_no_session_token", &[], select_action)
        .await;
}

#[tokio::test]
async fn valid_credentials_outlast_a_failed_refresh() {
    if let Some(witness) = connect_by_environment() {
        for _ in 0..3 {
            assert_eq!(witness.probe().await, Ok(()));
            sleep(RELOAD_DELAY).await;
        }
        return;
    }
    let refresh_count = Arc::new(AtomicUsize::new(0));
    let proxy_refresh_count = refresh_count.clone();
    let select_action = move |head: &str| {
        if !head.starts_with("GET /credentials") {
            ProxyAction::RespondNoSuchKey
        } else if proxy_refresh_count.fetch_add(1, Ordering::Relaxed) == 0 {
            create_credentials_response("first", Duration::from_secs(200))
        } else {
            ProxyAction::Respond("503 Service Unavailable".into())
        }
    };
    run_with_temporary_credentials("s3::valid_credentials_outlast_a_failed_refresh", &[], select_action).await;
    assert!(refresh_count.load(Ordering::Relaxed) > 1);
}

#[tokio::test]
async fn no_variable_overrides_the_configured_endpoint_or_bucket() {
    if let Some(witness) = connect_by_environment() {
        return assert_eq!(witness.probe().await, Ok(()));
    }
    let select_action = |head: &str| {
        if head.starts_with("GET /witness/twinlog/") {
            return ProxyAction::RespondNoSuchKey;
        }
        create_credentials_response("token", Duration::from_secs(86_400))
    };
    let (_socket, closed_address) = servers::reserve_closed_address();
    let other_url = format!("http://{closed_address}");
    for variable in [
        ("AWS_ENDPOINT_URL_S3", other_url.as_str()),
        ("AWS_ENDPOINT_URL", &other_url),
        ("AWS_BUCKET", "other"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"),
        ("AWS_S3_EXPRESS", "true"),
    ] {
        let test_name = "s3::no_variable_overrides_the_configured_endpoint_or_bucket";
        run_with_temporary_credentials(test_name, &[variable], select_action).await;
    }
}

#[tokio::test]
async fn key_of_a_versioned_bucket_is_absent_only_if_it_is_not_listed() {
    let directory = TempDir::new().unwrap();
    for (listed_key, is_absent) in [("twinlog/key", false), ("twinlog/key2", true)] {
        let proxy = Proxy::start(&create_config(&directory), move |head| {
            if head.starts_with("PUT") {
                create_response("200 OK\r\nETag: 2\r\nx-amz-request-id: 3\r\nx-amz-version-id: 4", "")
            } else if head.contains("list-type=2") {
                let fields =
                    format!("<Key>{listed_key}</Key><Size>5</Size><LastModified>2027-01-01T00:00:00Z</LastModified>");
                create_response(
                    "200 OK",
                    &format!("<ListBucketResult><Contents>{fields}</Contents></ListBucketResult>"),
                )
            } else {
                ProxyAction::RespondNoSuchKey
            }
        })
        .await;
        let witness = connect(&proxy.config);
        execute_operation(&witness, Operation::Create { value: "value".into() }).await;
        match execute_operation(&witness, Operation::Read).await {
            Outcome::Absent if is_absent => {}
            Outcome::Unknown(error) if !is_absent => assert!(error.to_string().contains("the bucket lists"), "{error}"),
            outcome => panic!("listed_key {listed_key}: {outcome:?}"),
        }
    }
}

#[tokio::test]
async fn region_comes_from_the_environment_with_a_username_too() {
    let expected_region = "eu-test-7";
    if std::env::var("AWS_REGION").as_deref() != Ok(expected_region) {
        run_in_environment(
            "s3::region_comes_from_the_environment_with_a_username_too",
            &[("AWS_REGION", expected_region)],
        )
        .await;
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

#[tokio::test]
async fn wrong_date_of_a_proxy_is_forgotten_once_the_store_refuses_it() {
    let (directory, has_responded) = (TempDir::new().unwrap(), AtomicBool::new(false));
    let proxy = Proxy::start(&create_config(&directory), move |head| {
        let status = "403 Forbidden\r\nDate: Sat, 01 Jan 2000 00:00:00 GMT".into();
        if !has_responded.swap(true, Ordering::Relaxed) {
            ProxyAction::Respond(status)
        } else if head.contains("x-amz-date: 2000") {
            ProxyAction::RespondWithBody(status, b"<Error><Code>RequestTimeTooSkewed</Code></Error>".into())
        } else {
            ProxyAction::RespondNoSuchKey
        }
    })
    .await;
    let witness = connect(&proxy.config);
    assert!(witness.probe().await.unwrap_err().to_string().contains("RequestTimeTooSkewed"));
    assert_eq!(witness.probe().await, Ok(()));
}

#[tokio::test]
#[ignore = "needs minio"]
async fn versioned_bucket_keeps_one_version_of_a_record_per_interval() {
    let server = MinioServer::start(None).await;
    let configuration = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    server.call_bucket("versioning", &["--request", "PUT", "--data", configuration]);
    let (store, start_time) = (connect(&server.config).get_store().clone(), std::time::Instant::now());
    for (key, write_count) in
        [(Key::Register(twinlog_consensus::GroupId(0)), 3), (Key::Named("records/1/2-3".into()), 60)]
    {
        let mut version = None;
        for index in 0..write_count {
            let write = Operation::new_conditional_write(version, bit_flips::create_value(index, 40));
            let outcome = store.execute(vec![(key.clone(), write)]).await.unwrap().remove(0);
            let Outcome::Written(new_version) = outcome else { panic!("write {index} of {key}: {outcome:?}") };
            version = Some(new_version);
        }
    }
    let max_count = 2 + start_time.elapsed().as_secs() as usize / 4;
    let count_versions = |name: &str| server.call_bucket("versions", &[]).matches(name).count();
    wait_until("old versions are deleted", async || count_versions("/records/") <= max_count).await;
    assert!(count_versions("/records/") >= 2);
    assert_eq!(count_versions("/registers/"), 3);
    let outcomes = store.execute(vec![(Key::Named("records/1/2-3".into()), Operation::Read)]).await.unwrap();
    assert!(matches!(&outcomes[..], [Outcome::Found(stored)] if stored.value[0] == 59), "{outcomes:?}");
}

/// Answers each request as S3 does for an absent key, and keeps its connections open.
#[derive(Default)]
struct KeepAliveServer {
    response_delay: Mutex<Duration>,
    connection_count: AtomicUsize,
    /// The connections with a lower index get no response.
    dead_connection_count: AtomicUsize,
}

impl KeepAliveServer {
    async fn start(directory: &TempDir) -> (Arc<Self>, Witness) {
        let (server, listener) = (Arc::new(Self::default()), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let endpoints = vec![format!("http://{}", listener.local_addr().unwrap())];
        let accepting_server = server.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(accepting_server.clone().serve_connection(socket));
            }
        });
        (server, connect(&WitnessConfig { endpoints, ..create_config(directory) }))
    }

    async fn serve_connection(self: Arc<Self>, mut socket: TcpStream) -> std::io::Result<()> {
        let index = self.connection_count.fetch_add(1, Ordering::Relaxed);
        let body = "<Error><Code>NoSuchKey</Code></Error>";
        let response = format!("HTTP/1.1 404 Not Found\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        loop {
            socket = read_request_head(socket).await?.0;
            let delay = *self.response_delay.lock().unwrap();
            sleep(delay).await;
            if index >= self.dead_connection_count.load(Ordering::Relaxed) {
                socket.write_all(response.as_bytes()).await?;
            }
        }
    }

    async fn answer_probes(&self, witness: &Witness, probe_count: usize, delay_ms: u64) {
        *self.response_delay.lock().unwrap() = Duration::from_millis(delay_ms);
        futures::future::try_join_all((0..probe_count).map(|_| witness.probe())).await.unwrap();
    }
}

#[tokio::test]
async fn dead_connections_are_discarded_soon_after_a_slow_response() {
    let directory = TempDir::new().unwrap();
    let (server, witness) = KeepAliveServer::start(&directory).await;
    for (probe_count, delay_ms) in [(1, 0), (1, 1200), (60, 200)] {
        server.answer_probes(&witness, probe_count, delay_ms).await;
    }
    server.dead_connection_count.store(server.connection_count.load(Ordering::Relaxed), Ordering::Relaxed);
    let mut probes = tokio::task::JoinSet::new();
    while !probes.try_join_next().is_some_and(|result| matches!(result, Ok(Ok(())))) {
        assert!(probes.len() < 25, "25 probes at intervals of 200 ms are unanswered");
        let witness = witness.clone();
        probes.spawn(async move { witness.probe().await });
        sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn slow_store_keeps_its_connections() {
    let directory = TempDir::new().unwrap();
    let (server, witness) = KeepAliveServer::start(&directory).await;
    for _ in 0..4 {
        server.answer_probes(&witness, 10, 1200).await;
    }
    let connection_count = server.connection_count.load(Ordering::Relaxed);
    assert!(connection_count < 30, "4 rounds of 10 requests have opened {connection_count} connections");
}
