//! Access lists, with TLS.

use futures::{StreamExt, TryStreamExt, stream};
use twinlog_proto::v1::{
    BatchRequest, Call, FeedRequest, GetMetadataRequest, ReadEntriesRequest, admin_client::AdminClient,
};

use super::*;

/// The holder of one certificate.
struct User {
    network: Network,
    tls_flags: String,
}

impl User {
    fn issue_certificate(shell: &Shell, name: &str, role: &str) -> Self {
        let directory = shell.cluster.get_directory().join("tls").display().to_string();
        let tls = shell.get_json(&format!("tls issue --dir {directory} --name {name} --role {role}"));
        let tls_flags = format!(
            "--tls-ca {directory}/ca.pem --tls-cert {directory}/{name}.pem --tls-key {directory}/{name}-key.pem"
        );
        Self { network: Network::new(&serde_json::from_value(tls).unwrap()).unwrap(), tls_flags }
    }

    fn create_channel(&self, shell: &Shell, node_id: usize) -> Channel {
        self.network.create_channel(&shell.cluster.get_layout().endpoints[node_id], ServerIdentity::Node).unwrap()
    }

    /// Returns the names of the calls on group 0 of `log` that node `node_id` accepts. It must deny the others.
    async fn list_allowed_calls(&self, shell: &Shell, node_id: usize, log: &str) -> Vec<&'static str> {
        let mut stub = LogClient::new(self.create_channel(shell, node_id));
        let mut allowed_calls = Vec::new();
        macro_rules! try_call {
            ($method:ident, $request:expr) => {{
                let mut request = $request;
                request.log.push_str(log);
                let is_accepted = is_allowed(stub.$method(request.clone()).await.err().map(Error::from));
                allowed_calls.extend(is_accepted.then_some(stringify!($method)));
                (request, is_accepted)
            }};
        }
        macro_rules! try_unary_and_batch {
            ($method:ident, $request:expr) => {
                let (request, is_accepted) = try_call!($method, $request);
                for no_forward in [false, true] {
                    let error = execute_in_batch(&mut stub, request.clone().into(), no_forward).await;
                    assert_eq!(is_allowed(error), is_accepted, "{request:?} in a batch");
                }
            };
        }
        try_unary_and_batch!(get, GetRequest { group: Some(0), ..GetRequest::new(["key"]) });
        try_unary_and_batch!(read, create_read(0));
        try_unary_and_batch!(scan, ScanRequest::default());
        try_unary_and_batch!(history, HistoryRequest { group: Some(0), key: "balance".into(), ..Default::default() });
        try_unary_and_batch!(commit_cursor, CommitCursorRequest { name: "reader".into(), ..Default::default() });
        try_unary_and_batch!(list_cursors, ListCursorsRequest::default());
        try_unary_and_batch!(delete_cursor, DeleteCursorRequest { name: "reader".into(), ..Default::default() });
        try_call!(subscribe, SubscribeRequest::default());
        try_call!(get_metadata, GetMetadataRequest::default());
        try_unary_and_batch!(append, create_put("key", "value"));
        try_unary_and_batch!(trim, TrimRequest::default());
        allowed_calls
    }

    /// Asserts the allowed calls at the leader and at a node that forwards.
    async fn assert_access(&self, shell: &Shell, log: &str, expected_calls: &[&[&str]]) {
        for node_id in 0..2 {
            assert_eq!(self.list_allowed_calls(shell, node_id, log).await, expected_calls.concat(), "node {node_id}");
        }
    }

    fn run_command(&self, shell: &Shell, arguments: &str) -> std::process::Output {
        shell.run_with_input(&format!("{} {}", add_directory(shell, arguments), self.tls_flags), b"")
    }
}

const READ_CALLS: &[&str] =
    &["get", "read", "scan", "history", "commit_cursor", "list_cursors", "delete_cursor", "subscribe", "get_metadata"];

/// `NOT_LEADER` comes from the shard, and so after the check.
fn is_allowed(error: Option<Error>) -> bool {
    let Some(error) = error.filter(|error| error.code() != ErrorCode::NotLeader) else { return true };
    assert_refused(Err::<(), _>(error), ErrorCode::PermissionDenied);
    false
}

async fn execute_in_batch(stub: &mut LogClient<Channel>, mut request: Request, no_forward: bool) -> Option<Error> {
    request.set_no_forward(no_forward);
    let calls = vec![Call { request: Some(request), ..Call::default() }];
    let mut replies = stub.batch(stream::iter([BatchRequest { calls }])).await.unwrap().into_inner();
    match replies.message().await.unwrap().unwrap().replies.remove(0).result.unwrap() {
        CallResult::Error(error) => Some(error),
        _ => None,
    }
}

async fn start_with_tls() -> Shell {
    let shell = Shell::new(start_with_settings(&[], ClusterSetup { tls: true, ..ClusterSetup::default() }).await);
    run_as_operator(&shell, "log create orders --groups 1");
    shell
}

#[tokio::test(flavor = "multi_thread")]
async fn every_call_needs_both_the_role_and_a_grant() {
    let shell = start_with_tls().await;
    run_as_operator(&shell, "log create payroll --groups 1");
    let client = User::issue_certificate(&shell, "shop", "client");
    let reader = User::issue_certificate(&shell, "reports", "read-only");
    client.assert_access(&shell, "orders", &[]).await;
    run_as_operator(&shell, "log grant orders --to shop --access read");
    client.assert_access(&shell, "orders", &[READ_CALLS]).await;
    reader.assert_access(&shell, "orders@2", &[]).await;
    run_as_operator(&shell, "log grant orders --to shop --access write");
    run_as_operator(&shell, "log grant orders --to reports --access write");
    client.assert_access(&shell, "orders", &[READ_CALLS, &["append"]]).await;
    client.assert_access(&shell, "payroll", &[]).await;
    reader.assert_access(&shell, "orders", &[READ_CALLS]).await;
    run_as_operator(&shell, "log revoke orders --from shop");
    client.assert_access(&shell, "orders", &[]).await;
    assert_operator_fails(&shell, "log revoke orders --from shop", "has no grant");
}

#[tokio::test(flavor = "multi_thread")]
async fn default_log_is_open_until_the_grant_to_every_certificate_is_revoked() {
    let shell = start_with_tls().await;
    let [owner, other] = ["payments", "shop"].map(|name| User::issue_certificate(&shell, name, "client"));
    run_as_operator(&shell, "log grant default --to payments --access write");
    other.assert_access(&shell, "default", &[READ_CALLS, &["append"]]).await;
    run_as_operator(&shell, "log revoke default --from *");
    other.assert_access(&shell, "default", &[]).await;
    assert_eq!(other.list_allowed_calls(&shell, 0, "").await, ["get_metadata"]);
    owner.assert_access(&shell, "", &[READ_CALLS, &["append"]]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_ends_subscriptions_before_the_next_record() {
    let shell = start_with_tls().await;
    let reader = User::issue_certificate(&shell, "reports", "read-only");
    run_as_operator(&shell, "log grant orders --to reports --access read");
    let mut streams = Vec::new();
    for node_id in 0..2 {
        let mut stub = LogClient::new(reader.create_channel(&shell, node_id));
        let request = SubscribeRequest { log: "orders".into(), ..Default::default() };
        let mut replies = stub.subscribe(request).await.unwrap().into_inner();
        assert!(replies.message().await.unwrap().is_some());
        streams.push(replies);
    }
    let writer = connect_to_log(&shell, "orders").await;
    run_as_operator(&shell, "log revoke orders --from reports");
    writer.append(create_put("key", "after the revocation")).await.unwrap();
    for mut replies in streams {
        assert_refused(read_until_end(&mut replies).await, ErrorCode::PermissionDenied);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn consumers_need_a_grant_and_end_at_its_revocation() {
    let shell = start_with_tls().await;
    let reader = User::issue_certificate(&shell, "reports", "read-only");
    let writer = connect_to_log(&shell, "orders").await;
    writer.append(create_put("key", "before the revocation")).await.unwrap();
    let mut stub = LogClient::new(reader.create_channel(&shell, 0));
    let request = ConsumeRequest { log: "orders".into(), ..Default::default() };
    assert_refused(
        async { stub.consume(request.clone()).await?.into_inner().message().await }.await,
        ErrorCode::PermissionDenied,
    );
    let watches = stream::iter([FeedRequest { log: "orders".into(), ..Default::default() }]).chain(stream::pending());
    assert_refused(async { stub.feed(watches).await?.into_inner().message().await }.await, ErrorCode::PermissionDenied);
    assert_failure(&reader.run_command(&shell, "tail --log orders --all-groups --count 1"), "PERMISSION_DENIED");

    run_as_operator(&shell, "log grant orders --to reports --access read");
    let config = ClientConfig { network: reader.network.clone(), ..writer.get_config().clone() };
    let library_consumer = Client::with_metadata(writer.get_metadata(), config).consume(request.clone()).unwrap();
    let library_pages =
        stream::unfold(library_consumer, async |mut consumer| Some((consumer.receive_records().await, consumer)));
    let grpc_pages = stub.consume(request).await.unwrap().into_inner().map(|reply| Ok(reply?.pages));
    let mut consumers = [library_pages.boxed_local(), grpc_pages.boxed_local()]
        .map(|pages| pages.try_filter(|pages| std::future::ready(pages.iter().any(|page| !page.records.is_empty()))));
    for consumer in &mut consumers {
        consumer.next().await.unwrap().unwrap();
    }
    run_as_operator(&shell, "log revoke orders --from reports");
    writer.append(create_put("key", "after the revocation")).await.unwrap();
    for consumer in &mut consumers {
        let end = tokio::time::timeout(CONDITION_TIMEOUT, consumer.next()).await.unwrap().unwrap();
        assert_refused(end, ErrorCode::PermissionDenied);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn archiver_needs_a_grant_and_its_archive_allows_the_deletion() {
    let shell = start_with_tls().await;
    let archiver = User::issue_certificate(&shell, "backup", "archiver");
    run_as_operator(&shell, "append --log orders --key alice --add 5");
    let url = format!("file://{}", shell.directory.path().display());
    let command = format!("archive run --log orders --to {url} --once");
    assert_failure(&archiver.run_command(&shell, &command), "no read access to log orders");
    for node_id in 0..2 {
        let mut stub = LogClient::new(archiver.create_channel(&shell, node_id));
        let request = ReadEntriesRequest { log: "orders".into(), ..Default::default() };
        assert!(!is_allowed(execute_in_batch(&mut stub, request.into(), false).await));
    }
    assert_operator_fails(&shell, "log delete orders --yes", "not archived");

    run_as_operator(&shell, "log grant orders --to backup --access read");
    let output = archiver.run_command(&shell, &command);
    assert!(output.status.success(), "{output:?}");
    run_as_operator(&shell, "log delete orders --yes");
    run_as_operator(&shell, "log create orders --groups 1");
    run_as_operator(&shell, &format!("archive restore --log orders --from {url}"));
    assert_eq!(get_key(&connect_to_log(&shell, "orders").await, "alice").await, Some((0, "5".into())));
}

#[tokio::test(flavor = "multi_thread")]
async fn read_only_certificate_sees_the_status_and_changes_nothing() {
    let shell = start_with_tls().await;
    let reader = User::issue_certificate(&shell, "dashboard", "read-only");
    for command in ["cluster status", "log list", "log describe orders"] {
        let output = reader.run_command(&shell, command);
        assert!(output.status.success() && convert_to_text(&output.stdout).contains("orders"), "{output:?}");
    }
    assert_failure(&reader.run_command(&shell, "cluster status --safe-to-stop 0"), "role operator");
    for command in ["log grant orders --to dashboard --access read", "log delete orders --yes"] {
        assert_failure(&reader.run_command(&shell, command), "role operator");
    }
    let read = ReadRequest { log: "orders".into(), ..create_read(0) };
    let status = AdminClient::new(reader.create_channel(&shell, 0)).read_replica(read).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::PermissionDenied);
}

#[tokio::test(flavor = "multi_thread")]
async fn administrative_actions_are_logged_with_the_name_of_the_caller() {
    let shell = start_with_tls().await;
    let operator = User::issue_certificate(&shell, "alice", "operator");
    let cases = [
        ("log create payroll --groups 1", "log payroll (ID 3): Active"),
        ("log grant payroll --to shop --access write", "grant of shop for log payroll (ID 3): write"),
        ("log revoke payroll --from shop", "grant of shop for log payroll (ID 3): removed"),
        ("log set payroll --retention-size 1GB", "max_bytes: 1000000000"),
        ("trim --log payroll --group 0 --before 0", "trim before offset 0 in group 0 of log payroll"),
        ("log delete payroll --yes", "log payroll (ID 3): Deleting"),
    ];
    for (command, expected_text) in cases {
        assert!(operator.run_command(&shell, command).status.success(), "{command}");
        let is_logged = async || {
            let nodes = shell.cluster.get_layout().processes[..2].iter();
            let text: String = nodes.map(|node| std::fs::read_to_string(&node.log_file).unwrap()).collect();
            text.lines().any(|line| line.contains(expected_text) && line.contains("alice"))
        };
        wait_until(expected_text, CONDITION_TIMEOUT, is_logged).await.unwrap();
    }
}
