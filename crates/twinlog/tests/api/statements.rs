//! `History`, and reads from a time.

use std::time::{Duration, UNIX_EPOCH};

use crate::shell::Shell;
use crate::*;

/// Adds 1, 2 and so on to the balance `alice`, each in a later millisecond, at the odd offsets of group 0.
async fn append_payments(client: &Client, payment_count: i64, detail_bytes: usize) {
    for delta in 1..=payment_count {
        let records = [NewRecord::put("", vec![b'x'; detail_bytes]), NewRecord::add_to_balance("alice", delta, None)];
        client.append(create_append(records)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

fn create_history(key: &'static str, max_records: u32) -> HistoryRequest {
    HistoryRequest { group: Some(0), max_records, ..HistoryRequest::new(key) }
}

async fn read_history(client: &Client, mut request: HistoryRequest) -> (Vec<Record>, HistoryEnd) {
    let mut records = Vec::new();
    loop {
        let mut page = client.history(request.clone()).await.unwrap();
        records.append(&mut page.records);
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return (records, page.end());
        }
    }
}

#[tokio::test]
async fn history_and_times_match_the_log_in_memory_and_on_disk() {
    let cluster = start_with_settings(&["storage.checkpoint_mb=1"], ClusterSetup::default()).await;
    let client = cluster.connect_client().await;
    append_payments(&client, 250, 12_000).await;
    let leader_node_id = find_leader(&client).await;
    let has_checkpoint =
        async || !cluster.fetch_page(leader_node_id as usize, "/metrics").await.contains("storage_checkpoints_total 0");
    twinlog_harness::wait::wait_until("a checkpoint", CONDITION_TIMEOUT, has_checkpoint).await.unwrap();
    let log = read_log(&client, 0).await;
    let changes: Vec<_> = log.iter().rev().step_by(2).cloned().collect();
    for max_records in [0, 7, 1000] {
        assert_eq!(
            read_history(&client, create_history("alice", max_records)).await,
            (changes.clone(), HistoryEnd::Absent)
        );
    }
    let mut stub = connect_stub(&cluster, 1 - leader_node_id);
    assert_eq!(stub.history(create_history("alice", 0)).await.unwrap().into_inner().records, changes[..100]);
    for from_time in log.iter().step_by(14).flat_map(|record| [record.timestamp, record.timestamp + 1]) {
        let reply = stub.read(ReadRequest { from_time, max_records: 2, ..Default::default() }).await.unwrap();
        assert_eq!(reply.get_ref().records.first(), log.iter().find(|record| record.timestamp >= from_time));
    }

    for offset in [2, 498, 500] {
        let cursor = Some(HistoryCursor { generation: 1, offset });
        let result = client.history(HistoryRequest { cursor, ..create_history("alice", 0) }).await;
        assert_refused(result, ErrorCode::InvalidArgument);
    }
    assert_refused(client.history(create_history("alice", 1001)).await, ErrorCode::InvalidArgument);
    for (before_offset, change_count) in [(100, 200), (500, 1)] {
        client.trim(TrimRequest { before_offset, ..Default::default() }).await.unwrap();
        let expected = (changes[..change_count].to_vec(), HistoryEnd::Trimmed);
        assert_eq!(read_history(&client, create_history("alice", 0)).await, expected);
    }
}

#[tokio::test]
async fn subscriptions_skip_the_records_before_a_future_time() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    append_payments(&client, 1, 0).await;
    let from_time = read_log(&client, 0).await[0].timestamp + 300;
    let request = SubscribeRequest { from_time, ..Default::default() };
    let mut stream = connect_stub(&cluster, 0).subscribe(request.clone()).await.unwrap().into_inner();
    let mut subscription = client.subscribe(request);
    let first_reply = tokio::spawn(async move { subscription.receive_records().await.unwrap().unwrap() });
    let mut expected = Vec::new();
    while expected.len() < 10 {
        append_payments(&client, 5, 0).await;
        expected = read_log(&client, 0).await;
        expected.retain(|record| record.timestamp >= from_time);
    }
    assert_eq!(first_reply.await.unwrap().records[0], expected[0]);
    let mut records = Vec::new();
    while records.len() < expected.len() {
        records.extend(stream.message().await.unwrap().unwrap().records);
    }
    assert_eq!(records, expected);
}

#[tokio::test]
async fn commands_print_a_statement_and_say_where_it_ends() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    append_payments(&client, 3, 1).await;
    let time = UNIX_EPOCH + Duration::from_millis(read_log(&client, 0).await[5].timestamp);
    let utc_text = humantime::format_rfc3339_millis(time).to_string();
    let local_text =
        humantime::format_rfc3339_millis(time + Duration::from_secs(7200)).to_string().replace('Z', "+02:00");
    assert_eq!(shell.get_text("history alice --group 0 --count 1"), format!("5\t{utc_text}\t+3\t6\n"));
    for text in [utc_text, local_text] {
        assert_eq!(shell.get_text(&format!("read --group 0 --from-time {text}")), "4\t\tx\n5\talice\t6\n");
    }
    assert_eq!(shell.get_text("read --group 0 --from-time 2999-01-01T00:00:00Z"), "");
    shell.assert_fails("read --group 0 --from-time 2027-01-08", "expected a time with its zone");
    shell.assert_fails("history nobody --group 0", "key nobody is not in group 0");

    shell.get_text("trim --group 0 --before 2");
    let get_warning = |command| convert_to_text(&shell.run_with_input(command, b"").stderr);
    assert!(get_warning("history alice --group 0").contains("earlier changes are trimmed"));
    assert!(get_warning("read --group 0 --from-time 1970-01-01T00:00:00Z").contains("before offset 2 are trimmed"));
    shell.get_text("append --key bob 50");
    shell.get_text("append --key bob --add 5");
    let history = shell.get_json("history bob");
    assert_eq!(
        [&history["records"][0]["value"], &history["records"][1]["value"], &history["end"]],
        ["55", "50", "UNLINKED"]
    );
}
