//! The etcd backend on real etcd processes.

use std::{path::Path, process::Command};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use twinlog_witness::{Key, Operation, Outcome};

use super::*;
use crate::servers::{EtcdCluster, add_credentials, find_free_addresses, get_scheme, wait_until_serving};

fn run_openssl(directory: &Path, arguments: &str) {
    let output = Command::new("openssl").args(arguments.split(' ')).current_dir(directory).output().unwrap();
    assert!(output.status.success(), "openssl {arguments}: {}", String::from_utf8_lossy(&output.stderr));
}

/// Returns the value of the first endpoint's metric whose line starts with `prefix`.
async fn read_metric(config: &WitnessConfig, prefix: &str) -> u64 {
    let (mut socket, mut page) = (tokio::net::TcpStream::connect(&config.endpoints[0]).await.unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut page).await.unwrap();
    page.lines().find(|line| line.starts_with(prefix)).unwrap().rsplit_once(' ').unwrap().1.parse().unwrap()
}

async fn is_large_write_refused(witness: &Witness) -> bool {
    let write = (Key::Named(rand::random::<u64>().to_string()), Operation::Create { value: vec![0; 100_000].into() });
    matches!(witness.get_store().execute(vec![write]).await.unwrap()[..], [Outcome::Unknown(_)])
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_conforms() {
    let directory = tempfile::TempDir::new().unwrap();
    let authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    // TLS selects another encoding of the writes.
    for tls in [None, Some(issue_certificate(&authority, "etcd", Role::Node))] {
        let cluster = EtcdCluster::start(3, tls).await;
        conformance::run_suite_on_backend(cluster.config.clone()).await;
    }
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

async fn assert_time_is_reported(config: &WitnessConfig) {
    let (witness, start_time) = (connect(config), std::time::SystemTime::now());
    witness.get_store().load_time().await;
    let store_time = witness.get_store().get_time().unwrap();
    let max_time = start_time + start_time.elapsed().unwrap() * 2 + Duration::from_secs(1);
    assert!((start_time..=max_time).contains(&store_time), "{store_time:?}, expected about {start_time:?}");
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_with_a_separate_http_port_reports_its_time() {
    let directory = TempDir::new().unwrap();
    let [tls, other_tls] = ["a", "b"].map(|name| {
        issue_certificate(&CertificateAuthority::create(&directory.path().join(name), 1).unwrap(), "etcd", Role::Node)
    });
    for (client_tls, peer_tls) in
        [(None, None), (Some(&tls), None), (Some(&tls), Some(&tls)), (Some(&tls), Some(&other_tls))]
    {
        let http_url = format!("{}://{}", get_scheme(client_tls), find_free_addresses(1)[0]);
        let mut arguments = vec!["--listen-client-http-urls", &http_url];
        if let Some(TlsOptions { ca: Some(ca), cert: Some(cert), key: Some(key) }) = peer_tls {
            let files = [("--peer-trusted-ca-file", ca), ("--peer-cert-file", cert), ("--peer-key-file", key)];
            arguments.extend(files.iter().flat_map(|(flag, path)| [flag, path.to_str().unwrap()]));
        }
        let mut cluster = EtcdCluster::spawn(1, client_tls.cloned(), &arguments);
        wait_until_serving(&cluster.config).await;
        // Only a peer port with its own CA needs the setting.
        cluster.config.etcd_http_urls.extend((peer_tls == Some(&other_tls)).then_some(http_url));
        assert_time_is_reported(&cluster.config).await;
    }
}

async fn wait_until_rejected(witness: &Witness, expected_text: &str) {
    let is_rejected = async || witness.probe().await.is_err_and(|error| error.to_string().contains(expected_text));
    wait_until(expected_text, is_rejected).await;
    assert_refused(witness, expected_text).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn version_that_loses_writes_is_rejected() {
    let cluster = EtcdCluster::spawn_programs(&["etcd-unsafe"]);
    wait_until_rejected(&connect(&cluster.config), "etcd 3.4.16 can lose confirmed writes").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn unlisted_member_that_appears_later_is_rejected_until_it_stops() {
    let mut cluster = EtcdCluster::spawn_programs(&["etcd", "etcd", "etcd-unsafe"]);
    cluster.send_signal(2, "STOP");
    let unlisted_address = cluster.config.endpoints.pop().unwrap();
    let witness = connect(&cluster.config);
    wait_until("a probe succeeds", async || witness.probe().await.is_ok()).await;
    cluster.send_signal(2, "CONT");
    let expected_text = format!("{unlisted_address}: etcd 3.4.16");
    wait_until_rejected(&witness, &expected_text).await;
    cluster.kill_member();
    wait_until("a probe succeeds again", async || witness.probe().await.is_ok()).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn endpoints_of_different_clusters_are_rejected() {
    let clusters = join_all([(); 2].map(|()| EtcdCluster::start(1, None))).await;
    let endpoints = clusters.iter().flat_map(|cluster| cluster.config.endpoints.clone()).collect();
    let witness = connect(&WitnessConfig { endpoints, ..clusters[0].config.clone() });
    wait_until_rejected(&witness, "belong to different etcd clusters").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn denied_compaction_is_a_capacity_problem_until_the_user_may_compact() {
    let cluster = EtcdCluster::start(1, None).await;
    let store = connect(&cluster.enable_authentication("twinlog", "secret")).get_store().clone();
    store.compact_history(Duration::ZERO).await.unwrap_err();
    assert!(store.find_capacity_problem().unwrap().contains("the role root"));
    cluster.run_etcdctl(&["--user=root:root", "user", "grant-role", "twinlog", "root"], "");
    store.compact_history(Duration::ZERO).await.unwrap();
    assert_eq!(store.find_capacity_problem(), None);
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_reports_its_time_with_and_without_tls() {
    let directory = TempDir::new().unwrap();
    let authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    for tls in [None, Some(issue_certificate(&authority, "etcd", Role::Node))] {
        let cluster = EtcdCluster::start(1, tls).await;
        assert_time_is_reported(&cluster.config).await;
    }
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
#[ignore = "needs etcd"]
async fn grpc_proxy_conforms_and_answers_no_probe_from_its_cache() {
    let mut cluster = EtcdCluster::start(1, None).await;
    let (_proxy, config) = cluster.start_proxy().await;
    conformance::run_suite_on_backend(config.clone()).await;
    let witness = connect(&config);
    witness.probe().await.unwrap();
    cluster.kill_member();
    assert!(witness.probe().await.is_err());
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn member_that_loses_its_majority_answers_no_further_probe() {
    let mut cluster = EtcdCluster::start(3, None).await;
    let config = WitnessConfig { endpoints: cluster.config.endpoints[..1].to_vec(), ..cluster.config.clone() };
    let witness = connect(&config);
    wait_until("a probe succeeds", async || witness.probe().await.is_ok()).await;
    cluster.kill_member();
    cluster.kill_member();
    assert!(witness.probe().await.is_err());
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn running_client_survives_every_change_to_authentication() {
    let directory = TempDir::new().unwrap();
    run_openssl(directory.path(), "genrsa -out jwt.key 2048");
    run_openssl(directory.path(), "rsa -in jwt.key -pubout -out jwt.pub");
    let jwt = format!("jwt,pub-key={0}/jwt.pub,priv-key={0}/jwt.key,sign-method=RS256", directory.path().display());
    for token_type in ["simple", &jwt] {
        let cluster = EtcdCluster::spawn(1, None, &["--auth-token", token_type]);
        wait_until_serving(&cluster.config).await;
        let config = cluster.enable_authentication("twinlog", "secret");
        let witness = connect(&config);
        let changes = [
            "user add other:other",
            "role add other",
            "role grant-permission witness read other",
            "auth disable",
            "auth enable",
            "user delete other",
            "user passwd twinlog --interactive=false",
        ];
        for change in changes {
            witness.probe().await.unwrap();
            let arguments: Vec<_> = change.split(' ').chain(["--user=root:root"]).collect();
            let is_password_change = change.contains("passwd");
            cluster.run_etcdctl(&arguments, if is_password_change { "rotated\n" } else { "" });
            if is_password_change {
                std::fs::write(config.password_file.as_ref().unwrap(), "rotated").unwrap();
            }
            for client in [&witness, &connect(&config)] {
                assert_eq!(client.probe().await, Ok(()), "{token_type}: {change}");
                assert_eq!(client.check_conditional_writes().await, Ok(()), "{token_type}: {change}");
            }
        }
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn running_client_replaces_a_token_whose_index_the_store_has_lost() {
    let cluster = EtcdCluster::start(1, None).await;
    // Raises the Raft index above what the empty store reaches.
    for _ in 0..3 {
        connect(&cluster.config).check_conditional_writes().await.unwrap();
    }
    let directory = TempDir::new().unwrap();
    let config = cluster.enable_authentication("twinlog", "secret");
    let witness = connect(&add_credentials(config, &directory, "twinlog", "secret"));
    assert_eq!(witness.get_metadata_summary().await, Ok(None));
    let cluster = cluster.replace_with_empty_store().await;
    cluster.enable_authentication("twinlog", "secret");
    wait_until("a read succeeds", async || witness.get_metadata_summary().await == Ok(None)).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn running_client_with_a_certificate_logs_in_after_auth_enable() {
    let directory = TempDir::new().unwrap();
    let authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    let cluster = EtcdCluster::start(1, Some(issue_certificate(&authority, "etcd", Role::Node))).await;
    let witness = connect(&add_credentials(cluster.config.clone(), &directory, "twinlog", "secret"));
    assert_eq!(witness.get_metadata_summary().await, Ok(None));
    cluster.enable_authentication("twinlog", "secret");
    assert_eq!(witness.get_metadata_summary().await, Ok(None));
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn unusable_certificates_are_named() {
    let directory = TempDir::new().unwrap();
    let get_path = |name: &str| Some(directory.path().join(name));
    let request = "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out ca.pem -subj /CN=ca -addext subjectAltName=IP:127.0.0.1";
    run_openssl(directory.path(), request);
    run_openssl(directory.path(), "req -new -key key.pem -out v1.csr -subj /CN=127.0.0.1");
    // From version 3.2 on, OpenSSL creates such a certificate only with an option of `req`.
    let help = Command::new("openssl").args(["req", "-help"]).output().unwrap();
    let has_option = String::from_utf8_lossy(&[help.stdout, help.stderr].concat()).contains("-x509v1");
    let command = if has_option { "req -x509v1 -config /dev/null" } else { "x509 -req" };
    run_openssl(directory.path(), &format!("{command} -in v1.csr -CA ca.pem -CAkey key.pem -set_serial 2 -out v1.pem"));
    let tls = TlsOptions { ca: get_path("ca.pem"), cert: get_path("ca.pem"), key: get_path("key.pem") };
    let version_1_tls = TlsOptions { cert: get_path("v1.pem"), ..tls.clone() };
    let error = Network::new(&version_1_tls).unwrap_err().to_string();
    assert!(error.contains("v1.pem: its certificate has X.509 version 1"), "{error}");
    for (server_tls, expected_text) in [(tls.clone(), "is a CA certificate"), (version_1_tls, "has X.509 version 1")] {
        let cluster = EtcdCluster::spawn(1, Some(server_tls), &[]);
        let witness = connect(&WitnessConfig { tls: tls.clone(), ..cluster.config.clone() });
        let has_expected_error = async || witness.probe().await.unwrap_err().to_string().contains(expected_text);
        wait_until(expected_text, has_expected_error).await;
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn store_above_its_quota_fails_the_write_check() {
    let cluster = EtcdCluster::spawn(1, None, &["--quota-backend-bytes", "1000000"]);
    wait_until_serving(&cluster.config).await;
    let witness = connect(&cluster.config);
    let max_age = Duration::from_secs(3600);
    witness.check_writes(0, max_age).await.unwrap();
    wait_until("the quota is exceeded", async || is_large_write_refused(&witness).await).await;
    let error = witness.check_writes(0, max_age).await.unwrap_err();
    assert!(error.to_string().contains("database space exceeded"), "{error}");
    assert!(witness.get_store().find_capacity_problem().unwrap().contains("above its quota"));
    assert_eq!(connect(&cluster.config).probe().await, Ok(()), "a fenced leader needs no write");
    for node_ids in [&[0, 1][..], &[0, 1, 2]] {
        let outcomes = witness.read_write_checks(node_ids).await.unwrap();
        assert!(matches!(outcomes[..], [Outcome::Found(_), Outcome::Absent, ..]), "{outcomes:?}");
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn periodic_writes_fill_the_quota_only_if_the_history_is_kept() {
    for keep_etcd_history in [false, true] {
        let cluster = EtcdCluster::spawn(1, None, &["--quota-backend-bytes", "1000000"]);
        wait_until_serving(&cluster.config).await;
        let config = WitnessConfig { keep_etcd_history, ..cluster.config.clone() };
        let stores = [(); 3].map(|()| connect(&config).get_store().clone());
        let (mut version, mut write_count) = (None, 0_u8);
        while write_count < 200 {
            let write = Operation::new_conditional_write(version, vec![write_count; 15_000].into());
            let outcomes = stores[0].execute(vec![(Key::Named("record".into()), write)]).await.unwrap();
            let [Outcome::Written(new_version)] = &outcomes[..] else {
                assert!(format!("{outcomes:?}").contains("database space exceeded"), "{outcomes:?}");
                break;
            };
            version = Some(new_version.clone());
            write_count += 1;
            // etcd updates its size only when it commits, every 100 ms.
            tokio::time::sleep(Duration::from_millis(10)).await;
            for store in &stores {
                store.compact_history(Duration::ZERO).await.unwrap();
            }
        }
        assert_eq!(write_count < 200, keep_etcd_history, "write_count {write_count}");
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn refused_password_is_repeated_rarely_and_a_new_one_at_once() {
    let cluster = EtcdCluster::start(1, None).await;
    let config = cluster.enable_authentication("twinlog", "secret");
    let count_logins = async || read_metric(&config, r#"grpc_server_started_total{grpc_method="Authenticate""#).await;
    std::fs::write(config.password_file.as_ref().unwrap(), "wrong").unwrap();
    let (witness, first_count, start_time) = (connect(&config), count_logins().await, std::time::Instant::now());
    for _ in 0..10 {
        assert_refused(&witness, "authentication failed").await;
    }
    let login_count = count_logins().await - first_count;
    // Both connections can log in before the first refusal.
    assert!((1..=2 + 2 * start_time.elapsed().as_secs()).contains(&login_count), "{login_count} logins");
    std::fs::write(config.password_file.as_ref().unwrap(), "secret").unwrap();
    wait_until("a read succeeds", async || witness.get_metadata_summary().await == Ok(None)).await;
}

#[test]
fn kept_history_spaces_the_calls_of_solo_leaders() {
    for (keep_etcd_history, probe_budget, expected_ms) in [(false, None, 2), (true, None, 75), (true, Some(1000), 10)] {
        let config =
            WitnessConfig { backend: Backend::Etcd, keep_etcd_history, probe_budget, ..WitnessConfig::default() };
        assert_eq!(config.get_record_schedule().get_call_spacing(10).as_millis(), expected_ms);
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_without_fsync_fails_the_durability_check() {
    let cluster = EtcdCluster::spawn(1, None, &["--unsafe-no-fsync"]);
    wait_until_serving(&cluster.config).await;
    let error = connect(&cluster.config).check_before_finalization().await.unwrap_err().to_string();
    assert!(error.contains("restart it without --unsafe-no-fsync"), "{error}");
    let cluster = EtcdCluster::start(3, None).await;
    connect(&cluster.config).check_before_finalization().await.unwrap();
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_without_fsync_is_refused_from_its_check_until_it_is_corrected() {
    let cluster = EtcdCluster::spawn(1, None, &["--unsafe-no-fsync"]);
    wait_until_serving(&cluster.config).await;
    let witness = connect(&cluster.config);
    assert_eq!(witness.get_metadata_summary().await, Ok(None));
    for _ in 0..2 {
        witness.check_durability().await.unwrap_err();
        let error = witness.get_metadata_summary().await.unwrap_err().to_string();
        assert!(error.contains("restart it without --unsafe-no-fsync"), "{error}");
    }
    let _cluster = cluster.replace_with_empty_store().await;
    wait_until("the check passes", async || witness.check_durability().await.is_ok()).await;
    assert_eq!(witness.get_metadata_summary().await, Ok(None));
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn reads_pass_through_the_log_of_an_etcd_with_two_members() {
    const READ_COUNT: u64 = 20;
    for (member_count, is_log_expected) in [(2, true), (3, false)] {
        let cluster = EtcdCluster::start(member_count, None).await;
        let witness = connect(&cluster.config);
        let count_entries = async || read_metric(&cluster.config, "etcd_server_proposals_committed_total").await;
        let first_count = count_entries().await;
        for _ in 0..READ_COUNT {
            assert_eq!(witness.get_metadata_summary().await, Ok(None));
        }
        let entry_count = count_entries().await - first_count;
        assert_eq!(entry_count >= READ_COUNT, is_log_expected, "{member_count} members, {entry_count} entries");
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_with_two_members_answers_reads_above_its_quota() {
    let cluster = EtcdCluster::spawn(2, None, &["--quota-backend-bytes", "1000000"]);
    wait_until_serving(&cluster.config).await;
    let witness = connect(&cluster.config);
    wait_until("the quota is exceeded", async || is_large_write_refused(&witness).await).await;
    for node_ids in [&[0][..], &[0, 1, 2]] {
        assert_eq!(witness.read_write_checks(node_ids).await.unwrap()[0], Outcome::Absent);
    }
}

async fn read_term(config: &WitnessConfig) -> u64 {
    connect(config).get_store().read_term().await.unwrap().unwrap()
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn each_restore_of_a_snapshot_starts_a_new_term() {
    let (mut cluster, directory) = (EtcdCluster::start(1, None).await, TempDir::new().unwrap());
    let snapshot_path = directory.path().join("snapshot").display().to_string();
    let mut terms = vec![read_term(&cluster.config).await];
    // The second restore repeats the first, and the third has the snapshot of a restored store.
    for takes_snapshot in [true, false, true] {
        if takes_snapshot {
            connect(&cluster.config).check_conditional_writes().await.unwrap();
            cluster.run_etcdctl(&["snapshot", "save", &snapshot_path], "");
        }
        cluster = cluster.restore_snapshot(&snapshot_path).await;
        let term = read_term(&cluster.config).await;
        assert!(!terms.contains(&term), "the restored store repeats term {term} of {terms:?}");
        // Each check logs entries that change no key.
        for _ in 0..100 {
            connect(&cluster.config).check_durability().await.unwrap();
        }
        assert_eq!(read_term(&cluster.config).await, term);
        terms.push(term);
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn term_is_constant_during_writes_to_other_members() {
    // Without a timely heartbeat, an election would change the term.
    let cluster = EtcdCluster::spawn(3, None, &["--election-timeout", "10000"]);
    wait_until_serving(&cluster.config).await;
    let witness = connect(&cluster.config);
    let write_keys = async {
        for index in 0.. {
            let write = (Key::Named(format!("{index}")), Operation::Create { value: "value".into() });
            witness.get_store().execute(vec![write]).await.unwrap();
        }
    };
    let read_terms = async {
        let expected_term = read_term(&cluster.config).await;
        for _ in 0..50 {
            assert_eq!(read_term(&cluster.config).await, expected_term);
        }
    };
    tokio::select! { () = write_keys => unreachable!(), () = read_terms => {} }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn term_is_unknown_to_a_user_who_may_not_read_the_log_index() {
    let cluster = EtcdCluster::start(1, None).await;
    let known_term = read_term(&cluster.config).await;
    let config = cluster.enable_authentication("twinlog", "secret");
    // Only some versions deny the status.
    let status_arguments = ["--endpoints", &config.endpoints[0], "--user=twinlog:secret", "endpoint", "status"];
    let has_status = Command::new("etcdctl").args(status_arguments).output().unwrap().status.success();
    assert_eq!(read_term(&config).await, if has_status { known_term } else { twinlog_witness::UNKNOWN_TERM });
}
