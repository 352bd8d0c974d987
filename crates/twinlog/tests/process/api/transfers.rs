//! Transfers, holds and snapshots, through generated stubs, the Rust client and the command line.

use std::time::Duration;

use twinlog_tools::wait::wait_until;

use crate::api::shell::Shell;
use crate::api::*;

const WAIT_MS: u32 = 50_000;

async fn get_balance(client: &Client, group: u32, key: &'static str) -> Option<i64> {
    let reply = client.get(GetRequest { group: Some(group), ..GetRequest::new([key]) }).await.unwrap();
    reply.results[0].record.as_ref()?.parse_balance()
}

/// Returns a transfer from the external account of group 0.
fn create_deposit(idempotency_key: impl ToString, credits: impl IntoIterator<Item = Credit>) -> AppendRequest {
    let request = AppendRequest::new_transfer(Payer::new_external("bank"), credits);
    AppendRequest {
        group: Some(0),
        credit_wait_ms: WAIT_MS,
        ..request.with_idempotency_key(idempotency_key.to_string())
    }
}

/// Returns another group that has `node_count` nodes in common with group 0.
pub(super) fn find_group_with_shared_nodes(metadata: &ClusterMetadata, node_count: usize) -> u32 {
    let list_node_ids = |group: u32| metadata.groups[group as usize].list_node_ids();
    let count_shared_nodes =
        |group| list_node_ids(group).filter(|id| list_node_ids(0).any(|other| other == *id)).count();
    (1..8).find(|group| count_shared_nodes(*group) == node_count).unwrap()
}

#[tokio::test]
async fn generated_stub_of_any_node_credits_every_group_once() {
    let cluster = start_without_failover(4, 8, &[]).await;
    let client = cluster.connect_client().await;
    for (index, node_id) in [0, 1, 2, 3, 3, 2, 1, 0].into_iter().enumerate() {
        let mut stub = connect_stub(&cluster, node_id);
        let credits = (0..8).map(|group| Credit::new("shop", 5).with_group(group).with_header("order", "17"));
        let mut request = tonic::Request::new(create_deposit(index % 4, credits));
        request.set_timeout(CONDITION_TIMEOUT);
        let reply = stub.append(request).await.unwrap().into_inner();
        assert_eq!(Vec::from_iter(reply.credit_states()), [CreditState::Applied; 8]);
        assert_eq!((reply.deduplicated, reply.payer_balance), (index >= 4, Some(-40 * (index as i64 % 4 + 1))));
        let list = stub.list_credits(ListCreditsRequest::default()).await.unwrap().into_inner();
        let seal = stub.seal(SealRequest { logical_time: list.logical_time, ..Default::default() }).await.unwrap();
        assert!(seal.into_inner().end_offset >= list.end_offset);
    }
    for group in 0..8 {
        assert_eq!(get_balance(&client, group, "shop").await, Some(20));
        let credit = read_log(&client, group).await.into_iter().find(|record| record.key == "shop").unwrap();
        assert_eq!((credit.source_group, credit.delta, &credit.headers[0].value[..]), (Some(0), Some(5), &b"17"[..]));
    }
}

#[tokio::test]
async fn unavailable_group_delays_only_its_own_credits() {
    let cluster = TestCluster::start(4, 8).await;
    let client = cluster.connect_client().await;
    let metadata = client.get_metadata();
    let stopped_group = find_group_with_shared_nodes(&metadata, 0);
    let running_group = find_group_with_shared_nodes(&metadata, 2);
    for node_id in metadata.groups[stopped_group as usize].list_node_ids() {
        cluster.inject(&format!("pause --target node:{node_id}")).await;
    }

    let credits = [stopped_group, running_group].map(|group| Credit::new("shop", 5).with_group(group));
    let request = create_deposit("both", credits.clone());
    let reply = client.append(AppendRequest { credit_wait_ms: 100, ..request.clone() }).await.unwrap();
    assert_eq!(reply.credit_states().next(), Some(CreditState::Pending));
    let reply = client.append(create_deposit("one", [credits[1].clone()])).await.unwrap();
    assert_eq!(Vec::from_iter(reply.credit_states()), [CreditState::Applied]);
    assert_eq!(get_balance(&client, running_group, "shop").await, Some(10));
    let is_one_credit_old = |status: &twinlog_cluster::ClusterStatus| {
        status.transfers.pending_credit_count == 1 && status.transfers.oldest_pending_credit_age_ms >= 100
    };
    cluster.wait_for_status("one pending credit", is_one_credit_old).await;
    let metrics = cluster.fetch_monitoring_page(find_leader(&client).await as usize, "/metrics").await;
    assert!(metrics.contains("\ntwinlog_pending_credits 1"), "{metrics}");
    let output = convert_to_text(&cluster.run_command(&["credits", "pending", "--group", "0"]).stdout);
    assert!(output.contains(&format!("5 to shop in group {stopped_group}\n")), "{output}");
    let hold = NewHold::new("order", 30, Duration::from_secs(3600));
    client.append(create_deposit("hold", []).with_hold(hold)).await.unwrap();
    let end_offset = client.get_offset_range(0).await.unwrap().end.to_string();
    assert!(cluster.run_command(&["trim", "--group", "0", "--before", &end_offset]).status.success());
    let export = convert_to_text(&cluster.run_command(&["export", "--group", "0"]).stdout);
    assert_eq!([r#"{"hold":"#, r#"{"outbox":"#].map(|row| export.matches(row).count()), [1, 1], "{export}");

    cluster.heal_faults().await.unwrap();
    assert_eq!(Vec::from_iter(client.append(request).await.unwrap().credit_states()), [CreditState::Applied; 2]);
    assert_eq!(get_balance(&client, stopped_group, "shop").await, Some(5));
}

/// Returns the first group that `node_id` leads, and that has no replica on `excluded_node_id`.
fn find_led_group(metadata: &ClusterMetadata, node_id: u32, excluded_node_id: u32) -> u32 {
    let mut placements = metadata.list_placements().filter(|(_, placement)| placement.primary_node_id == node_id);
    placements.find(|(_, placement)| placement.secondary_node_id != excluded_node_id).unwrap().0
}

/// Starts 8 nodes, injects `faults`, and requires that a credit from a group of node 4 reaches one of `destination_node_id`.
async fn assert_credit_arrives(settings: &[&str], faults: &[&str], destination_node_id: u32) {
    let cluster = start_without_controller(settings).await;
    let client = cluster.connect_client().await;
    let metadata = client.get_metadata();
    let source = find_led_group(&metadata, 4, destination_node_id);
    let credit = Credit::new("shop", 5).with_group(find_led_group(&metadata, destination_node_id, 4));
    for fault in faults {
        cluster.inject(fault).await;
    }
    let reply = client.append(AppendRequest { group: Some(source), ..create_deposit("one", [credit]) }).await.unwrap();
    assert_eq!(Vec::from_iter(reply.credit_states()), [CreditState::Applied]);
}

/// The controller would move the leaders away from a failed link.
async fn start_without_controller(settings: &[&str]) -> TestCluster {
    let node_settings = settings.iter().chain(&["controller.enabled=false"]).map(ToString::to_string).collect();
    TestCluster::start_with_options(&create_options(8, 32, ClusterSetup { node_settings, ..Default::default() })).await
}

#[tokio::test]
async fn credits_pass_through_another_node_if_the_link_between_their_leaders_is_cut() {
    assert_credit_arrives(&[], &["cut --from node:4 --to node:6"], 6).await;
}

/// The relays of node 4 for node 1 are node 6 and then node 2. Node 6 reaches neither node 1 nor node 2.
#[tokio::test]
async fn credits_leave_a_relay_that_answers_but_has_no_route() {
    let faults = ["cut --from node:6 --to node:1", "cut --from node:6 --to node:2"];
    assert_credit_arrives(&["limits.max_mesh_nodes=4"], &faults, 1).await;
}

#[tokio::test]
async fn waits_for_an_unavailable_group_leave_capacity_for_other_calls() {
    for setting in ["limits.max_buffer_per_address_mb=24", "shard.max_pending_call_bytes=8000000"] {
        // A failover or a retry of the client would repeat the first transfer while the node's memory is short.
        let cluster = start_without_failover(4, 8, &[setting]).await;
        let client = cluster.connect_client().await;
        let (metadata, leader_node_id) = (client.get_metadata(), find_leader(&client).await);
        let stopped_group = find_group_with_shared_nodes(&metadata, 0);
        for node_id in metadata.groups[stopped_group as usize].list_node_ids() {
            cluster.inject(&format!("kill --target node:{node_id}")).await;
        }
        // Each transfer commits before the next is sent, so only the waits accumulate: 12 MB without a limit.
        let mut waits = Vec::new();
        for index in 0..48 {
            let mut request = create_deposit(index, [Credit::new("shop", 1).with_group(stopped_group)]);
            request.records = vec![NewRecord::put("", vec![0; 250_000])];
            let sender = client.clone();
            waits.push(tokio::spawn(async move {
                match index {
                    0 => {
                        AppendReply::try_from(sender.execute_on_node(leader_node_id, request, CONDITION_TIMEOUT).await)
                    }
                    _ => sender.append(request).await,
                }
            }));
            let is_debited = async || get_balance(&client, 0, "bank").await == Some(-index - 1);
            wait_until("the debit", Duration::from_millis(WAIT_MS.into()) / 2, is_debited).await.unwrap();
        }
        let reply = waits.pop().unwrap().await.unwrap().unwrap();
        assert_eq!(Vec::from_iter(reply.credit_states()), [CreditState::Pending]);
        assert!(!waits[0].is_finished(), "with {setting}, the first transfer does not wait");
    }
}

#[tokio::test]
async fn hold_expires_once_after_its_leader_has_crashed() {
    let cluster = TestCluster::start(2, 1).await;
    let client = cluster.connect_client().await;
    client.transfer("deposit", Payer::new_external("bank"), [Credit::new("alice", 100)]).await.unwrap();
    let hold = NewHold::new("order", 30, Duration::from_secs(1));
    let reply = client.create_hold("authorize", Payer::new("alice"), hold).await.unwrap();
    assert_eq!(reply.payer_balance, Some(70));
    cluster.inject(&format!("kill --target node:{}", reply.header.unwrap().leader_node_id)).await;
    let has_expired = async || client.get_hold(0, "order").await.unwrap().is_none();
    wait_until("the expiry", CONDITION_TIMEOUT, has_expired).await.unwrap();
    assert_refused(client.capture_hold("capture", 0, "order", [Credit::new("bob", 30)]).await, ErrorCode::HoldNotOpen);
    assert_refused(client.void_hold("void", 0, "order").await, ErrorCode::HoldNotOpen);
    assert_eq!(get_balance(&client, 0, "alice").await, Some(100));
}

#[tokio::test]
async fn commands_move_money_and_refuse_bad_input_without_a_change() {
    let shell = Shell::new(start_without_failover(2, 4, &[]).await);
    let assert_prints = |arguments: &str, expected_text: &str| {
        let text = shell.get_text(arguments);
        assert!(text.contains(expected_text), "{arguments}: {text}");
    };
    for (arguments, expected_text) in [
        ("transfer --from bank --external --to alice --amount 100 --idempotency-key 1 --wait 50s", ": applied"),
        ("transfer --from alice --to bob --amount 30 --idempotency-key 2", "payer's balance 70\n30 to bob in group"),
        ("transfer --from alice --to bob --amount 30 --idempotency-key 2 --wait 50s", "70 (the result of an earlier"),
        ("hold create a --from alice --amount 40 --expires-in 1h --idempotency-key 3", "payer's balance 30"),
        ("hold create b --from alice --amount 5 --expires-in 1h --idempotency-key 4", "payer's balance 25"),
        ("hold void b --from alice --idempotency-key 5", "copies 2"),
        (
            "hold capture a --from alice --to bob --amount 10 --keep 20 --expires-in 1h --idempotency-key 6 --wait 50s",
            "applied",
        ),
        ("hold get a --from alice", "a: 20 of alice until 2"),
        (
            "transfer --from alice --to nobody --amount 7 --require-existing --idempotency-key 7 --wait 50s",
            ": rejected",
        ),
        ("cluster status", "1 rejected"),
    ] {
        assert_prints(arguments, expected_text);
    }
    let nine_credits = " --to bob --amount 1".repeat(9);
    for (index, (arguments, expected_text)) in [
        ("transfer --from alice --to bob --amount 0", "expected a whole number from 1"),
        ("transfer --from alice --to bob --amount -1", "expected a whole number from 1"),
        ("transfer --from alice --to bob --amount 1.50", "expected a whole number from 1"),
        ("transfer --from alice --to bob --amount 9223372036854775808", "expected a whole number from 1"),
        ("transfer --from alice --to bob --amount 9223372036854775807 --to fee --amount 1", "the sum of the amounts"),
        ("transfer --from bank --external --to bob --amount 9223372036854775807", "BALANCE_OVERFLOW"),
        ("transfer --from alice --to bob --to fee --amount 1", "one --amount for each --to"),
        (&format!("transfer --from alice{nine_credits}"), "the credit count is 9"),
        ("transfer --from alice --to bob --amount 1 --to-group 4", "group 4 does not exist"),
        ("transfer --from alice --to bob --amount 34", "OVERDRAFT"),
        ("hold create a --from alice --amount 1 --expires-in 1h", "HOLD_EXISTS"),
        ("hold create c --from alice --amount 1 --expires-in 0s", "timeout_ms is 0"),
        ("hold capture a --from alice --to bob --amount 21", "HOLD_EXCEEDED"),
        ("hold capture b --from alice --to bob --amount 1", "HOLD_NOT_OPEN"),
        ("hold void unknown --from alice", "HOLD_NOT_OPEN"),
    ]
    .into_iter()
    .enumerate()
    {
        shell.assert_fails(&format!("{arguments} --idempotency-key bad-{index}"), expected_text);
    }
    shell.assert_fails("transfer --from alice --to bob --amount 31 --idempotency-key 2", "IDEMPOTENCY_MISMATCH");
    shell.assert_fails("transfer --from alice --to bob --amount 1 --idempotency-key=", "idempotency_key is empty");
    assert_prints("scan --all", "-27 in 3 accounts + 20 held + 7 rejected + 0 in transit = 0\n");
    assert_eq!(shell.get_text("hold list").lines().count(), 2);

    let rejected = shell.get_json("credits rejected");
    let refund =
        format!("credits refund {} --group {} --to alice", rejected["id"].as_str().unwrap(), rejected["group"]);
    assert_prints(&refund, "7 to alice");
    shell.assert_fails(&refund, "already refunded");
    wait_until("the refund", CONDITION_TIMEOUT, async || shell.get_text("get alice") == "40\n").await.unwrap();
    let sums = shell.get_json("scan --all --summary");
    assert_eq!([&sums["balance_sum"], &sums["rejected_sum"], &sums["total"]], [-20, 0, 0]);
    shell.get_text("append --key counter --add 1");
    let output = shell.run_with_input("scan --all --summary", b"");
    assert!(output.stdout.ends_with(b"= 1\n") && convert_to_text(&output.stderr).contains("--prefix"), "{output:?}");

    let group = &shell.get_json("locate alice")["group"];
    shell.get_text(&format!("export --group {group} --output export.jsonl"));
    shell.assert_fails(&format!("append --group {group} --records-file export.jsonl"), "would lose the money in holds");
}

/// Pays `credit`, and wipes both nodes of its group. Returns the groups that only those nodes had, and one of the nodes.
async fn lose_credit(cluster: &TestCluster, client: &Client, credit: &Credit) -> (Vec<String>, u32) {
    lose_payment(cluster, client, create_deposit("lost", [credit.clone()])).await
}

/// The same for the only credit of `request`, which group 0 pays.
pub(super) async fn lose_payment(cluster: &TestCluster, client: &Client, request: AppendRequest) -> (Vec<String>, u32) {
    let (metadata, group) = (client.get_metadata(), request.transfer.as_ref().unwrap().credits[0].group());
    let reply = client.append(AppendRequest { group: Some(0), credit_wait_ms: WAIT_MS, ..request }).await.unwrap();
    // The system record after the debit and its outbox record settles the credit.
    let is_settled = async || read_log(client, 0).await.len() as u64 > reply.first_offset + 2;
    wait_until("the settlement", CONDITION_TIMEOUT, is_settled).await.unwrap();
    let placement = metadata.groups[group as usize];
    for node_id in placement.list_node_ids() {
        cluster.inject(&format!("wipe --target node:{node_id}")).await;
    }
    cluster.heal_faults().await.unwrap();
    let is_lost = |group: &usize| {
        metadata.groups[*group].list_node_ids().all(|id| placement.list_node_ids().any(|other| other == id))
    };
    ((0..metadata.groups.len()).filter(is_lost).map(|group| group.to_string()).collect(), placement.primary_node_id)
}

#[tokio::test]
async fn recovery_fails_until_its_repair_succeeds_and_a_repeated_one_resumes_that() {
    let shell = Shell::new(TestCluster::start(4, 8).await);
    let (cluster, client) = (&shell.cluster, shell.cluster.connect_client().await);
    let group = find_group_with_shared_nodes(&client.get_metadata(), 0);
    let (lost_groups, node_id) = lose_credit(cluster, &client, &Credit::new("shop", 5).with_group(group)).await;
    let run_recovery = |groups: &[String], flag: &str| {
        let groups = groups.join(",");
        let command =
            format!("cluster recover --group {groups} --keep-node {node_id} --accept-data-loss --timeout 2m{flag}");
        shell.run_with_input(&command, b"")
    };
    let has_recovered_first_group = async || {
        let output = run_recovery(&lost_groups[..1], "");
        assert!(!output.status.success(), "{output:?}");
        convert_to_text(&output.stderr).contains("groups are unavailable, so no channel was compared")
    };
    wait_until("the first recovery", CONDITION_TIMEOUT, has_recovered_first_group).await.unwrap();
    let has_recovered = async || run_recovery(&lost_groups[1..], " --skip-repair").status.success();
    wait_until("the second recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();
    cluster.wait_for_status("all pairs", |status| status.is_fully_paired()).await;
    assert_eq!(get_balance(&client, group, "shop").await, None);

    let has_repaired = async || run_recovery(&lost_groups, "").status.success();
    wait_until("the repair", CONDITION_TIMEOUT, has_repaired).await.unwrap();
    assert_eq!(get_balance(&client, group, "shop").await, Some(5));
}

#[tokio::test]
async fn channel_to_a_group_that_has_lost_both_copies_stops_until_it_is_repaired() {
    let shell = Shell::new(TestCluster::start(4, 8).await);
    let (cluster, client) = (&shell.cluster, shell.cluster.connect_client().await);
    let group = find_group_with_shared_nodes(&client.get_metadata(), 0);
    let credit = Credit::new("shop", 5).with_group(group);
    let (lost_groups, node_id) = lose_credit(cluster, &client, &credit).await;
    let recovery = format!(
        "cluster recover --group {} --keep-node {node_id} --accept-data-loss --skip-repair --timeout 2m",
        lost_groups.join(",")
    );
    let has_recovered = async || shell.run_with_input(&recovery, b"").status.success();
    wait_until("the recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();

    cluster.wait_for_status("an unchecked group", |status| status.transfers.unchecked_group_count > 0).await;
    let request = create_deposit("later", [credit]);
    client.append(AppendRequest { credit_wait_ms: 0, ..request.clone() }).await.unwrap();
    cluster.wait_for_status("a stopped channel", |status| status.transfers.stopped_channel_count == 1).await;
    assert_eq!(get_balance(&client, group, "shop").await, None);
    assert!(shell.get_text("cluster status").contains("twinlog credits repair"));
    shell.assert_fails("credits repair --dry-run", "nothing was changed");
    assert!(shell.get_text("credits repair").contains(&format!("replay   5 to shop in group {group}")));
    assert!(shell.get_text("credits repair --all").starts_with("0 of 56 compared channels disagreed"));
    cluster.wait_for_status("no unchecked group", |status| status.transfers.unchecked_group_count == 0).await;
    assert_eq!(Vec::from_iter(client.append(request).await.unwrap().credit_states()), [CreditState::Applied]);
    assert_eq!(get_balance(&client, group, "shop").await, Some(10));
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_does_not_count_a_tail_as_the_second_replica() {
    let shell = Shell::new(TestCluster::start(4, 1).await);
    let client = shell.cluster.connect_client().await;
    let append_record = async |min_copies| {
        client
            .append(AppendRequest { min_copies, ..AppendRequest::new([NewRecord::put("order", "paid")]) })
            .await
            .unwrap()
    };
    let get_offsets = || {
        let output = shell.get_text("scan --all --json --timeout 60s");
        let mut lines = output.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let summary = lines.find(|line| line.get("key_count").is_some()).unwrap();
        ["two_copy_offset", "end_offset"].map(|name| summary[name].as_u64().unwrap())
    };
    append_record(2).await;
    wait_until("two copies", CONDITION_TIMEOUT, async || get_offsets() == [1, 1]).await.unwrap();
    shell.cluster.inject("kill --target rack-b").await;
    assert_eq!(append_record(1).await.copies, 1);
    let [two_copy_offset, end_offset] = get_offsets();
    assert!(two_copy_offset <= 1 && end_offset == 2, "{two_copy_offset}, {end_offset}");
}

#[tokio::test(flavor = "multi_thread")]
async fn credits_and_remainders_that_a_recovered_group_rejects_have_its_generation_in_their_ids() {
    let shell = Shell::new(TestCluster::start(2, 1).await);
    let client = shell.cluster.connect_client().await;
    client.append(create_put("alice", 100)).await.unwrap();
    shell.cluster.inject("kill --target node:1").await;
    client.append(create_put("lost", 1)).await.unwrap();
    let generation = shell.recover_group_from_node_1().await;

    let flags = "--from alice --timeout 2m --idempotency-key";
    let output = shell.get_text(&format!("transfer --to closed --amount 30 --require-existing {flags} order"));
    shell.get_text(&format!("hold create voided --amount 1 --expires-in 1h {flags} first"));
    client.append(create_append([NewRecord::delete("alice")])).await.unwrap();
    shell.get_text(&format!("hold void voided {flags} void"));

    let holds = client.list_holds(0, "rejected/").await.unwrap();
    let ids = Vec::from_iter(holds.iter().map(|hold| String::from_utf8_lossy(&hold.id)));
    assert!(ids.len() == 2 && ids.iter().all(|id| id.ends_with(&format!("/{generation}"))), "{ids:?}");
    let credit_index = holds.iter().position(|hold| hold.amount == 30).unwrap();
    assert!(output.trim_end().ends_with(&format!("held there as {}", ids[credit_index])), "{output}");
}

#[tokio::test]
async fn each_metric_family_has_one_type() {
    let metrics = TestCluster::start(2, 1).await.fetch_monitoring_page(0, "/metrics").await;
    let mut names = Vec::from_iter(metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()));
    names.sort_unstable();
    assert!(names.contains(&"twinlog_rejected_credits"), "{metrics}");
    assert_eq!(names.windows(2).find(|pair| pair[0] == pair[1]), None);
}
