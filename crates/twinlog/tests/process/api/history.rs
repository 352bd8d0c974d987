//! Statements, and reads from a time.

use std::time::Duration;

use super::shell::Shell;
use super::*;

/// Returns the timestamp of `request`'s first record, which is above that of every earlier record.
async fn append_later(client: &Client, request: AppendRequest) -> u64 {
    tokio::time::sleep(Duration::from_millis(20)).await;
    let reply = client.append(AppendRequest { group: Some(0), ..request }).await.unwrap();
    client.read(create_read(reply.first_offset)).await.unwrap().records[0].timestamp
}

pub fn create_transfer(
    id: &'static str,
    funding: Funding,
    credits: &[(u32, &'static str, u64)],
    new_hold: Option<NewHold>,
) -> AppendRequest {
    let credits = credits.iter().map(|&(group, key, amount)| Credit {
        group: Some(group),
        key: key.into(),
        amount,
        ..Default::default()
    });
    let transfer = Transfer { funding: Some(funding), credits: credits.collect(), new_hold, ..Default::default() };
    AppendRequest { transfer: Some(transfer.into()), credit_wait_ms: 50_000, ..AppendRequest::default() }
        .with_idempotency_key(id)
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_has_every_kind_of_change_and_reports_a_trim() {
    let shell = Shell::new(start_without_failover(2, 2, &[]).await);
    let (cluster, client) = (&shell.cluster, shell.cluster.connect_client().await);
    let create_payer = |key: &'static str| Funding::Payer(Payer { key: key.into(), minimum: i64::MIN });
    append_later(&client, create_put("alice", 10)).await;
    let deposit = create_transfer("deposit", create_payer("bank"), &[(0, "alice", 100)], None);
    client.append(AppendRequest { group: Some(1), ..deposit }).await.unwrap();
    let payment = create_transfer("pay", create_payer("alice"), &[(1, "shop", 20), (0, "fee", 1)], None);
    let payment_ms = append_later(&client, payment).await;
    let hold = NewHold::new("h1", 50, Duration::from_secs(3600));
    append_later(&client, create_transfer("hold", create_payer("alice"), &[], Some(hold))).await;
    let capture = create_transfer("capture", Funding::HoldId("h1".into()), &[(1, "hotel", 30)], None);
    let capture_ms = append_later(&client, capture).await;
    append_later(&client, create_append([NewRecord::delete("alice"), NewRecord::put("bob", "1")])).await;
    append_later(&client, create_append([NewRecord::add_to_balance("alice", 5, None).with_header("memo", "a\tb")]))
        .await;

    let list_rows = |options: &str| {
        let output = shell.get_text(format!("history alice --group 0 {options}").trim());
        output.lines().map(|line| line.splitn(3, '\t').last().unwrap().to_owned()).collect::<Vec<_>>()
    };
    let expected_rows = [
        "+5\t5\tmemo=a\\tb",
        "(delete)\t\t",
        "+20\t59\tclosed hold h1 of 50, 30 to hotel in group 1, idempotency key capture",
        "-50\t39\tnew hold h1 of 50, idempotency key hold",
        "-21\t89\t20 to shop in group 1, 1 to fee in group 0, idempotency key pay",
        "+100\t110\tcredit 1 from group 1, payer bank, reference deposit",
        "(put)\t10\t",
    ];
    assert_eq!(list_rows(""), expected_rows);
    assert_eq!(list_rows("--count 2"), expected_rows[..2]);
    assert_eq!(list_rows(&format!("--from-time {payment_ms} --to-time {capture_ms}")), expected_rows[3..5]);
    assert_eq!(list_rows("--from-time 2000-01-01 --to-time 2000-01-01T00:00:01Z"), [""; 0]);

    let request = HistoryRequest { group: Some(0), ..HistoryRequest::new("alice") };
    let expected_changes = client.get_history(request.clone()).await.unwrap().changes;
    let mut cursor = None;
    for (node_id, expected_page) in [0, 1, 0].into_iter().zip(expected_changes.chunks(3)) {
        let request = HistoryRequest { cursor, max_changes: 3, ..request.clone() };
        let page = connect_stub(cluster, node_id).history(request).await.unwrap().into_inner();
        assert_eq!(page.changes, expected_page);
        cursor = page.next_cursor;
    }
    assert_eq!(cursor, None);
    let cursor = Some(HistoryCursor { generation: 2, start_offset: 0, end_offset: 5 });
    assert_refused(
        client.get_history(HistoryRequest { cursor, ..request.clone() }).await,
        ErrorCode::GenerationMismatch,
    );
    for invalid_request in [HistoryRequest::new(""), HistoryRequest { from_time: 2, to_time: 1, ..request }] {
        assert_refused(client.get_history(invalid_request).await, ErrorCode::InvalidArgument);
    }

    let before_offset = expected_changes[3].record.as_ref().unwrap().offset;
    client.trim(TrimRequest { before_offset, ..Default::default() }).await.unwrap();
    for (from_time, expected_count, is_trimmed) in [(0, 4, true), (payment_ms, 4, true), (capture_ms, 3, false)] {
        let output = shell.get_json(&format!("history alice --group 0 --from-time {from_time}"));
        assert_eq!(
            (output["changes"].as_array().unwrap().len(), &output["trimmed"]),
            (expected_count, &is_trimmed.into())
        );
        assert_eq!(output["changes"][2]["closed_hold"]["id"], "h1");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_and_subscriptions_start_at_a_time() {
    let shell = Shell::new(start_without_failover(2, 2, &[]).await);
    let (cluster, client) = (&shell.cluster, shell.cluster.connect_client().await);
    let first_ms = append_later(&client, create_put("key", "first")).await;
    let from_time = append_later(&client, create_put("key", "second")).await;
    for node_id in 0..2 {
        let mut stub = connect_stub(cluster, node_id);
        let page = stub.read(ReadRequest { from_time, ..create_read(0) }).await.unwrap().into_inner();
        assert_eq!(list_values(&page.records), ["second"]);
    }
    for command in ["read", "tail"] {
        let output = shell.get_text(&format!("{command} --group 0 --count 1 --from-time {from_time}"));
        assert!(output.contains("second"), "{output}");
    }

    let request = SubscribeRequest { from_time: from_time + 1, ..Default::default() };
    let mut stream = connect_stub(cluster, 1).subscribe(request).await.unwrap().into_inner();
    assert_eq!(stream.message().await.unwrap().unwrap().records, []);
    let mut subscription = client.subscribe(request);
    let (page, _) = tokio::join!(subscription.receive_records(), append_later(&client, create_put("key", "third")));
    assert_eq!(list_values(&page.unwrap().unwrap().records), ["third"]);
    let mut records = Vec::new();
    while records.is_empty() {
        records = stream.message().await.unwrap().unwrap().records;
    }
    assert_eq!(list_values(&records), ["third"]);

    client.trim(TrimRequest { before_offset: 1, ..Default::default() }).await.unwrap();
    assert_refused(
        client.read(ReadRequest { from_time: first_ms, ..create_read(0) }).await,
        ErrorCode::OffsetOutOfRange,
    );
    let page = client.read(ReadRequest { from_time: from_time + 1, ..create_read(0) }).await.unwrap();
    assert_eq!(list_values(&page.records), ["third"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_under_load_have_every_acknowledged_change_through_the_loss_of_the_leader() {
    let cluster = start_with_settings(&[], ClusterSetup::default()).await;
    let (client, acknowledged_balance) = (cluster.connect_client().await, std::cell::Cell::new(0));
    let write_payments = async || loop {
        let records = [NewRecord::add_to_balance("alice", 1, None), NewRecord::put("", vec![0; 2000])];
        let reply = client.append(create_append(records)).await.unwrap();
        acknowledged_balance.set(acknowledged_balance.get().max(reply.balances[0]));
    };
    let read_statements = async {
        for round in 1..=3 {
            while acknowledged_balance.get() < 300 * round {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let mut request = HistoryRequest { group: Some(0), ..HistoryRequest::new("alice") };
            let (min_balance, mut balances) = (acknowledged_balance.get(), Vec::new());
            while balances.is_empty() || request.cursor.is_some() {
                let page = client.get_history(request.clone()).await.unwrap();
                if round == 2 && request.cursor.is_none() {
                    cluster.inject(&format!("kill --target node:{}", page.header.unwrap().leader_node_id)).await;
                }
                balances.extend(page.changes.into_iter().map(|change| change.record.unwrap().parse_balance().unwrap()));
                request.cursor = page.next_cursor;
            }
            assert_eq!(balances, Vec::from_iter((1..=balances[0].max(min_balance)).rev()));
        }
    };
    tokio::select! {
        () = read_statements => {}
        _ = futures::future::join_all((0..16).map(|_| write_payments())) => unreachable!("the writers never end"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_of_a_closed_account_has_the_ends_of_its_holds() {
    let shell = Shell::new(start_without_failover(2, 1, &[]).await);
    let client = shell.cluster.connect_client().await;
    client.append(create_put("alice", 100)).await.unwrap();
    for id in ["h1", "h2"] {
        shell.get_text(&format!("hold create {id} --from alice --amount 50 --expires-in 1h --idempotency-key {id}"));
    }
    client.append(create_append([NewRecord::delete("alice")])).await.unwrap();
    shell.get_text("hold capture h1 --from alice --to shop --amount 50 --idempotency-key capture");
    shell.get_text("hold void h2 --from alice --idempotency-key void");

    let changes = client.get_history(HistoryRequest::new("alice")).await.unwrap().changes;
    let [void, capture, deletion, ..] = &changes[..] else { panic!("{changes:?}") };
    assert_eq!((&void.closed_hold.as_ref().unwrap().id[..], void.new_hold.as_ref().unwrap().amount), (&b"h2"[..], 50));
    assert_eq!(
        (&capture.closed_hold.as_ref().unwrap().id[..], &capture.credits[0].key[..]),
        (&b"h1"[..], &b"shop"[..])
    );
    assert_eq!((&deletion.closed_hold, changes.len()), (&None, 6));
    assert_eq!(get_key(&client, "alice").await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_of_a_closed_account_has_a_rejected_remainder_beside_a_new_hold() {
    let shell = Shell::new(start_without_failover(2, 1, &[]).await);
    let client = shell.cluster.connect_client().await;
    client.append(create_put("alice", 100)).await.unwrap();
    shell.get_text("hold create h --from alice --amount 50 --expires-in 1h --idempotency-key hold");
    client.append(create_append([NewRecord::delete("alice")])).await.unwrap();
    shell.get_text(
        "hold capture h --from alice --to shop --amount 10 --keep 15 --expires-in 1h --idempotency-key capture",
    );

    let change = client.get_history(HistoryRequest::new("alice")).await.unwrap().changes.remove(0);
    let credits = Vec::from_iter(change.credits.iter().map(|credit| (credit.group, &credit.key[..], credit.amount)));
    assert_eq!(credits, [(Some(0), &b"alice"[..], 25), (Some(0), &b"shop"[..], 10)]);
    assert_eq!(change.new_hold.unwrap().amount, 15);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "expected failure: the end of a hold logs no record of a key whose value is no balance"]
async fn statement_of_a_key_without_a_balance_has_the_capture_of_its_hold() {
    let shell = Shell::new(start_without_failover(2, 1, &[]).await);
    let client = shell.cluster.connect_client().await;
    client.append(create_put("alice", 100)).await.unwrap();
    shell.get_text("hold create h --from alice --amount 50 --expires-in 1h --idempotency-key hold");
    client.append(create_append([NewRecord::put("alice", "closed")])).await.unwrap();
    shell.get_text("hold capture h --from alice --to shop --amount 50 --idempotency-key capture");

    let changes = client.get_history(HistoryRequest::new("alice")).await.unwrap().changes;
    assert_eq!(changes[0].closed_hold.as_ref().map(|hold| &hold.id[..]), Some(&b"h"[..]));
}
