//! `append --records-file` applies each append of its input whole or not at all.

use std::fs;
use std::io::Write;

use twinlog_tools::wait::wait_until;

use crate::api::shell::{Shell, assert_failure};
use crate::api::*;

const TRANSFER_COUNT: usize = 400;
const IMPORT_FILE: &str = "append --allow-other-groups --records-file records.jsonl --timeout 2m --group";

/// Appends transfers of three records to group 0, and returns the lines of its export.
async fn export_transfers(shell: &Shell, client: &Client) -> Vec<String> {
    let records = [("payer", -30), ("payee", 29), ("fees", 1)];
    let transfer = create_append(records.map(|(key, delta)| NewRecord::add_to_balance(key, delta, None)));
    futures::future::try_join_all((0..TRANSFER_COUNT).map(|_| client.append(transfer.clone()))).await.unwrap();
    shell.get_text("export --group 0").split_inclusive('\n').map(str::to_owned).collect()
}

fn write_records_file(shell: &Shell, text: &str) {
    fs::write(shell.directory.path().join("records.jsonl"), text).unwrap();
}

/// Asserts that `group` has `expected_count` records, and that each of its appends ends with a transfer.
async fn assert_whole_transfers(client: &Client, group: u32, expected_count: usize) {
    let records = read_log(client, group).await;
    assert_eq!(records.len(), expected_count);
    assert!(records.iter().all(|record| !record.last_in_append || record.offset % 3 == 2));
}

#[tokio::test]
async fn damaged_export_is_imported_up_to_a_whole_append() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let lines = export_transfers(&shell, &client).await;
    for (group, text, expected_error, expected_count) in [
        (1, lines[..1100].concat() + &lines[1100][..20], "line 1101 is invalid", 1023),
        (2, lines[..1100].concat(), "ends inside the append that starts at line 1099", 1098),
        (3, lines[..1027].concat() + &lines[1028..].concat(), "the record after offset 1026 is missing", 1023),
    ] {
        let command = format!("{IMPORT_FILE} {group}");
        write_records_file(&shell, &text);
        for _ in 0..2 {
            shell.assert_fails(&command, expected_error);
            assert_whole_transfers(&client, group, expected_count).await;
        }
        write_records_file(&shell, &lines.concat());
        shell.get_text(&command);
        assert_whole_transfers(&client, group, 3 * TRANSFER_COUNT).await;
    }
    write_records_file(&shell, &lines[..2].concat());
    assert_eq!(shell.get_json(&format!("{IMPORT_FILE} 1 --allow-partial-appends"))["record_count"], 2);
}

#[tokio::test]
async fn pipe_that_pauses_inside_an_append_delivers_only_whole_appends() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let transfer = "{\"value\":\"a\"}\n{\"value\":\"b\"}\n{\"value\":\"c\",\"last_in_append\":true}\n";
    let mut child = shell.create_command("append --group 0 --records-file - --timeout 2m").spawn().unwrap();
    child.stdin.as_mut().unwrap().write_all(format!("{transfer}{{\"value\":\"a\"}}\n").as_bytes()).unwrap();
    let has_records = async || client.get_offset_range(0).await.unwrap().end > 0;
    wait_until("the first transfer", CONDITION_TIMEOUT, has_records).await.unwrap();
    assert_failure(&child.wait_with_output().unwrap(), "ends inside the append that starts at line 4");
    assert_whole_transfers(&client, 0, 3).await;
}

#[tokio::test]
async fn large_appends_are_not_split_and_oversized_ones_are_refused() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let format_line = |size, is_last| format!("{{\"value\":\"{}\",\"last_in_append\":{is_last}}}\n", "x".repeat(size));
    let format_transfer = |size| [false, false, true].map(|is_last| format_line(size, is_last)).concat();
    write_records_file(&shell, &[100_000, 690_000, 1].map(format_transfer).concat());
    shell.get_text(&format!("{IMPORT_FILE} 0"));
    assert_whole_transfers(&client, 0, 9).await;
    for text in [format_transfer(700_000), format_line(1, false).repeat(1025)] {
        write_records_file(&shell, &text);
        shell.assert_fails(&format!("{IMPORT_FILE} 1"), "the append that starts at line 1 exceeds the limit");
    }
    assert_whole_transfers(&client, 1, 0).await;
}

#[tokio::test]
async fn latest_records_of_keys_are_imported_without_the_rest_of_their_appends() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    for key in ["a", "b"] {
        client.append(create_append([NewRecord::put(key, "1"), NewRecord::put("", "note")])).await.unwrap();
    }
    shell.get_text("trim --group 0 --before 4");
    for (group, command) in [(1, "export --group 0"), (2, "scan --group 0 --json")] {
        write_records_file(&shell, &shell.get_text(command));
        shell.get_text(&format!("{IMPORT_FILE} {group}"));
        assert_eq!(shell.get_text(&format!("read --group {group}")), "0\ta\t1\n1\tb\t1\n");
    }
}

#[tokio::test]
async fn line_of_another_group_is_refused() {
    let shell = Shell::start().await;
    write_records_file(&shell, "{\"group\":1,\"value\":\"a\"}\n");
    shell.assert_fails("append --group 2 --records-file records.jsonl", "its group is 1, but --group is 2");
    assert_eq!(shell.get_text("read --group 2"), "");
    assert_eq!(shell.get_json("append --group 1 --records-file records.jsonl")["record_count"], 1);
}

#[tokio::test]
async fn null_fields_and_any_line_end_give_the_same_records() {
    let shell = Shell::start().await;
    let lines = [
        r#"{"group":null,"key":"a","value":"1","tombstone":null,"expires":null,"headers":null,"last_in_append":null}"#,
        r#"{"key":"a","value":null,"tombstone":1.0,"offset":7.0,"key_count":null,"last_in_append":1.0}"#,
    ];
    for (group, line_end) in ["\n", "\r\n", "\r"].into_iter().enumerate() {
        write_records_file(&shell, &[lines[0], lines[1], "x"].join(line_end));
        shell.assert_fails(&format!("{IMPORT_FILE} {group}"), "line 3 is invalid");
        write_records_file(&shell, &lines.join(line_end));
        shell.get_text(&format!("{IMPORT_FILE} {group}"));
        assert_eq!(shell.get_text(&format!("read --group {group}")), "0\ta\t1\n1\ta\t(tombstone)\n");
    }
}

#[tokio::test]
async fn export_that_lacks_any_line_of_its_first_append_is_refused() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let lines = export_transfers(&shell, &client).await;
    for missing_index in 0..3 {
        write_records_file(&shell, &(lines[..missing_index].concat() + &lines[missing_index + 1..].concat()));
        shell.assert_fails(&format!("{IMPORT_FILE} 1"), "is missing");
    }
    write_records_file(&shell, &"{\"value\":\"debit\",\"first_in_append\":true}\n".repeat(2));
    shell.assert_fails(&format!("{IMPORT_FILE} 1"), "the last record of an append is missing");
    write_records_file(&shell, &shell.get_text("export --group 0 --from 1"));
    shell.assert_fails(&format!("{IMPORT_FILE} 1"), "is missing");
    assert_whole_transfers(&client, 1, 0).await;

    write_records_file(
        &shell,
        &(shell.get_text("export --group 0 --to 1") + &shell.get_text("export --group 0 --from 1")),
    );
    shell.get_text(&format!("{IMPORT_FILE} 1"));
    assert_whole_transfers(&client, 1, 3 * TRANSFER_COUNT).await;
    shell.get_text("trim --group 0 --before 1");
    write_records_file(&shell, &shell.get_text("export --group 0"));
    assert_eq!(shell.get_json(&format!("{IMPORT_FILE} 2"))["record_count"], 3 * TRANSFER_COUNT - 1);
}

#[tokio::test]
async fn lines_before_the_first_marker_are_one_append_or_an_error() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let format_line = |size| format!("{{\"value\":\"{}\"}}\n", "x".repeat(size));
    let marked_line = "{\"value\":\"c\",\"last_in_append\":true}\n";
    write_records_file(&shell, &(format_line(600_000).repeat(2) + marked_line));
    shell.get_text(&format!("{IMPORT_FILE} 0"));
    assert_whole_transfers(&client, 0, 3).await;
    write_records_file(&shell, &(format_line(1).repeat(1024) + marked_line));
    shell.assert_fails(&format!("{IMPORT_FILE} 1"), "line 1025 is the first with last_in_append");
    write_records_file(
        &shell,
        &(format_line(1).repeat(1024) + &marked_line.replace('{', "{\"first_in_append\":true,")),
    );
    shell.get_text(&format!("{IMPORT_FILE} 1"));
    assert_eq!(read_log(&client, 1).await.len(), 1025);
}

#[tokio::test]
async fn export_that_is_split_at_a_trim_point_inside_an_append_needs_both_parts() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    client.append(create_put("a", "1")).await.unwrap();
    let earlier_part = shell.get_text("export --group 0");
    client.append(create_append(["", "c"].map(|key| NewRecord::put(key, "1")))).await.unwrap();
    shell.get_text("trim --group 0 --before 2");
    let parts = ["to", "from"].map(|flag| shell.get_text(&format!("export --group 0 --{flag} 2")));
    for prefix in [String::new(), earlier_part] {
        write_records_file(&shell, &(prefix + &parts[1]));
        shell.assert_fails(&format!("{IMPORT_FILE} 2"), "the first record of an append is missing");
    }
    write_records_file(&shell, &parts.concat());
    shell.get_text(&format!("{IMPORT_FILE} 1"));
    assert_eq!(shell.get_text("read --group 1"), "0\ta\t1\n1\tc\t1\n");
}

#[tokio::test]
async fn largest_append_with_a_balance_change_is_imported_whole() {
    use twinlog_client::limits::{MAX_APPEND_BYTES, MAX_VALUE_BYTES};
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let records = [
        NewRecord::put("a", vec![b'x'; MAX_VALUE_BYTES]),
        NewRecord::put("b", vec![b'x'; MAX_APPEND_BYTES - MAX_VALUE_BYTES - 3]),
        NewRecord::add_to_balance("c", i64::MIN, None),
    ];
    client.append(create_append(records)).await.unwrap();
    write_records_file(&shell, &shell.get_text("export --group 0"));
    shell.get_text(&format!("{IMPORT_FILE} 1"));
    assert_whole_transfers(&client, 1, 3).await;
}

#[tokio::test]
async fn scan_that_lacks_a_key_is_refused() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    client.append(create_append(["a", "b", "c"].map(|key| NewRecord::put(key, "1")))).await.unwrap();
    let scan = shell.get_text("scan --group 0 --json");
    write_records_file(&shell, &(scan.clone() + scan.split_once('\n').unwrap().1));
    shell.assert_fails(&format!("{IMPORT_FILE} 1"), "line 7 has key_count 3, but follows only 2 records");
    assert_eq!(shell.get_json(&format!("{IMPORT_FILE} 1 --allow-partial-appends"))["record_count"], 5);
}

#[tokio::test]
async fn export_of_release_0_3_that_lacks_a_line_of_its_first_append_is_refused() {
    let shell = Shell::start().await;
    write_records_file(&shell, &create_incomplete_export_of_release_0_3(&shell).await);
    shell.assert_fails(&format!("{IMPORT_FILE} 1"), "is missing");
    assert_eq!(shell.get_text("read --group 1"), "");
}

async fn create_incomplete_export_of_release_0_3(shell: &Shell) -> String {
    let mut lines = export_transfers(shell, &shell.cluster.connect_client().await).await;
    lines.remove(1);
    lines.concat().replace(",\"first_in_append\":true", "").replace(",\"first_in_append\":false", "")
}

#[tokio::test]
async fn scan_explains_no_gap_of_the_export_before_it() {
    let shell = Shell::start().await;
    let text = create_incomplete_export_of_release_0_3(&shell).await + &shell.get_text("scan --group 0 --json");
    write_records_file(&shell, &text);
    shell.assert_fails(&format!("{IMPORT_FILE} 1"), "the record after offset 0 is missing");
    assert_eq!(shell.get_text("read --group 1"), "");
    let output = shell.run_with_input(&format!("{IMPORT_FILE} 2").replace("records.jsonl", "-"), text.as_bytes());
    assert_failure(&output, "the record after offset 0 is missing");
}

#[tokio::test]
#[ignore = "expected failure: only the end of a pipe tells an export of 0.3.0 with a gap from a scan"]
async fn piped_export_of_release_0_3_that_lacks_a_line_appends_nothing() {
    let shell = Shell::start().await;
    let text = create_incomplete_export_of_release_0_3(&shell).await;
    let output = shell.run_with_input(&format!("{IMPORT_FILE} 1").replace("records.jsonl", "-"), text.as_bytes());
    assert_failure(&output, "is missing");
    assert_eq!(shell.get_text("read --group 1"), "");
}

#[tokio::test]
async fn export_is_imported_once_its_holds_and_credits_have_ended() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let from_bank = "--from bank --external --group 0";
    shell.get_text(&format!("transfer {from_bank} --to bob --to-group 1 --amount 100 --idempotency-key 1"));
    let is_settled = async || shell.get_text("export --group 0").contains("settled");
    wait_until("the settlement", CONDITION_TIMEOUT, is_settled).await.unwrap();
    shell.get_text(&format!("hold create order {from_bank} --amount 50 --expires-in 1h --idempotency-key 2"));
    let open_hold = shell.get_text("export --group 0");
    shell.get_text("hold capture order --group 0 --to shop --to-group 0 --amount 20 --idempotency-key 3");
    let complete = shell.get_text("export --group 0");
    let lines = Vec::from_iter(complete.split_inclusive('\n'));

    for (text, expected_error) in
        [(&open_hold, "1 open holds and 0 unsettled"), (&lines[..2].concat(), "0 open holds and 1 unsettled")]
    {
        write_records_file(&shell, text);
        shell.assert_fails(&format!("{IMPORT_FILE} 2"), expected_error);
        assert_eq!(read_log(&client, 2).await, []);
        let output = shell.run_with_input(&format!("{IMPORT_FILE} 3").replace("records.jsonl", "-"), text.as_bytes());
        assert_failure(&output, expected_error);
        assert!(!convert_to_text(&output.stderr).contains("to continue"), "{output:?}");
    }
    // The hold is closed, but the next line returns its remainder.
    write_records_file(&shell, &lines[..=open_hold.lines().count()].concat());
    shell.assert_fails(&format!("{IMPORT_FILE} 2"), "ends inside the append");

    write_records_file(&shell, &(complete + &shell.get_text("export --group 1")));
    shell.get_text(&format!("{IMPORT_FILE} 2"));
    assert_eq!(list_values(&read_log(&client, 2).await), ["-100", "-150", "-120", "20", "100"]);
}

#[tokio::test]
async fn largest_append_with_a_transfer_is_imported_whole() {
    use twinlog_client::limits::{MAX_APPEND_BYTES, MAX_VALUE_BYTES};
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let create_transfer = |free_bytes: usize| {
        let sizes = [MAX_VALUE_BYTES, MAX_APPEND_BYTES - MAX_VALUE_BYTES - free_bytes];
        let credit = Credit::new("shop", 5).with_group(0).with_header("id", "17");
        let request = AppendRequest::new_transfer(Payer::new_external("bank"), [credit]).with_idempotency_key("1");
        AppendRequest {
            group: Some(0),
            records: sizes.map(|size| NewRecord::put("", vec![b'x'; size])).into(),
            ..request
        }
    };
    assert_refused(client.append(create_transfer(11)).await, ErrorCode::InvalidArgument);
    client.append(create_transfer(12)).await.unwrap();
    write_records_file(&shell, &shell.get_text("export --group 0"));
    assert_eq!(shell.get_json(&format!("{IMPORT_FILE} 1"))["record_count"], 4);
}

#[tokio::test]
async fn output_of_tail_that_starts_inside_an_append_is_refused() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    client.append(create_append(["a", "b", "c"].map(|key| NewRecord::put(key, "1")))).await.unwrap();
    write_records_file(&shell, &shell.get_text("tail --group 0 --json --last 2 --count 2"));
    shell.assert_fails(&format!("{IMPORT_FILE} 1"), "the first record of an append is missing");
    write_records_file(&shell, &shell.get_text("tail --group 0 --json --last 3 --count 3"));
    shell.get_text(&format!("{IMPORT_FILE} 1"));
    assert_whole_transfers(&client, 1, 3).await;
}
