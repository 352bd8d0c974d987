//! Access lists, revocation and the log of administrative actions, with mutual TLS.

use std::time::Duration;

use futures::future::join_all;
use twinlog_net::{CertificateAuthority, Role};
use twinlog_tools::wait::wait_until;

use super::closes::{mark_time, read_close, stream_close, stream_statement};
use super::history::create_transfer;
use super::shell::Shell;
use super::*;
use crate::rollbacks::stores::{back_up_store, restore_store};

/// A cluster with TLS, whose node 0 leads group 0.
struct SecureCluster {
    shell: Shell,
    authority: CertificateAuthority,
}

/// The holder of a certificate.
struct Team {
    /// Uses `Batch` streams to the leaders.
    client: Client,
    /// Makes unary calls, which are forwarded for group 0.
    stub: LogClient<Channel>,
    tls_flags: String,
}

impl SecureCluster {
    async fn start() -> Self {
        Self::start_with_nodes(2).await
    }

    async fn start_with_nodes(node_count: u32) -> Self {
        let node_settings = ["fence", "campaign", "disk_stall", "link"].map(|name| format!("shard.{name}_timeout=30s"));
        let setup = ClusterSetup { tls: true, node_settings: node_settings.into(), ..ClusterSetup::default() };
        let cluster = TestCluster::start_with_options(&create_options(node_count, 2, setup)).await;
        Self {
            authority: CertificateAuthority::from_directory(&cluster.get_directory().join("tls")),
            shell: Shell::new(cluster),
        }
    }

    async fn create_team(&self, name: &str, role: Role) -> Team {
        let options = self.authority.issue_certificate(name, role, &[], 1).unwrap();
        let (network, endpoints) = (Network::new(&options).unwrap(), &self.shell.cluster.get_layout().endpoints);
        let stub = LogClient::new(network.create_channel(&endpoints[1], ServerIdentity::Node).unwrap());
        let config = ClientConfig { network, timeout: CONDITION_TIMEOUT, ..Default::default() };
        let [ca, cert, key] = [options.ca, options.cert, options.key].map(|path| path.unwrap().display().to_string());
        let tls_flags = format!("--tls-ca {ca} --tls-cert {cert} --tls-key {key}");
        Team { client: Client::connect(endpoints, config).await.unwrap(), stub, tls_flags }
    }

    fn create_stub(&self, team: &Team, node_id: usize) -> LogClient<Channel> {
        let address = &self.shell.cluster.get_layout().endpoints[node_id];
        LogClient::new(team.client.get_config().network.create_channel(address, ServerIdentity::Node).unwrap())
    }

    /// Returns the error code of a payment of `team` through node 1, or `None` if it is applied.
    async fn try_payment(&self, team: &Team) -> Option<ErrorCode> {
        let result =
            self.create_stub(team, 1).append(AppendRequest { group: Some(0), ..create_add("", "key", 1) }).await;
        result.err().map(|status| Error::from(status).code())
    }

    fn format_access_command(&self, arguments: &str) -> String {
        format!("cluster access {arguments} --dir {}", self.shell.cluster.get_directory().display())
    }

    #[track_caller]
    fn change_access(&self, arguments: &str) -> String {
        self.shell.get_text(&self.format_access_command(arguments))
    }

    /// Waits until a line of any process's log has all `parts`.
    async fn wait_for_log_line(&self, parts: &[&str]) {
        let has_line = async || {
            self.shell.cluster.get_layout().processes.iter().any(|process| {
                process.describe_log(10_000).lines().any(|line| parts.iter().all(|part| line.contains(part)))
            })
        };
        wait_until(&parts.join(" "), CONDITION_TIMEOUT, has_line).await.unwrap();
    }
}

impl Team {
    /// Sends `request` for group 0 to its leader and then through the other node, and returns their equal result.
    async fn append_twice(&self, request: AppendRequest) -> Result<AppendReply, Error> {
        let request = AppendRequest { group: Some(0), ..request };
        let result = self.client.append(request.clone()).await;
        let repeat = self.stub.clone().append(request).await.map(tonic::Response::into_inner).map_err(Error::from);
        let summarize_result = |result: Result<AppendReply, Error>| {
            result.map(|reply| (reply.first_offset, reply.balances, reply.payer_balance)).map_err(|error| error.code)
        };
        assert_eq!(summarize_result(repeat), summarize_result(result.clone()));
        result
    }
}

fn create_add(id: &'static str, key: &'static str, delta: i64) -> AppendRequest {
    create_append([NewRecord::add_to_balance(key, delta, None)]).with_idempotency_key(id)
}

#[track_caller]
fn assert_denied(result: Result<impl Debug, impl Into<Error>>) {
    assert_refused(result, ErrorCode::PermissionDenied);
}

#[tokio::test(flavor = "multi_thread")]
async fn credit_grant_allows_only_credits_and_reveals_no_balance() {
    let cluster = SecureCluster::start().await;
    let (owner, team) =
        (cluster.create_team("payments", Role::Client).await, cluster.create_team("points", Role::Client).await);
    assert_eq!(team.append_twice(create_add("first", "account/alice", 7)).await.unwrap().balances, [7]);
    assert_eq!(cluster.change_access("grant points credit --prefix loyalty/"), "points\tcredit\t'loyalty/'\n");
    assert_denied(team.append_twice(create_add("bonus", "loyalty/alice", 1)).await);
    cluster.change_access("grant points id --prefix=");

    assert_eq!(owner.append_twice(create_add("bonus", "loyalty/alice", 100)).await.unwrap().balances, [100]);
    for request in [create_add("bonus", "loyalty/alice", 100), create_add("own", "loyalty/alice", 5)] {
        assert_eq!(team.append_twice(request).await.unwrap().balances, [0; 0]);
    }
    let error = assert_refused(
        team.append_twice(create_add("first", "loyalty/alice", 1)).await,
        ErrorCode::IdempotencyMismatch,
    );
    assert!(!error.message.contains("offset"), "{error}");
    for request in [
        create_add("first", "account/alice", 7),
        create_add("debit", "loyalty/alice", -1),
        create_put("loyalty/alice", 0),
        create_put("", 0),
    ] {
        assert_denied(team.append_twice(request).await);
    }
    assert_denied(team.client.read(create_read(0)).await);
    assert_denied(team.stub.clone().get(GetRequest::new(["loyalty/alice"])).await);
    assert!(
        team.stub
            .clone()
            .get_metadata(twinlog_proto::v1::GetMetadataRequest {})
            .await
            .unwrap()
            .get_ref()
            .access_lists
            .is_empty()
    );

    // Denied calls among the pipelined ones of a producer must not stop those.
    let keys = ["loyalty/alice", "account/alice"].into_iter().cycle().take(200);
    let results = join_all(keys.map(|key| team.client.append(create_add("", key, 1)))).await;
    for pair in results.chunks(2) {
        pair[0].clone().unwrap();
        assert_denied(pair[1].clone());
    }
    assert_eq!(get_key(&owner.client, "loyalty/alice").await.unwrap().1, "205");
    assert_eq!(get_key(&owner.client, "account/alice").await.unwrap().1, "7");

    cluster.change_access("withdraw points credit --prefix loyalty/");
    assert_denied(team.append_twice(create_add("late", "loyalty/alice", 1)).await);
    cluster.change_access("withdraw points id --prefix=");
    assert_eq!(cluster.change_access("list"), "points\t(nothing)\n");
    assert_denied(team.append_twice(create_add("late", "loyalty/alice", 1)).await);
    cluster.change_access("reset points");
    team.append_twice(create_add("late", "account/alice", 1)).await.unwrap();
    cluster
        .wait_for_log_line(&["administrative action", "caller=\"operator\"", "access of points: [credit 'loyalty/']"])
        .await;

    cluster.shell.cluster.inject("kill --target node:1").await;
    cluster.shell.assert_fails(&cluster.format_access_command("withdraw-all *"), "the nodes [1] have not confirmed");
    assert_denied(team.client.append(create_put("key", 0)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_of_a_prefix_sees_and_captures_nothing_of_other_keys() {
    let cluster = SecureCluster::start().await;
    let (owner, team) =
        (cluster.create_team("payments", Role::Client).await, cluster.create_team("shop", Role::Operator).await);
    cluster.change_access("grant shop read,transfer-in,transfer-out,cursor --prefix shop/");
    cluster.change_access("grant shop id --prefix capture");
    for (id, key, other_key) in [("h1", "shop/1", "secret/2"), ("h2", "secret/1", "shop/2")] {
        let (payer, hold) = (Funding::Payer(Payer::new_external(key)), NewHold::new(id, 10, Duration::from_secs(3600)));
        owner
            .append_twice(create_transfer(id, payer, &[(1, other_key, 1), (0, "secret/3", 1)], Some(hold)))
            .await
            .unwrap();
        owner.client.commit_cursor(CommitCursorRequest { name: key.into(), ..Default::default() }).await.unwrap();
    }
    owner.client.append(create_put("", "secret")).await.unwrap();

    let create_capture =
        |id: &'static str| create_transfer("capture", Funding::HoldId(id.into()), &[(0, "shop/3", 4)], None);
    let mut foreign_capture = create_capture("h2");
    foreign_capture.transfer.as_mut().unwrap().hold_key_prefixes = vec!["".into()];
    assert_denied(team.append_twice(foreign_capture).await);
    assert_denied(team.client.get_hold(0, "h2").await);
    assert_denied(team.client.scan(ScanRequest::default()).await);

    let mut stream = team.stub.clone().subscribe(SubscribeRequest::default()).await.unwrap().into_inner();
    let mut subscription = team.client.subscribe(SubscribeRequest::default());
    let records = read_log(&team.client, 0).await;
    assert_eq!(records.len(), read_log(&owner.client, 0).await.len());
    let history = HistoryRequest { group: Some(0), ..HistoryRequest::new("shop/1") };
    let mut consumer_stream = team.stub.clone().consume(ConsumeRequest::default()).await.unwrap().into_inner();
    let (mut consumer, mut streamed_pages, mut fetched_pages) =
        (team.client.consume(ConsumeRequest::default()).unwrap(), Vec::new(), Vec::new());
    let has_whole_group = |pages: &[ReadReply]| {
        pages.iter().any(|page| page.header.unwrap().group == 0 && page.next_offset >= records.len() as u64)
    };
    while !has_whole_group(&streamed_pages) {
        streamed_pages.extend(consumer_stream.message().await.unwrap().unwrap().pages);
    }
    while !has_whole_group(&fetched_pages) {
        fetched_pages.extend(consumer.receive_pages().await.unwrap());
    }
    assert_denied(team.stub.clone().consume(ConsumeRequest { cursor: "secret/1".into(), ..Default::default() }).await);
    let outputs = [
        format!("{streamed_pages:?}"),
        format!("{fetched_pages:?}"),
        format!("{records:?}"),
        format!("{:?}", stream.message().await.unwrap()),
        format!("{:?}", subscription.receive_records().await),
        format!("{:?}", team.stub.clone().history(history).await.unwrap()),
        format!("{:?}", team.client.list_holds(0, "").await.unwrap()),
        format!("{:?}", team.client.read_snapshot("shop/").await.unwrap()),
        format!("{:?}", team.client.list_cursors(ListCursorsRequest::default()).await.unwrap()),
        cluster.shell.get_text(&format!("cluster status --json {}", team.tls_flags)),
    ];
    for output in outputs {
        assert!(output.contains("shop/1") && !output.contains("secret"), "{output}");
    }
    cluster.shell.assert_fails(&format!("export --group 0 {}", team.tls_flags), "may not read");
    cluster.shell.assert_fails(&format!("credits repair --all --dry-run {}", team.tls_flags), "access list hides");
    team.append_twice(create_capture("h1")).await.unwrap();

    cluster.change_access("withdraw shop read --prefix shop/");
    owner.client.append(create_put("shop/1", "secret")).await.unwrap();
    let forwarded_pages = futures::TryStreamExt::map_err(stream, Error::from);
    for pages in [futures::StreamExt::boxed(forwarded_pages), futures::StreamExt::boxed(subscription)] {
        let mut pages: Vec<_> = futures::StreamExt::collect(pages).await;
        assert!(!format!("{pages:?}").contains("secret"), "{pages:?}");
        assert_denied(pages.pop().unwrap());
    }
    let mut replies: Vec<_> = futures::StreamExt::collect(consumer_stream).await;
    assert!(!format!("{replies:?}").contains("secret"), "{replies:?}");
    assert_denied(replies.pop().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_fails_only_if_the_grant_on_its_prefix_is_withdrawn_after_its_scans() {
    let cluster = SecureCluster::start().await;
    let team = cluster.create_team("auditor", Role::Operator).await;
    for prefix in ["eur/", "gbp/", "usd/"] {
        cluster.change_access(&format!("grant auditor read --prefix {prefix}"));
    }
    for (withdrawn_prefix, expected_code) in [("usd/", None), ("eur/", Some(ErrorCode::PermissionDenied))] {
        let mut page_count = 0;
        // The scan of each of the two empty groups has one page.
        let withdraw_after_scans = |_, _| {
            page_count += 1;
            if page_count == 2 {
                cluster.change_access(&format!("withdraw auditor read --prefix {withdrawn_prefix}"));
            }
            Ok::<_, Error>(())
        };
        let result = team.client.visit_snapshot("eur/", withdraw_after_scans).await;
        assert_eq!(result.err().map(|error| error.code()), expected_code, "withdrawn_prefix {withdrawn_prefix}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_only_certificate_sees_the_status_until_it_is_revoked() {
    let cluster = SecureCluster::start().await;
    let (viewer, operator) =
        (cluster.create_team("viewer", Role::ReadOnly).await, cluster.create_team("alice", Role::Operator).await);
    let status_command = format!("cluster status {}", viewer.tls_flags);
    assert_eq!(cluster.shell.get_json(&format!("{status_command} --wait-paired 2m"))["groups"]["paired"], 2);
    operator.stub.clone().trim(TrimRequest::default()).await.unwrap();
    cluster.wait_for_log_line(&["administrative action", "caller=\"alice\"", "trim group 0 before offset 0"]).await;

    let mut stream = viewer.stub.clone().subscribe(SubscribeRequest::default()).await.unwrap().into_inner();
    cluster.shell.get_text(&format!(
        "tls revoke --name viewer --dir {}",
        cluster.shell.cluster.get_directory().join("tls").display()
    ));
    wait_until("the end of the stream", CONDITION_TIMEOUT, async || stream.message().await.is_err()).await.unwrap();
    cluster.shell.assert_fails(&format!("get key {}", viewer.tls_flags), "CertificateRevoked");
    operator.append_twice(create_add("later", "key", 1)).await.unwrap();

    cluster.authority.revoke_certificate(&cluster.authority.get_paths("operator").0).unwrap();
    let config = twinlog_witness::WitnessConfig {
        endpoints: cluster.shell.cluster.get_layout().witness_endpoints.clone(),
        ..Default::default()
    };
    let witness = config.connect(cluster.shell.cluster.get_network()).unwrap();
    let is_rejected =
        async || witness.get_metadata_summary().await.is_err_and(|error| error.to_string().contains("Revoked"));
    wait_until("the rejection by the CAS service", CONDITION_TIMEOUT, is_rejected).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_full_disk_applies_a_withdrawal() {
    let cluster = SecureCluster::start().await;
    let team = cluster.create_team("shop", Role::Client).await;
    assert_eq!(cluster.try_payment(&team).await, None);
    cluster.shell.cluster.inject("disk_full --target node:1").await;
    cluster.shell.assert_fails(&cluster.format_access_command("withdraw-all shop"), "1] have not confirmed");
    let is_denied = async || cluster.try_payment(&team).await == Some(ErrorCode::PermissionDenied);
    wait_until("the denial by node 1", CONDITION_TIMEOUT, is_denied).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_returns_without_the_witness_never_applies_a_withdrawn_grant() {
    let cluster = SecureCluster::start().await;
    let team = cluster.create_team("shop", Role::Client).await;
    cluster.shell.cluster.inject("cut --from node:1 --to witness").await;
    let fault_id = cluster.shell.cluster.inject("kill --target node:1").await;
    cluster.shell.assert_fails(&cluster.format_access_command("withdraw-all shop"), "1] have not confirmed");
    let directory = cluster.shell.cluster.get_directory().display();
    cluster.shell.get_text(&format!("local heal --id {fault_id} --dir {directory}"));
    let is_denied = async || {
        cluster.try_payment(&team).await.expect("node 1 has forwarded the payment") == ErrorCode::PermissionDenied
    };
    wait_until("the denial by node 1", CONDITION_TIMEOUT, is_denied).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_node_applies_a_withdrawal_that_a_restored_store_lacks() {
    let cluster = SecureCluster::start().await;
    let (team, processes) = (cluster.create_team("shop", Role::Client).await, &cluster.shell.cluster);
    let backup = back_up_store(processes).await;
    cluster.change_access("withdraw-all shop");
    let wipe = processes.inject("wipe --target node:1").await;
    restore_store(processes, &backup).await;
    // Without a pause between the attempts, so that one arrives right after the node has joined.
    let wait_for_denial = async {
        while cluster.try_payment(&team).await.expect("node 1 has forwarded the payment") != ErrorCode::PermissionDenied
        {
        }
    };
    let (restart, denial) =
        tokio::join!(processes.undo_fault(wipe), tokio::time::timeout(CONDITION_TIMEOUT, wait_for_denial));
    restart.unwrap();
    denial.expect("node 1 has not denied the payment");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_has_missed_its_removal_serves_no_consumer() {
    let cluster = SecureCluster::start_with_nodes(4).await;
    let team = cluster.create_team("shop", Role::Client).await;
    team.client.append(create_put("key", "secret")).await.unwrap();
    cluster.shell.cluster.inject("disk_full --target node:3").await;
    cluster.shell.get_text(&format!("cluster remove-node 3 --dir {}", cluster.shell.cluster.get_directory().display()));
    // This returns once every member knows of the removal.
    cluster.change_access("withdraw-all other");
    let mut replies = cluster.create_stub(&team, 3).consume(ConsumeRequest::default()).await.unwrap().into_inner();
    let receive_error = async {
        loop {
            match replies.message().await {
                Ok(reply) => assert_eq!(reply.unwrap().pages, []),
                error => break error,
            }
        }
    };
    assert_refused(tokio::time::timeout(CONDITION_TIMEOUT, receive_error).await.unwrap(), ErrorCode::ForwardingRefused);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_manage_changes_an_account_and_a_payee_sees_no_unreadable_payer() {
    let cluster = SecureCluster::start().await;
    let (owner, team) =
        (cluster.create_team("payments", Role::Operator).await, cluster.create_team("shop", Role::Client).await);
    assert_denied(team.client.declare_ledger("eur/").await);
    owner.client.declare_ledger("eur/").await.unwrap();
    cluster.change_access("grant shop read,write,id --prefix eur/shop");
    let open_account = |key, minimum| create_append([NewRecord::open_account(key, minimum)]).with_idempotency_key(key);
    assert_denied(team.append_twice(open_account("eur/shop", 0)).await);
    cluster.change_access("grant shop manage --prefix eur/shop");
    team.append_twice(open_account("eur/shop", 0)).await.unwrap();
    owner.append_twice(open_account("eur/secret", -100)).await.unwrap();

    let create_payment =
        |id, payer, payee| create_transfer(id, Funding::Payer(Payer::new(payer)), &[(0, payee, 60)], None);
    owner.append_twice(create_payment("order", "eur/secret", "eur/shop")).await.unwrap();
    assert_refused(owner.append_twice(create_payment("second", "eur/secret", "eur/shop")).await, ErrorCode::Overdraft);
    owner.append_twice(create_payment("eur/shop/refund", "eur/shop", "eur/secret")).await.unwrap();
    let records = read_log(&team.client, 0).await;
    let debit = records.iter().find_map(|record| record.debit.as_ref()).unwrap();
    assert_eq!((&debit.payer[..], &debit.reference[..]), (&b""[..], &b"order"[..]));
    assert_eq!(Vec::from_iter(records.iter().flat_map(|record| Some(record.payment.as_ref()?.amount))), [60]);
    let history =
        team.client.get_history(HistoryRequest { group: Some(0), ..HistoryRequest::new("eur/shop") }).await.unwrap();
    assert!(!format!("{records:?}{history:?}").contains("secret"), "{records:?}{history:?}");
    assert_denied(team.client.get_outcome(0, "second").await);
    assert!(team.client.get_outcome(0, "eur/shop/refund").await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn read_only_role_closes_the_day_within_its_grants_and_cannot_seal_the_future() {
    let cluster = SecureCluster::start().await;
    let (owner, team) =
        (cluster.create_team("payments", Role::Operator).await, cluster.create_team("audit", Role::ReadOnly).await);
    owner.client.declare_ledger("eur/").await.unwrap();
    for key in ["eur/shop", "eur/secret"] {
        owner.client.append(create_append([NewRecord::open_account(key, -100)])).await.unwrap();
    }
    let pay = async |id| {
        owner
            .append_twice(create_transfer(id, Funding::Payer(Payer::new("eur/secret")), &[(0, "eur/shop", 6)], None))
            .await
            .unwrap()
    };
    pay("order").await;
    let time = mark_time().await;
    pay("later").await;
    let close = read_close(&owner.client, time).await.unwrap();
    let request = BalancesRequest { time, ..Default::default() };
    assert_eq!(read_close(&team.client, time).await.unwrap(), close);
    assert_eq!(stream_close(team.stub.clone(), request.clone()).await.unwrap(), close);
    let seal = SealRequest { logical_time: time + 600_000, ..Default::default() };
    assert_denied(team.client.seal(seal).await);
    assert_refused(team.stub.clone().seal(SealRequest { only_past: true, ..seal }).await, ErrorCode::InvalidArgument);

    cluster.change_access("grant audit read --prefix eur/shop");
    for prefixes in [vec![], vec!["".into()], vec!["eur/shop".into(), "eur/secret".into()]] {
        let request = BalancesRequest { prefixes, ..request.clone() };
        assert_denied(team.client.read_balances(request.clone()).await);
        assert_denied(stream_close(team.stub.clone(), request).await);
    }
    let request = BalancesRequest { prefixes: vec!["eur/shop".into()], ..request };
    assert_eq!(team.client.read_balances(request.clone()).await.unwrap().accounts, close.accounts[1..]);
    assert_eq!(stream_close(team.stub.clone(), request).await.unwrap().accounts, close.accounts[1..]);
    let create_request =
        |key: &'static str| StatementRequest { group: Some(0), key: key.into(), from_time: 0, to_time: time };
    let statement = team.client.read_statement(create_request("eur/shop")).await.unwrap();
    assert!(statement.closing_balance == 6 && !format!("{statement:?}").contains("secret"), "{statement:?}");
    assert_eq!(stream_statement(team.stub.clone(), create_request("eur/shop")).await.unwrap(), statement);
    assert_denied(team.client.read_statement(create_request("eur/secret")).await);
    assert_denied(stream_statement(team.stub.clone(), create_request("eur/secret")).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn file_of_transfers_needs_no_grant_to_read_its_payees() {
    let cluster = SecureCluster::start().await;
    let team = cluster.create_team("payroll", Role::Client).await;
    for grant in ["transfer-out,debit --prefix eur/firm", "transfer-in --prefix eur/", "id --prefix firm/"] {
        cluster.change_access(&format!("grant payroll {grant}"));
    }
    let command = format!("transfer-file - --batch-id firm/may --external {}", team.tls_flags);
    let run_file = || cluster.shell.run_with_input(&command, b"id,from,to,amount\n1,eur/firm,eur/alice,5\n");
    super::shell::assert_failure(&run_file(), "cannot read the key transfer-file/firm/may");
    cluster.change_access("grant payroll read,write --prefix transfer-file/firm/");
    let output = run_file();
    assert!(
        output.status.success() && convert_to_text(&output.stderr).contains("not checked beforehand"),
        "{output:?}"
    );
}
