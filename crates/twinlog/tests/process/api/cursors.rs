//! Named cursors: their calls, their hold on history, and `twinlog cursor`.

use std::io::{BufRead, BufReader, Read};
use std::net::Shutdown;
use std::os::{fd::OwnedFd, unix::net::UnixStream};
use std::time::Duration;

use twinlog_client::limits::{MAX_HOLDING_CURSORS, MAX_PLAIN_CURSORS};
use twinlog_tools::wait::wait_until;

use crate::api::shell::Shell;
use crate::api::*;

/// Returns a commit in group 0.
fn create_commit(name: &str, offset: u64) -> CommitCursorRequest {
    CommitCursorRequest { name: name.to_owned(), offset, ..Default::default() }
}

fn create_holding_commit(name: &str, offset: u64) -> CommitCursorRequest {
    CommitCursorRequest { holding: true, ..create_commit(name, offset) }
}

async fn append_records(client: &Client, record_count: usize) {
    client.append(create_append(vec![NewRecord::put("", "value"); record_count])).await.unwrap();
}

/// Returns `NAME=OFFSET@GENERATION` for each cursor of group 0.
async fn describe_cursors(client: &Client) -> Vec<String> {
    let cursors = client.list_cursors(ListCursorsRequest::default()).await.unwrap().cursors;
    cursors.iter().map(|cursor| format!("{}={}@{}", cursor.name, cursor.offset, cursor.generation)).collect()
}

#[tokio::test]
async fn cursors_move_forward_unless_rewound_and_survive_a_restart_and_a_rebuild() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    append_records(&client, 10).await;
    assert_refused(client.commit_cursor(create_commit("billing", 11)).await, ErrorCode::OffsetOutOfRange);
    for node_id in 0..2 {
        let mut stub = connect_stub(&cluster, node_id);
        assert_eq!(stub.commit_cursor(create_commit("billing", 7)).await.unwrap().into_inner().offset, 7);
        stub.commit_cursor(create_commit("unused", 1)).await.unwrap();
        let list = ListCursorsRequest { name: "unused".to_owned(), ..Default::default() };
        assert_eq!(stub.list_cursors(list).await.unwrap().into_inner().cursors.len(), 1);
        let deletion = DeleteCursorRequest { name: "unused".to_owned(), ..Default::default() };
        assert!(stub.delete_cursor(deletion.clone()).await.unwrap().into_inner().deleted);
        assert!(!client.delete_cursor(deletion).await.unwrap().deleted);
    }
    assert_eq!(client.commit_cursor(create_commit("billing", 3)).await.unwrap().offset, 7);
    let rewind = CommitCursorRequest { rewind: true, ..create_commit("billing", 3) };
    assert_eq!(client.commit_cursor(rewind).await.unwrap().offset, 3);
    client.commit_cursor(create_holding_commit("backup", 9)).await.unwrap();
    client.trim(TrimRequest { before_offset: 9, ..Default::default() }).await.unwrap();

    for fault in ["kill --target nodes", "wipe --target node:0", "wipe --target node:1"] {
        cluster.inject(fault).await;
        cluster.heal_faults().await.unwrap();
        cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
        assert_eq!(describe_cursors(&client).await, ["backup=9@1", "billing=3@1"], "after {fault}");
        let trim = TrimRequest { before_offset: 10, ..Default::default() };
        assert_refused(client.trim(trim).await, ErrorCode::HeldByCursor);
    }
}

#[tokio::test]
async fn invalid_combinations_of_consumer_arguments_exit_with_2() {
    let cluster = TestCluster::start(2, 2).await;
    for command in [
        "cursor set billing --to 5",
        "tail --all --from 5",
        "tail --all --from-time 2027-01-01",
        "tail --all --generation 1",
    ] {
        assert_eq!(cluster.run_command(&Vec::from_iter(command.split(' '))).status.code(), Some(2), "{command}");
    }
}

#[tokio::test]
async fn plain_cursors_cannot_exclude_move_or_delete_a_holding_one() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    append_records(&client, 10).await;
    for name in ["", "two words", "quote\"", "é", &"x".repeat(65)] {
        assert_refused(client.commit_cursor(create_commit(name, 0)).await, ErrorCode::InvalidArgument);
    }
    for index in 0..MAX_PLAIN_CURSORS {
        client.commit_cursor(create_commit(&format!("cursor-{index}"), 10)).await.unwrap();
    }
    assert_refused(client.commit_cursor(create_commit("further", 0)).await, ErrorCode::TooManyCursors);
    for index in 1..MAX_HOLDING_CURSORS {
        client.commit_cursor(create_holding_commit(&format!("hold-{index}"), 10)).await.unwrap();
    }
    assert_eq!(client.commit_cursor(create_holding_commit("cursor-0", 2)).await.unwrap().offset, 2);
    assert_refused(client.commit_cursor(create_holding_commit("cursor-1", 0)).await, ErrorCode::TooManyCursors);

    assert_refused(client.commit_cursor(create_commit("cursor-0", 5)).await, ErrorCode::InvalidArgument);
    let deletion = DeleteCursorRequest { name: "cursor-0".to_owned(), ..Default::default() };
    assert_refused(client.delete_cursor(deletion.clone()).await, ErrorCode::InvalidArgument);
    assert!(client.delete_cursor(DeleteCursorRequest { holding: true, ..deletion }).await.unwrap().deleted);
}

#[tokio::test]
async fn retention_stops_at_a_holding_cursor_and_passes_a_plain_one() {
    let setup = ClusterSetup { retention_bytes: Some(1), ..Default::default() };
    let cluster = start_with_settings(&["shard.maintenance_interval=100ms", "storage.checkpoint_mb=1"], setup).await;
    let client = cluster.connect_client().await;
    append_records(&client, 10).await;
    client.commit_cursor(create_commit("billing", 1)).await.unwrap();
    let wait_for_trim = async |previous_offset| {
        let is_trimmed = async || {
            client.append(create_append([NewRecord::put("", vec![0; 100_000])])).await.unwrap();
            client.get_offset_range(0).await.unwrap().start > previous_offset
        };
        wait_until("retention to trim the log", CONDITION_TIMEOUT, is_trimmed).await.unwrap();
        client.get_offset_range(0).await.unwrap().start
    };
    for (previous_offset, held_offset) in [(0, 4), (4, 6)] {
        client.commit_cursor(create_holding_commit("backup", held_offset)).await.unwrap();
        assert_eq!(wait_for_trim(previous_offset).await, held_offset);
    }
    let deletion = DeleteCursorRequest { name: "backup".to_owned(), holding: true, ..Default::default() };
    client.delete_cursor(deletion).await.unwrap();
    assert!(wait_for_trim(6).await >= 10);
}

#[tokio::test]
async fn commands_show_the_lag_and_protect_a_hold() {
    let shell = Shell::start().await;
    assert_eq!(shell.get_text("cursor list"), "no cursors\n");
    append_records(&shell.cluster.connect_client().await, 10).await;
    assert_eq!(shell.get_text("cursor set backup --holding --to start"), "set the cursor backup in 4 groups\n");
    shell.assert_fails("cursor set billing --to 8", "needs --group");
    shell.get_text("cursor set billing --to 8 --group 0");
    assert_eq!(shell.get_json("cursor list billing")["groups"][0]["offset"], 8);
    shell.assert_fails("cursor list unknown", "the cursor unknown does not exist");

    shell.assert_fails("trim --group 0 --before 3", "offset 0 of the holding cursor backup");
    shell.get_text("cursor set backup --holding --to 9 --group 0");
    shell.get_text("trim --group 0 --before 9");
    for command in ["cursor list", "cluster status"] {
        let cursors = &shell.get_json(command)["cursors"];
        assert_eq!([&cursors[0]["name"], &cursors[1]["name"]], ["backup", "billing"]);
        assert_eq!([&cursors[0]["lag_records"], &cursors[1]["lag_records"]], [1, 2]);
        assert!(cursors[0]["lag_ms"].as_u64().unwrap() > 0, "{cursors}");
        assert!(shell.get_text(command).contains("a trim has passed it in 1 groups"));
    }
    let metrics = shell.cluster.fetch_monitoring_page(0, "/metrics").await
        + &shell.cluster.fetch_monitoring_page(1, "/metrics").await;
    let has_lag = |line: &str| {
        line.starts_with("twinlog_cursor_lag_records{") && line.ends_with(r#"cursor="backup",holding="true"} 1"#)
    };
    assert!(metrics.lines().any(has_lag), "{metrics}");

    shell.assert_fails("cursor delete backup", "pass --holding");
    assert_eq!(shell.get_json("cursor delete backup --holding")["group_count"], 4);
    shell.get_text("trim --group 0 --before 10");
}

#[tokio::test]
async fn forced_recovery_leaves_the_cursor_of_the_surviving_log_with_its_generation() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    append_records(&client, 5).await;
    client.commit_cursor(create_commit("billing", 4)).await.unwrap();
    shell.cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    shell.cluster.inject("kill --target node:1").await;
    append_records(&client, 5).await;
    client.commit_cursor(create_commit("billing", 9)).await.unwrap();
    let generation = shell.recover_group_from_node_1().await;

    assert_eq!(describe_cursors(&client).await, ["billing=4@1"]);
    assert_refused(client.commit_cursor(create_commit("billing", 5)).await, ErrorCode::GenerationMismatch);
    shell.get_text("cursor set billing --to stored --group 0");
    assert_eq!(describe_cursors(&client).await, [format!("billing=4@{generation}")]);
}

#[tokio::test]
async fn late_attempt_undoes_no_later_call() {
    let cluster = start_without_failover(2, 1, &[]).await;
    let client = cluster.connect_client().await;
    append_records(&client, 10).await;
    let commit = Request::from(create_holding_commit("archive", 9));
    let rewind = Request::from(CommitCursorRequest { rewind: true, ..create_holding_commit("archive", 0) });
    let deletion = Request::from(DeleteCursorRequest { name: "archive".into(), holding: true, ..Default::default() });
    let execute = async |request: &Request| match client.execute(request.clone(), CONDITION_TIMEOUT).await {
        CallResult::Error(error) => Err(error),
        _ => Ok(()),
    };
    for (late_request, later_request) in
        [(&commit, &rewind), (&commit, &deletion), (&rewind, &commit), (&deletion, &commit), (&deletion, &rewind)]
    {
        client
            .commit_cursor(CommitCursorRequest { rewind: true, ..create_holding_commit("archive", 5) })
            .await
            .unwrap();
        let mut attempt = late_request.clone();
        *attempt.get_cursor_version_mut().unwrap() = Some(0);
        let version = assert_refused(execute(&attempt).await, ErrorCode::ConditionFailed).cursor_version;
        *attempt.get_cursor_version_mut().unwrap() = Some(version);
        execute(later_request).await.unwrap();
        let expected_cursors = describe_cursors(&client).await;
        assert_refused(execute(&attempt).await, ErrorCode::ConditionFailed);
        assert_eq!(describe_cursors(&client).await, expected_cursors);
    }
}

#[tokio::test]
async fn change_of_several_groups_is_not_applied_only_if_none_has_changed() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let create_positions = |offsets: [u64; 2]| {
        Vec::from_iter((0..).zip(offsets).map(|(group, offset)| GroupPosition { group, offset, generation: 1 }))
    };
    assert_refused(client.commit_positions("billing", create_positions([1, 1])).await, ErrorCode::OffsetOutOfRange);
    assert_unknown(client.commit_positions("billing", create_positions([1, 0])).await, ErrorCode::OffsetOutOfRange);
    client.commit_cursor(create_holding_commit("billing", 0)).await.unwrap();
    shell.assert_fails("cursor delete billing", "outcome unknown");
    shell.assert_fails("cursor delete billing --group 0", "not applied");
}

#[tokio::test]
async fn tail_commits_no_record_that_remains_in_its_pipe() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    append_records(&client, 10).await;
    let tail = "tail --group 0 --cursor billing --timeout 2m --count 10";
    let mut child = shell.create_command(tail).spawn().unwrap();
    child.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stderr).unwrap().contains("the next run repeats"));
    assert_eq!(describe_cursors(&client).await, [""; 0]);
    assert_eq!(shell.get_text(tail).lines().count(), 10);
    assert_eq!(describe_cursors(&client).await, ["billing=10@1"]);
}

#[tokio::test]
async fn tail_commits_no_record_that_remains_in_its_socket() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    append_records(&client, 10).await;
    let start_tail = || {
        let (reader, writer) = UnixStream::pair().unwrap();
        let mut command = shell.create_command("tail --group 0 --cursor billing --timeout 2m --count 10");
        (reader, command.stdout(OwnedFd::from(writer)).spawn().unwrap())
    };
    for shutdown in [None, Some(Shutdown::Both), Some(Shutdown::Read)] {
        let (mut reader, mut child) = start_tail();
        reader.read_exact(&mut [0]).unwrap();
        match shutdown {
            Some(direction) => reader.shutdown(direction).unwrap(),
            None => drop(reader),
        }
        assert_eq!(child.wait().unwrap().code(), Some(1));
        assert_eq!(describe_cursors(&client).await, [""; 0]);
    }

    let (reader, mut child) = start_tail();
    assert_eq!(BufReader::new(reader).lines().take(10).count(), 10);
    assert!(child.wait().unwrap().success());
    assert_eq!(describe_cursors(&client).await, ["billing=10@1"]);
}

#[tokio::test]
async fn tail_commits_what_its_reader_has_taken_while_its_write_blocks() {
    const READ_COUNT: usize = 500;
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    for _ in 0..100 {
        let records = vec![NewRecord::put("", vec![b'x'; 1000]); 10];
        client.append(AppendRequest { group: Some(0), ..AppendRequest::new(records) }).await.unwrap();
    }
    let mut child = shell.create_command("tail --group 0 --cursor billing --timeout 2m --count 1000").spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert_eq!(lines.by_ref().take(READ_COUNT).count(), READ_COUNT);
    let get_offset = async || {
        let cursors = client.list_cursors(ListCursorsRequest::default()).await.unwrap().cursors;
        cursors.first().map_or(0, |cursor| cursor.offset as usize)
    };
    let has_committed = async || get_offset().await >= READ_COUNT / 2;
    wait_until("a commit of the read records", CONDITION_TIMEOUT, has_committed).await.unwrap();
    // The reader's buffer has up to 8 further records.
    assert!(get_offset().await <= READ_COUNT + 8, "the cursor has passed unread records");
    assert_eq!(lines.count(), 1000 - READ_COUNT);
    assert!(child.wait().unwrap().success());
    assert_eq!(get_offset().await, 1000);
}

#[tokio::test]
async fn cursor_that_a_forced_recovery_has_lost_stops_its_consumer() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    append_records(&client, 1).await;
    shell.cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    shell.cluster.inject("kill --target node:1").await;
    append_records(&client, 1).await;
    client.commit_cursor(create_commit("billing", 2)).await.unwrap();
    shell.recover_group_from_node_1().await;

    let tail = "tail --group 0 --cursor billing --count 1 --timeout 2m";
    shell.assert_fails(tail, "GENERATION_MISMATCH");
    shell.get_text("cursor set billing --to stored --group 0");
    assert_eq!(shell.get_json(tail)["offset"], 0);
}

#[tokio::test]
async fn tail_appends_no_record_to_a_partial_line_of_its_file() {
    let shell = Shell::start().await;
    append_records(&shell.cluster.connect_client().await, 2).await;
    let path = shell.cluster.get_directory().join("output.jsonl");
    std::fs::write(&path, "{\"gro").unwrap();
    for _ in 0..2 {
        let mut command = shell.create_command("tail --group 0 --cursor billing --count 1 --timeout 2m --json");
        let output = command.stdout(std::fs::File::options().append(true).open(&path).unwrap()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let text = std::fs::read_to_string(&path).unwrap();
    let parse_offset = |line| serde_json::from_str::<serde_json::Value>(line).ok()?["offset"].as_u64();
    assert_eq!(Vec::from_iter(text.lines().map(parse_offset)), [None, Some(0), Some(1)], "{text}");
}

#[tokio::test]
async fn tail_commits_its_count_if_the_reader_empties_and_closes_the_pipe() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    append_records(&client, 10).await;
    for offset in 1..=5 {
        let mut child = shell.create_command("tail --group 0 --cursor billing --timeout 2m --count 1").spawn().unwrap();
        let mut stdout = child.stdout.take().unwrap();
        // The delay after the first byte lets `tail` see a pipe that is not empty yet.
        stdout.read_exact(&mut [0]).unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
        BufReader::new(stdout).read_line(&mut String::new()).unwrap();
        assert!(child.wait().unwrap().success());
        assert_eq!(describe_cursors(&client).await, [format!("billing={offset}@1")]);
    }
}

#[tokio::test]
async fn forwarded_deletion_with_an_unanswered_attempt_reports_that_the_cursor_existed() {
    // The follower must still take the paused node for the leader when the call arrives.
    let settings = ["fence", "campaign", "disk_stall", "link"].map(|name| format!("shard.{name}_timeout=8s"));
    let cluster = start_with_settings(&settings.each_ref().map(String::as_str), ClusterSetup::default()).await;
    let client = cluster.connect_client().await;
    client.commit_cursor(create_commit("billing", 0)).await.unwrap();
    let leader_node_id = find_leader(&client).await;
    let mut follower = connect_stub(&cluster, leader_node_id ^ 1);
    let mut deletion = DeleteCursorRequest { name: "billing".into(), cursor_version: Some(0), ..Default::default() };
    deletion.cursor_version =
        Some(Error::from(follower.delete_cursor(deletion.clone()).await.unwrap_err()).cursor_version);
    // This leaves the state of an attempt that the leader has replicated and not answered.
    assert!(follower.delete_cursor(deletion.clone()).await.unwrap().into_inner().deleted);
    cluster.inject(&format!("pause --target node:{leader_node_id}")).await;
    let mut request = tonic::Request::new(deletion);
    request.set_timeout(CONDITION_TIMEOUT);
    assert!(follower.delete_cursor(request).await.unwrap().into_inner().deleted);
}
