//! `append --records-file` after each kind of interruption.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};
use twinlog_tools::wait::wait_until;

use crate::api::shell::{Shell, assert_failure};
use crate::api::*;

const APPEND_FILE: &str = "append --group 0 --records-file records.jsonl --timeout 2m";
const APPEND_PIPE: &str = "append --group 0 --records-file - --timeout 2m";

fn format_lines(numbers: Range<u64>) -> String {
    numbers.map(|number| format!("{{\"value\":\"{number}\"}}\n")).collect()
}

fn format_export(line_count: u64) -> Vec<u8> {
    let format_line =
        |offset| format!("{{\"offset\":{offset},\"value\":\"{offset}\",\"timestamp\":1,\"last_in_append\":true}}\n");
    (0..line_count).map(format_line).collect::<String>().into_bytes()
}

fn write_records_file(shell: &Shell, text: &str) {
    fs::write(shell.directory.path().join("records.jsonl"), text).unwrap();
}

async fn wait_for_end_offset(client: &Client, min_end_offset: u64) {
    let has_grown = async || client.get_offset_range(0).await.unwrap().end >= min_end_offset;
    wait_until("the lines to be appended", CONDITION_TIMEOUT, has_grown).await.unwrap();
}

/// Starts `arguments` on an open pipe, and waits until it has appended the lines 0 to 9.
async fn start_piped_append(shell: &Shell, client: &Client, arguments: &str) -> Child {
    let mut child = shell.create_command(arguments).spawn().unwrap();
    child.stdin.as_mut().unwrap().write_all(format_lines(0..10).as_bytes()).unwrap();
    wait_for_end_offset(client, 10).await;
    child
}

fn kill_child(mut child: Child) {
    child.kill().unwrap();
    child.wait().unwrap();
}

fn replace_pending_producer(shell: &Shell, producer_id: &str) {
    let mut entries = fs::read_dir(shell.cluster.get_directory().join("state/twinlog/imports")).unwrap();
    let path = entries.find_map(|entry| Some(entry.unwrap().path()).filter(|path| path.is_file())).unwrap();
    let mut progress: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    progress["pending"]["producer_id"] = producer_id.into();
    fs::write(path, progress.to_string()).unwrap();
}

async fn assert_log_values(client: &Client, expected_numbers: impl Iterator<Item = u64>) {
    let values = list_values(&read_log(client, 0).await);
    let expected_values: Vec<_> = expected_numbers.map(|number| number.to_string()).collect();
    assert!(values == expected_values, "the log has {} records, expected {}", values.len(), expected_values.len());
}

/// Waits until group 0 has expired every producer that it has now. This appends no record.
async fn wait_for_producer_expiry(client: &Client) {
    let refused_append = AppendRequest {
        producer_id: "latest".to_owned(),
        sequence: 1,
        conditions: vec![Condition::require_next_offset(u64::MAX)],
        ..create_put("key", "value")
    };
    let is_expired =
        async || client.append(refused_append.clone()).await.unwrap_err().code() == ErrorCode::ProducerExpired;
    wait_until("the producers to expire", CONDITION_TIMEOUT, is_expired).await.unwrap();
}

async fn start_with_short_producer_timeout() -> Shell {
    let settings = ["shard.maintenance_interval=100ms", "shard.producer_idle_timeout=1s"];
    Shell::new(start_with_settings(&settings, ClusterSetup::default()).await)
}

#[tokio::test]
async fn file_is_appended_once_however_often_the_command_is_killed() {
    const LINE_COUNT: u64 = 600_000;
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    write_records_file(&shell, &format_lines(0..LINE_COUNT));
    let mut kill_count = 0;
    loop {
        let end_offset = client.get_offset_range(0).await.unwrap().end;
        let mut child = shell.create_command(APPEND_FILE).spawn().unwrap();
        // The last lines are appended without a kill, which could otherwise follow the complete run.
        if kill_count == 8 || end_offset >= LINE_COUNT / 2 {
            assert!(child.wait().unwrap().success());
            break;
        }
        while client.get_offset_range(0).await.unwrap().end == end_offset {
            assert_eq!(child.try_wait().unwrap(), None);
        }
        kill_child(child);
        kill_count += 1;
    }
    assert_log_values(&client, 0..LINE_COUNT).await;
    shell.assert_fails(&format!("{APPEND_FILE} --resume"), "no interrupted run");
}

#[tokio::test]
async fn signal_stops_at_a_named_line_from_which_resume_continues() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let mut child = start_piped_append(&shell, &client, APPEND_PIPE).await;
    let _open_pipe = child.stdin.take();
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    let output = child.wait_with_output().unwrap();
    assert_failure(&output, "stopped after appending the first 10 lines: interrupted by a signal");
    assert_failure(&output, "--resume");

    let resume_command = format!("{APPEND_PIPE} --resume");
    let other_lines = format_lines(0..5) + &format_lines(6..20);
    assert_failure(&shell.run_with_input(&resume_command, other_lines.as_bytes()), "this input differs");
    let summary = shell.get_bytes(&resume_command, format_lines(0..20).as_bytes());
    assert!(summary.starts_with(b"group 0, 10 records from offset 10"));
    assert_log_values(&client, 0..20).await;
}

#[tokio::test]
async fn pipe_without_resume_skips_no_line() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    kill_child(start_piped_append(&shell, &client, APPEND_PIPE).await);
    let output = shell.run_with_input(APPEND_PIPE, format_lines(0..10).as_bytes());
    assert!(convert_to_text(&output.stderr).contains("without --resume"), "{output:?}");
    assert_log_values(&client, (0..10).chain(0..10)).await;
}

#[tokio::test]
async fn corrected_file_continues_at_its_invalid_line_and_a_complete_one_is_appended_again() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let invalid_lines = format!("{}{{\"key\":\"{}\",\"value\":\"\"}}\n", format_lines(0..3000), "k".repeat(1025));
    write_records_file(&shell, &invalid_lines);
    for _ in 0..2 {
        shell.assert_fails(APPEND_FILE, "the first 2048 lines: line 3001 is invalid: the key size in bytes is 1025");
    }
    write_records_file(&shell, &format_lines(0..4000));
    assert_eq!(shell.get_json(APPEND_FILE)["skipped_line_count"], 2048);
    assert_log_values(&client, 0..4000).await;

    write_records_file(&shell, &invalid_lines);
    shell.assert_fails(APPEND_FILE, "the first 2048 lines");
    write_records_file(&shell, &format_lines(0..5));
    shell.assert_fails(APPEND_FILE, "pass --restart");
    shell.get_text(&format!("{APPEND_FILE} --restart"));
    assert_log_values(&client, (0..4000).chain(0..2048).chain(0..5)).await;
}

#[tokio::test]
async fn applied_batch_is_found_in_the_log_after_its_producer_has_expired() {
    let shell = start_with_short_producer_timeout().await;
    let client = shell.cluster.connect_client().await;
    kill_child(start_piped_append(&shell, &client, APPEND_PIPE).await);
    wait_for_producer_expiry(&client).await;
    write_records_file(&shell, &format_lines(0..20));
    shell.get_text(APPEND_FILE);
    assert_log_values(&client, 0..20).await;
}

#[tokio::test]
async fn lost_batch_is_appended_after_its_producer_has_expired() {
    check_lost_batch(0..0).await;
}

#[tokio::test]
async fn equal_append_of_another_writer_is_not_taken_for_the_lost_batch() {
    check_lost_batch(10..20).await;
}

async fn check_lost_batch(other_numbers: Range<u64>) {
    let shell = start_with_short_producer_timeout().await;
    let client = shell.cluster.connect_client().await;
    let mut child = start_piped_append(&shell, &client, "append --group 0 --records-file -").await;
    shell.cluster.inject("pause --target nodes").await;
    child.stdin.as_mut().unwrap().write_all(format_lines(10..20).as_bytes()).unwrap();
    assert_failure(&child.wait_with_output().unwrap(), "and maybe up to line");
    shell.cluster.inject("kill --target nodes").await;
    shell.cluster.heal_faults().await.unwrap();
    wait_for_producer_expiry(&client).await;
    assert_log_values(&client, 0..10).await;
    if !other_numbers.is_empty() {
        let records = other_numbers.clone().map(|number| NewRecord::put("", number.to_string()));
        client.append(create_append(records)).await.unwrap();
    }
    shell.get_bytes(&format!("{APPEND_PIPE} --resume"), format_lines(0..30).as_bytes());
    assert_log_values(&client, (0..10).chain(other_numbers).chain(10..30)).await;
}

#[tokio::test]
async fn pipe_continues_after_an_idle_time_that_expires_its_producer() {
    let shell = start_with_short_producer_timeout().await;
    let client = shell.cluster.connect_client().await;
    let mut child = start_piped_append(&shell, &client, APPEND_PIPE).await;
    wait_for_producer_expiry(&client).await;
    child.stdin.as_mut().unwrap().write_all(format_lines(0..10).as_bytes()).unwrap();
    assert!(child.wait_with_output().unwrap().status.success());
    assert_log_values(&client, (0..10).chain(0..10)).await;
}

#[tokio::test]
async fn run_does_not_continue_over_the_gap_that_a_forced_recovery_has_left() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    shell.cluster.inject("kill --target node:1").await;
    kill_child(start_piped_append(&shell, &client, APPEND_PIPE).await);
    shell.recover_group_from_node_1().await;
    write_records_file(&shell, &format_lines(0..20));
    shell.assert_fails(APPEND_FILE, "the group had a forced recovery");
    assert_log_values(&client, 0..0).await;
}

#[tokio::test]
async fn run_without_further_lines_fails_after_a_forced_recovery() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    shell.cluster.inject("kill --target node:1").await;
    let child = start_piped_append(&shell, &client, APPEND_PIPE).await;
    shell.recover_group_from_node_1().await;
    assert_failure(&child.wait_with_output().unwrap(), "the group had a forced recovery");
    let output = shell.run_with_input(&format!("{APPEND_PIPE} --resume"), format_lines(0..10).as_bytes());
    assert_failure(&output, "the group had a forced recovery");
}

#[tokio::test]
async fn input_is_refused_while_another_process_appends_it() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let child = start_piped_append(&shell, &client, APPEND_PIPE).await;
    write_records_file(&shell, &format_lines(0..20));
    shell.assert_fails(APPEND_FILE, "another process is appending this input");
    kill_child(child);
    shell.get_text(APPEND_FILE);
    assert_log_values(&client, 0..20).await;
}

/// Leaves an interrupted run of `records.jsonl`, which has appended the lines 0 to 2047.
fn interrupt_file_run(shell: &Shell) {
    write_records_file(shell, &(format_lines(0..3000) + "invalid"));
    shell.assert_fails(APPEND_FILE, "the first 2048 lines");
}

#[tokio::test]
async fn rewritten_file_of_an_interrupted_run_is_refused() {
    let shell = Shell::start().await;
    interrupt_file_run(&shell);
    let reformatted_lines = format_lines(0..3000).replace(':', ": ");
    for text in [&reformatted_lines, &format_lines(1..3000)] {
        write_records_file(&shell, text);
        shell.assert_fails(APPEND_FILE, "this input differs");
    }
    fs::write(shell.directory.path().join("copy.jsonl"), reformatted_lines).unwrap();
    shell.assert_fails(&APPEND_FILE.replace("records.jsonl", "copy.jsonl"), "this input differs");
    assert_log_values(&shell.cluster.connect_client().await, 0..2048).await;
}

#[tokio::test]
async fn restart_keeps_the_progress_of_another_file_with_the_same_first_line() {
    let shell = Shell::start().await;
    interrupt_file_run(&shell);
    fs::write(shell.directory.path().join("other.jsonl"), format_lines(0..5)).unwrap();
    shell.get_text(&APPEND_FILE.replace("records.jsonl", "other.jsonl --restart"));
    write_records_file(&shell, &format_lines(0..3000));
    shell.get_text(APPEND_FILE);
    assert_log_values(&shell.cluster.connect_client().await, (0..2048).chain(0..5).chain(2048..3000)).await;
}

#[tokio::test]
async fn complete_run_supersedes_an_interrupted_run_whose_lines_it_repeats() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    kill_child(start_piped_append(&shell, &client, APPEND_PIPE).await);
    shell.get_bytes(APPEND_PIPE, format_lines(0..20).as_bytes());
    write_records_file(&shell, &format_lines(0..20));
    shell.get_text(APPEND_FILE);
    assert_log_values(&client, (0..10).chain(0..20).chain(0..20)).await;
}

#[tokio::test]
async fn resume_continues_an_ended_pipe_only_with_further_lines_of_an_export() {
    let shell = Shell::start().await;
    let resume_command = format!("{APPEND_PIPE} --resume");
    for (command, line_count) in [(APPEND_PIPE, 10), (&resume_command, 20), (&resume_command, 30)] {
        shell.get_bytes(command, &format_export(line_count));
    }
    assert_failure(&shell.run_with_input(&resume_command, &format_export(30)), "has appended all its lines");
    assert_eq!(shell.run_with_input(APPEND_PIPE, &format_export(30)).stderr, b"");
    shell.get_bytes(APPEND_PIPE, format_lines(0..5).as_bytes());
    assert_failure(&shell.run_with_input(&resume_command, format_lines(0..9).as_bytes()), "no interrupted run");
    assert_log_values(&shell.cluster.connect_client().await, (0..30).chain(0..30).chain(0..5)).await;
}

#[tokio::test]
async fn run_without_a_writable_state_directory_appends_nothing() {
    let shell = Shell::start().await;
    write_records_file(&shell, &format_lines(0..10));
    let output = shell.create_command(APPEND_FILE).env("XDG_STATE_HOME", "/dev/null").output().unwrap();
    assert_failure(&output, "set XDG_STATE_HOME");
    assert_log_values(&shell.cluster.connect_client().await, 0..0).await;
}

#[tokio::test]
async fn batch_that_is_found_in_the_log_needs_min_copies() {
    let shell = start_with_short_producer_timeout().await;
    let client = shell.cluster.connect_client().await;
    shell.cluster.inject("kill --target node:1").await;
    kill_child(start_piped_append(&shell, &client, APPEND_PIPE).await);
    wait_for_producer_expiry(&client).await;
    write_records_file(&shell, &format_lines(0..10));
    shell.assert_fails(&format!("{APPEND_FILE} --min-copies 2"), "with 1 copy");
    shell.cluster.heal_faults().await.unwrap();
    let has_two_copies = async || client.read(create_read(0)).await.unwrap().two_copy_offset == 10;
    wait_until("the second copy", CONDITION_TIMEOUT, has_two_copies).await.unwrap();
    shell.get_text(&format!("{APPEND_FILE} --min-copies 2"));
    assert_log_values(&client, 0..10).await;
}

#[tokio::test]
async fn resume_does_not_choose_between_an_interrupted_pipe_and_a_later_one_that_has_ended() {
    let shell = Shell::start().await;
    let interrupted_export = [format_export(3000), b"invalid".to_vec()].concat();
    assert_failure(&shell.run_with_input(APPEND_PIPE, &interrupted_export), "line 3001 is invalid");
    shell.get_bytes(APPEND_PIPE, &format_export(1));
    let output = shell.run_with_input(&format!("{APPEND_PIPE} --resume"), &format_export(2));
    assert_failure(&output, "two runs may have had this input");
    let message = convert_to_text(&output.stderr);
    let later_path = message.split(' ').find(|word| word.contains("/ended/")).unwrap();
    fs::remove_file(later_path.trim_end_matches('.')).unwrap();
    shell.get_bytes(&format!("{APPEND_PIPE} --resume"), &format_export(4000));
    assert_eq!(read_log(&shell.cluster.connect_client().await, 0).await.len(), 4001);
}

#[tokio::test]
async fn renamed_file_continues_after_a_restart_at_its_former_path() {
    for final_name in ["renamed.jsonl", "records.jsonl"] {
        let shell = Shell::start().await;
        interrupt_file_run(&shell);
        write_records_file(&shell, &format_lines(1..5));
        shell.get_text(&format!("{APPEND_FILE} --restart"));
        fs::write(shell.directory.path().join(final_name), format_lines(0..3000)).unwrap();
        shell.get_text(&APPEND_FILE.replace("records.jsonl", final_name));
        assert_log_values(&shell.cluster.connect_client().await, (0..2048).chain(1..5).chain(2048..3000)).await;
    }
}

#[tokio::test]
async fn restart_hides_a_run_without_a_path_from_later_runs_of_that_file() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    kill_child(start_piped_append(&shell, &client, APPEND_PIPE).await);
    write_records_file(&shell, &format_lines(0..5));
    shell.get_text(&format!("{APPEND_FILE} --restart"));
    write_records_file(&shell, &format_lines(0..20));
    shell.get_text(APPEND_FILE);
    assert_log_values(&client, (0..10).chain(0..5).chain(0..20)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trims_to_the_end_of_the_log_fail_no_run() {
    let shell = Shell::start().await;
    let mut trimmers = tokio::task::JoinSet::new();
    for _ in 0..4 {
        let client = shell.cluster.connect_client().await;
        trimmers.spawn(async move {
            while let Ok(reply) = client.append(create_put("key", "value")).await {
                client.trim(TrimRequest { before_offset: reply.first_offset + 1, ..Default::default() }).await.unwrap();
            }
        });
    }
    for _ in 0..40 {
        assert!(shell.get_bytes(APPEND_PIPE, format_lines(0..1).as_bytes()).starts_with(b"group 0, 1 records"));
        for command in ["tail --count 1", "read --count 1", "export"] {
            shell.get_text(&format!("{command} --group 0 --timeout 2m"));
        }
    }
    assert!(trimmers.try_join_next().is_none());
}

#[tokio::test]
async fn lines_of_an_earlier_run_need_min_copies() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    shell.cluster.inject("kill --target node:1").await;
    interrupt_file_run(&shell);
    write_records_file(&shell, &format_lines(0..2048));
    shell.assert_fails(&format!("{APPEND_FILE} --min-copies 2"), "with 1 copy");
    shell.cluster.heal_faults().await.unwrap();
    let has_two_copies = async || client.read(create_read(0)).await.unwrap().two_copy_offset == 2048;
    wait_until("the second copy", CONDITION_TIMEOUT, has_two_copies).await.unwrap();
    shell.get_text(&format!("{APPEND_FILE} --min-copies 2"));
    assert_log_values(&client, 0..2048).await;
}

#[tokio::test]
async fn batch_that_a_successor_has_refused_for_two_copies_is_appended_with_one() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    kill_child(start_piped_append(&shell, &client, APPEND_PIPE).await);
    // With another producer in the progress file, the pending batch has reached no node.
    replace_pending_producer(&shell, "unsent");
    let leader_id = find_leader(&client).await;
    shell.cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    shell.cluster.inject(&format!("kill --target node:{leader_id}")).await;
    let input = format_lines(0..20);
    let output = shell.run_with_input(&format!("{APPEND_PIPE} --resume --min-copies 2"), input.as_bytes());
    assert_failure(&output, "min_copies is 2");
    shell.get_bytes(&format!("{APPEND_PIPE} --resume --min-copies 1"), input.as_bytes());
    assert_log_values(&client, (0..10).chain(0..20)).await;
}

#[tokio::test]
async fn equal_append_of_another_writer_is_not_taken_for_a_refused_batch() {
    let shell = start_with_short_producer_timeout().await;
    let client = shell.cluster.connect_client().await;
    kill_child(start_piped_append(&shell, &client, APPEND_PIPE).await);
    // With another producer in the progress file, the appended batch is another writer's, and the reply below is lost.
    replace_pending_producer(&shell, "refused");
    let refused_append = AppendRequest {
        producer_id: "refused".to_owned(),
        sequence: 1,
        conditions: vec![Condition::require_next_offset(0)],
        ..create_put("", "0")
    };
    assert!(client.append(refused_append).await.is_err());
    wait_for_producer_expiry(&client).await;
    shell.get_bytes(&format!("{APPEND_PIPE} --resume"), format_lines(0..20).as_bytes());
    assert_log_values(&client, (0..10).chain(0..20)).await;
}
