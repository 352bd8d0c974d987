//! A stopped cluster of each release with what format version 5 has added: transfers, holds, cursors, retained tails and access lists.
//! Its archive also has a backup, and the replies that the cluster gave before it stopped.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

use prost::Message;
use rustix::process::Signal;
use twinlog_client::{
    AppendReply, AppendRequest, Client, CommitCursorRequest, Credit, ErrorCode, GetRequest, ListCursorsRequest,
    NewHold, Payer, Record, TrimRequest,
};
use twinlog_cluster::{AccessChange, AdminClient, ClusterEditor};
use twinlog_net::Network;
use twinlog_proto::limits::MAX_HOLD_TIMEOUT_MS;
use twinlog_proto::v1::{AccessOperation, Grant};
use twinlog_tools::wait::wait_until;
use twinlog_witness::WitnessConfig;

use crate::support::{CONDITION_TIMEOUT, TestCluster, read_retained_records};
use crate::upgrade::FINALIZE_COMMAND;
use crate::upgrade::cluster::{FIXTURE_WRITER_VARIABLE, Release};
use crate::upgrade::fixtures::Fixture;

const GROUP_COUNT: u32 = 4;
const GROUPS_OF_NODE_0: [u32; 2] = [0, 1];
/// Each round sends the same requests to every group. The backup has the first two rounds, and the third is on tails.
const ROUND_COUNT: u32 = 3;
const BACKUP_ROUND_COUNT: u32 = 2;
const HOLD_AMOUNT: u64 = 7;
const REJECTED_AMOUNT: u64 = 2;
const CURSORS: [(&str, bool); 2] = [("archive", true), ("billing", false)];

/// Returns requests that move 100 from `bank` to `alice`, of which 30 reach `bob` in the next group, 5 reach `shop`,
/// `HOLD_AMOUNT` stay reserved and `REJECTED_AMOUNT` are rejected.
fn list_requests(round: u32) -> Vec<AppendRequest> {
    let list_group_requests = |group| {
        let create_remote_credit =
            |key, amount| Credit { group: Some((group + 1) % GROUP_COUNT), ..Credit::new(key, amount) };
        let rejected_credit = Credit { require_existing: true, ..create_remote_credit("absent", REJECTED_AMOUNT) };
        let create_hold = |id: String, amount| {
            AppendRequest::new_hold(
                Payer::new("alice"),
                NewHold::new(id, amount, Duration::from_millis(MAX_HOLD_TIMEOUT_MS)),
            )
        };
        let requests = [
            AppendRequest::new_transfer(
                Payer::new_external("bank"),
                [Credit { group: Some(group), ..Credit::new("alice", 100) }],
            ),
            AppendRequest::new_transfer(Payer::new("alice"), [create_remote_credit("bob", 30), rejected_credit]),
            create_hold(format!("open-{round}"), HOLD_AMOUNT),
            create_hold("captured".to_owned(), 20),
            AppendRequest::new_capture(group, "captured", [create_remote_credit("shop", 5)]),
        ];
        (0..).zip(requests).map(move |(index, request)| {
            AppendRequest { group: Some(group), ..request }.with_idempotency_key(format!("{round}/{index}"))
        })
    };
    (0..GROUP_COUNT).flat_map(list_group_requests).collect()
}

/// Returns a transfer of 1 from `alice` in `group` to `bob` in the next group.
fn create_small_transfer(group: u32, idempotency_key: &'static str) -> AppendRequest {
    let credit = Credit { group: Some((group + 1) % GROUP_COUNT), ..Credit::new("bob", 1) };
    let request = AppendRequest::new_transfer(Payer::new("alice"), [credit]);
    AppendRequest { group: Some(group), ..request }.with_idempotency_key(idempotency_key)
}

async fn reserve_fixture(format_version: u32) -> Fixture {
    let name = format!("format-{format_version}-transfers");
    let mut fixture = Fixture::reserve(&name, format_version, 100 + format_version, 4, &[]).await;
    fixture.lacks_id_grant = true;
    fixture
}

fn get_path(fixture: &Fixture, name: &str) -> PathBuf {
    fixture.cluster.directory.path().join(name)
}

fn save_messages(fixture: &Fixture, name: &str, messages: &[impl Message]) {
    let bytes = Vec::from_iter(messages.iter().flat_map(Message::encode_length_delimited_to_vec));
    fs::write(get_path(fixture, "expected").join(name), bytes).unwrap();
}

fn load_messages<M: Message + Default>(fixture: &Fixture, name: &str) -> Vec<M> {
    let bytes = fs::read(get_path(fixture, "expected").join(name)).unwrap();
    let (mut remaining_bytes, mut messages) = (bytes.as_slice(), Vec::new());
    while !remaining_bytes.is_empty() {
        messages.push(M::decode_length_delimited(&mut remaining_bytes).unwrap());
    }
    assert!(!messages.is_empty(), "{name} has no message");
    messages
}

async fn wait_for_credits(client: &Client) {
    for group in 0..GROUP_COUNT {
        let is_settled = async || client.list_pending_credits(group).await.unwrap().records.is_empty();
        wait_until(&format!("the credits of group {group}"), CONDITION_TIMEOUT, is_settled).await.unwrap();
    }
}

async fn write_round(fixture: &Fixture, client: &Client, round: u32) {
    let mut replies = Vec::new();
    for request in list_requests(round) {
        replies.push(client.append(request).await.unwrap());
    }
    save_messages(fixture, &format!("replies-{round}"), &replies);
    wait_for_credits(client).await;
    for group in 0..GROUP_COUNT {
        save_messages(fixture, &format!("log-{round}-{group}"), &read_retained_records(client, group).await);
    }
}

async fn write_fixture(mut fixture: Fixture) {
    fixture.start_writer(GROUP_COUNT).await;
    fs::create_dir(get_path(&fixture, "expected")).unwrap();
    // `cluster access` requires TLS, which this cluster does not use.
    let endpoints = fixture.cluster.witnesses.iter().map(|process| process.address.clone()).collect();
    let witness = WitnessConfig { endpoints, ..Default::default() }.connect(&Network::default()).unwrap();
    let editor = ClusterEditor::new(AdminClient::new(Network::default()), witness);
    let grant = Grant { operation: AccessOperation::Credit.into(), prefix: "loyalty/".into() };
    editor.change_access("points", &AccessChange::Grant(vec![grant])).await.unwrap();
    let client = fixture.connect_client().await;
    assert_eq!(client.append(create_small_transfer(0, "declined")).await.unwrap_err().code(), ErrorCode::Overdraft);
    write_round(&fixture, &client, 0).await;
    for group in 0..GROUP_COUNT {
        let offset = client.get_offset_range(group).await.unwrap().end;
        client.trim(TrimRequest { group, before_offset: offset, ..Default::default() }).await.unwrap();
        for (name, holding) in CURSORS {
            let request = CommitCursorRequest { group, name: name.into(), holding, offset, ..Default::default() };
            client.commit_cursor(request).await.unwrap();
        }
    }
    write_round(&fixture, &client, 1).await;
    let command = format!("backup run --once --timeout 2m --to {}", get_path(&fixture, "backup").display());
    fixture.cluster.require_success(Release::FixtureWriter { format_version: fixture.format_version }, &command).await;

    fixture.cluster.wait_until_paired("").await;
    for node_id in [1, 3] {
        fixture.cluster.nodes[node_id].stop(Signal::TERM).await;
    }
    write_round(&fixture, &client, 2).await;
    for node_id in [0, 2] {
        let is_protected = async || {
            let status = editor.admin.get_node_status(&fixture.cluster.nodes[node_id].address).await.unwrap();
            !status.retained_tails.is_empty() && status.replicas.iter().all(|replica| replica.tail_protected)
        };
        wait_until("the retained tails", CONDITION_TIMEOUT, is_protected).await.unwrap();
    }
    // Node 0 then commits without a holder, so it needs none at its next start, and its credits stay pending.
    fixture.cluster.nodes[2].stop(Signal::KILL).await;
    for group in GROUPS_OF_NODE_0 {
        assert_eq!(client.append(create_small_transfer(group, "pending")).await.unwrap().copies, 1);
        assert_eq!(client.list_pending_credits(group).await.unwrap().records.len(), 1);
    }
    fixture.write_archive(Signal::KILL, &["backup", "expected"]).await;
}

/// Compares the records, results and cursors of a cluster with those after `round_count` rounds.
async fn verify_history(fixture: &Fixture, client: &Client, round_count: u32) {
    for group in 0..GROUP_COUNT {
        let expected_records: Vec<Record> = load_messages(fixture, &format!("log-{}-{group}", round_count - 1));
        let mut records = read_retained_records(client, group).await;
        // The release that has written the fixture derives no events from its entries.
        records.iter_mut().for_each(|record| record.payment = None);
        assert_eq!(records[..expected_records.len()], expected_records, "group {group}");
        let cursors = client.list_cursors(ListCursorsRequest { group, ..Default::default() }).await.unwrap().cursors;
        for (name, holding) in CURSORS {
            let cursor = cursors.iter().find(|cursor| cursor.name == name).unwrap();
            assert_eq!((cursor.offset, cursor.holding), (expected_records[0].offset, holding), "group {group}");
        }
    }
    let describe_reply = |reply: AppendReply| (reply.first_offset, reply.payer_balance, reply.credit_sequences);
    for round in 0..round_count {
        let mut expected_replies = load_messages(fixture, &format!("replies-{round}")).into_iter();
        for request in list_requests(round) {
            let reply = client.append(request).await.unwrap();
            assert!(reply.deduplicated, "{reply:?}");
            assert_eq!(describe_reply(reply), describe_reply(expected_replies.next().unwrap()));
        }
    }
    let decline = client.append(create_small_transfer(0, "declined")).await.unwrap_err();
    assert_eq!((decline.code(), decline.deduplicated), (ErrorCode::Overdraft, true));
}

/// Voids the stored holds, sends the requests of one more round over the stored channels, and compares all balances.
async fn verify_balances(client: &Client, round_count: u32) {
    for (group, round) in (0..GROUP_COUNT).flat_map(|group| (0..round_count).map(move |round| (group, round))) {
        let request = AppendRequest::new_void(group, format!("open-{round}"));
        // The hold expires `MAX_HOLD_TIMEOUT_MS` after the fixture was written. That returns the amount too.
        let result = client.append(request.with_idempotency_key(format!("void-{round}"))).await;
        assert!(result.as_ref().err().is_none_or(|error| error.code() == ErrorCode::HoldNotOpen), "{result:?}");
    }
    for request in list_requests(ROUND_COUNT) {
        assert!(!client.append(request).await.unwrap().deduplicated);
    }
    for group in 0..GROUP_COUNT {
        let reply = client.append(create_small_transfer(group, "pending")).await.unwrap();
        assert_eq!(
            reply.deduplicated,
            GROUPS_OF_NODE_0.contains(&group) && round_count == ROUND_COUNT,
            "group {group}"
        );
    }
    wait_for_credits(client).await;
    let count = i64::from(round_count + 1);
    for group in 0..GROUP_COUNT {
        let has_one_hold = async || client.list_holds(group, "open-").await.unwrap().len() == 1;
        wait_until("the expiry of overdue holds", CONDITION_TIMEOUT, has_one_hold).await.unwrap();
    }
    let expected_balances = [
        ("alice", (65 - REJECTED_AMOUNT as i64) * count - HOLD_AMOUNT as i64 - 1),
        ("bank", -100 * count),
        ("bob", 30 * count + 1),
        ("shop", 5 * count),
    ];
    let expected_values =
        BTreeMap::from(expected_balances.map(|(key, balance)| (key.into(), balance.to_string().into())));
    let snapshot = client.read_snapshot("").await.unwrap();
    let trial_balance = snapshot.compute_trial_balance();
    assert_eq!(trial_balance.compute_total(), 0, "{trial_balance}");
    for group in snapshot.groups {
        assert_eq!(
            BTreeMap::from_iter(group.records.into_iter().map(|record| (record.key, record.value))),
            expected_values
        );
        assert_eq!(group.holds.iter().filter(|hold| hold.amount == REJECTED_AMOUNT).count() as i64, count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transfers_of_format_5_are_recovered_from_their_tails_and_restored_from_their_backup() {
    check_transfer_fixture(5).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transfers_of_format_6_are_recovered_from_their_tails_and_restored_from_their_backup() {
    check_transfer_fixture(6).await;
}

/// Finalizes the upgrade, and puts the accounts of the previous release into a ledger.
async fn declare_ledger_of_old_accounts(fixture: &Fixture, client: &Client) {
    let error = client.declare_ledger("alice").await.unwrap_err();
    assert!(error.is_not_applied() && error.message.contains("finalize-upgrade"), "{error}");
    fixture.cluster.require_success(Release::Current, FINALIZE_COMMAND).await;
    let is_declared = async || client.declare_ledger("alice").await.is_ok();
    wait_until("the declaration", CONDITION_TIMEOUT, is_declared).await.unwrap();
    assert!(client.append(create_small_transfer(0, "pending")).await.unwrap().deduplicated);
    let error = client.append(create_small_transfer(0, "outward")).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::InvalidArgument, "{error}");
    let payment = AppendRequest::new_transfer(Payer::new("alice"), [Credit::new("alice", 1).with_group(1)]);
    let payment = AppendRequest { group: Some(0), credit_wait_ms: 50_000, ..payment.with_idempotency_key("inside") };
    let reply = client.append(payment).await.unwrap();
    assert_eq!(reply.credit_states().next(), Some(twinlog_client::CreditState::Applied));
}

async fn check_transfer_fixture(format_version: u32) {
    if env::var_os(FIXTURE_WRITER_VARIABLE).is_some() {
        write_fixture(reserve_fixture(format_version).await).await;
    }
    let mut fixture = reserve_fixture(format_version).await;
    fixture.unpack_archive();
    // The last round of the groups of node 2 then exists only in the tails on node 0.
    fs::remove_dir_all(&fixture.cluster.nodes[2].data_directory).unwrap();
    fixture.start_processes().await;
    fixture.cluster.abandon_storage(2).await;
    if format_version < 6 {
        // After a migration, a node with an empty directory can read the witness store only after this step of the manual.
        fixture.cluster.require_success(Release::Current, FINALIZE_COMMAND).await;
    }
    let metadata = fixture.connect_client().await.get_metadata();
    for group in (0..GROUP_COUNT).filter(|group| !GROUPS_OF_NODE_0.contains(group)) {
        let peer_node_id = metadata.list_placed_nodes(group).find(|&node_id| node_id != 2).unwrap();
        let command = format!(
            "cluster recover --group {group} --keep-node {peer_node_id} --accept-data-loss --skip-repair --timeout 2m"
        );
        fixture.cluster.require_success(Release::Current, &command).await;
    }
    fixture.cluster.wait_until_paired("").await;
    fixture.cluster.require_success(Release::Current, "credits repair").await;
    let client = fixture.connect_client().await;
    verify_history(&fixture, &client, ROUND_COUNT).await;
    verify_balances(&client, ROUND_COUNT).await;
    let access_lists = fixture.cluster.require_success(Release::Current, "cluster access list").await;
    assert!(["points", "credit", "loyalty/"].iter().all(|word| access_lists.contains(word)), "{access_lists}");
    if format_version == 6 {
        declare_ledger_of_old_accounts(&fixture, &client).await;
    }
    fixture.cluster.assert_no_decoding_failure();

    let restored_cluster = TestCluster::start(2, GROUP_COUNT).await;
    restored_cluster.run_successfully("cluster retention --idempotency-window 100years");
    restored_cluster.run_successfully(&format!("backup restore --from {}", get_path(&fixture, "backup").display()));
    let client = restored_cluster.connect_client().await;
    verify_history(&fixture, &client, BACKUP_ROUND_COUNT).await;
    verify_balances(&client, BACKUP_ROUND_COUNT).await;
    verify_archive(&restored_cluster, &client, get_path(&fixture, "backup").to_str().unwrap()).await;
}

/// Compacts the backup at `url`, from which `cluster` is restored, and reads it after a trim.
async fn verify_archive(cluster: &TestCluster, client: &Client, url: &str) {
    let output = crate::support::run_program(&["backup", "compact", "--from", url, "--before", "0s"]);
    assert!(output.status.success(), "{output:?}");
    let query = "history alice --group 0 --json";
    let expected_output = cluster.run_successfully(query);
    let records = read_retained_records(client, 0).await;
    let before_offset = records.iter().filter(|record| record.key == "alice").nth(3).unwrap().offset;
    for (name, holding) in CURSORS {
        cluster.run_successfully(&format!("cursor delete {name}{}", if holding { " --holding" } else { "" }));
    }
    let generation = client
        .get(GetRequest { group: Some(0), ..GetRequest::new(["alice"]) })
        .await
        .unwrap()
        .header
        .unwrap()
        .generation;
    client.trim(TrimRequest { before_offset, generation, ..Default::default() }).await.unwrap();
    assert_ne!(cluster.run_successfully(query), expected_output);
    let find_changes = |output: &str| serde_json::from_str::<serde_json::Value>(output).unwrap()["changes"].take();
    let (changes, expected) =
        (find_changes(&cluster.run_successfully(&format!("{query} --backup {url}"))), find_changes(&expected_output));
    // The backup also has records that the fixture had trimmed, but not yet compacted.
    assert!(changes.as_array().unwrap().starts_with(expected.as_array().unwrap()), "{changes}, expected {expected}");
}

/// A running copier of release 0.5.0 reads the last file of a chain before it adds one, which would have no extension.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continued_backup_of_release_0_5_ends_in_a_file_that_it_cannot_read() {
    let mut fixture = reserve_fixture(5).await;
    fixture.unpack_archive();
    fixture.start_processes().await;
    fixture.cluster.wait_until_paired("").await;
    let backup_path = get_path(&fixture, "backup");
    let has_first_version = || {
        let paths = fs::read_dir(backup_path.join("log/0000")).unwrap().map(|entry| entry.unwrap().path());
        let last_path = paths.filter(|path| path.extension().is_some_and(|extension| extension == "parquet")).max();
        // The footer has the length of each key before it.
        let key = b"\x10twinlog.manifest";
        fs::read(last_path.unwrap()).unwrap().windows(key.len()).any(|bytes| bytes == key)
    };
    assert!(has_first_version());
    for command in ["backup run --once --timeout 2m --to", "backup verify --from"] {
        fixture.cluster.require_success(Release::Current, &format!("{command} {}", backup_path.display())).await;
    }
    assert!(!has_first_version());
}
