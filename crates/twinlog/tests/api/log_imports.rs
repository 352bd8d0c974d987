//! `import` and `export --all`.

use std::fs;

use serde_json::json;

use crate::shell::Shell;
use crate::*;

const GROUP_COUNT: u32 = 4;

async fn start_target(group_count: u32) -> Shell {
    Shell::new(TestCluster::start_additional(&create_options(2, group_count, ClusterSetup::default())).await)
}

fn write_file(shell: &Shell, name: &str, contents: impl AsRef<[u8]>) {
    fs::write(shell.directory.path().join(name), contents).unwrap();
}

/// Returns the records of each group, without the attributes that an import does not keep.
async fn read_groups(client: &Client) -> Vec<Vec<Record>> {
    let read_group = async |group| {
        let records = read_log(client, group).await.into_iter();
        records.map(|record| Record { timestamp: 0, last_in_append: false, ..record }).collect()
    };
    futures::future::join_all((0..client.get_group_count()).map(read_group)).await
}

#[tokio::test]
async fn export_in_either_format_reproduces_a_log_once() {
    let source = Shell::start().await;
    let client = source.cluster.connect_client().await;
    let texts: [&[u8]; 10] =
        [b"=1+1", b"-50", b"007", b"'x", b" a ", b"a,\"b\";c", b"a\r\nb", b"\xfb\xff", b"Total", "é".as_bytes()];
    for (index, text) in texts.into_iter().enumerate() {
        let records = [
            NewRecord::add_to_balance("payer", -30, None),
            NewRecord::put(text, text).with_header("note", text).with_expiry(),
            NewRecord::put("", ""),
            NewRecord::delete("payee"),
            NewRecord::add_to_balance("payee", 30, None),
        ];
        let group = Some(index as u32 % GROUP_COUNT);
        client.append(AppendRequest { group, ..AppendRequest::new(records) }).await.unwrap();
    }
    let expected_groups = read_groups(&client).await;
    let exports = ["jsonl", "csv"].map(|format| source.get_text(&format!("export --all --format {format}")));
    for cell in ["\"'=1+1\"", "\"'-50\"", "\"'007\"", "\"'+/8=\""] {
        assert!(exports[1].contains(cell), "{cell} is not in {}", exports[1]);
    }
    for [first_export, second_export] in [[&exports[0], &exports[1]], [&exports[1], &exports[0]]] {
        let target = start_target(GROUP_COUNT).await;
        write_file(&target, "log", first_export);
        assert_eq!(target.get_json("import log")["appended_count"], 50);
        let summary = convert_to_text(&target.get_bytes("import -", second_export.as_bytes()));
        assert_eq!(summary, "50 records for 4 groups: 0 appended, 50 already imported, copies 2\n");
        assert_eq!(read_groups(&target.cluster.connect_client().await).await, expected_groups);

        assert_eq!(target.get_json("import log --run-id second")["appended_count"], 50);
        assert_eq!(target.get_text("get --group 0 payer payee"), "-90\n30\n");
    }
}

#[tokio::test]
async fn opening_balance_never_overwrites_a_payment() {
    let shell = Shell::start().await;
    let rows: String = (0..1000).map(|number| format!("account-{number};{number};x\r\n")).collect();
    let command = "import accounts.csv --key-column account --balance-column opening_balance --ignore-column note";
    let write_utf16_file = |rows: &str| {
        let text = format!("\u{feff}Account;Opening balance;Note\r\n{rows}");
        write_file(&shell, "accounts.csv", text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>());
    };
    write_utf16_file(&format!("{rows}account-7;1;x\r\n"));
    shell.assert_fails(command, "nothing is imported: line 1002 is invalid: its key has a balance in line 9 too");
    write_utf16_file(&rows);
    assert_eq!(shell.get_json(&format!("{command} --dry-run"))["opening_balance_sum"], 499_500);
    assert!(read_groups(&shell.cluster.connect_client().await).await.concat().is_empty());

    assert_eq!(shell.get_json(command)["appended_count"], 1000);
    shell.get_text("append --key account-500 --add -1");
    assert_eq!(shell.get_json(command)["already_imported_count"], 1000);
    let mixed_rows: String = (490..510).map(|number| format!("new-{number};5;x\naccount-{number};5;x\n")).collect();
    write_utf16_file(&mixed_rows);
    for expected_counts in [json!([20, 0, 20, 3]), json!([0, 20, 20, 3])] {
        let summary = shell.get_json(command);
        let names = ["appended_count", "already_imported_count", "existing_key_count", "first_existing_key_line"];
        assert_eq!(json!(names.map(|name| &summary[name])), expected_counts);
    }
    assert_eq!(shell.get_text("get account-500") + &shell.get_text("get new-500"), "499\n5\n");
}

#[tokio::test]
async fn killed_import_continues_without_a_gap_or_a_duplicate() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let keys: Vec<_> = (0..300_000).map(|number| number.to_string()).collect();
    write_file(
        &shell,
        "log.csv",
        "key,value\n".to_owned() + &keys.iter().map(|key| format!("{key},{key}\n")).collect::<String>(),
    );
    let mut child = shell.create_command("import log.csv --timeout 2m").spawn().unwrap();
    while client.get_offset_range(0).await.unwrap().is_empty() {
        assert_eq!(child.try_wait().unwrap(), None);
    }
    child.kill().unwrap();
    child.wait().unwrap();
    let summary = shell.get_json("import log.csv --timeout 2m");
    assert!(summary["appended_count"] != 0 && summary["already_imported_count"] != 0, "{summary}");
    for group in 0..GROUP_COUNT {
        let expected_values = keys.iter().filter(|key| client.find_group(key.as_bytes()) == Some(group));
        assert!(list_values(&read_log(&client, group).await).iter().eq(expected_values), "group {group} differs");
    }
}

#[tokio::test]
async fn keys_move_to_their_groups_in_a_larger_log_unless_a_writer_chose_groups() {
    let (source, target) = (Shell::start().await, start_target(7).await);
    let lines: String = (0..20).map(|number| format!("{{\"key\":\"k{number}\",\"balance\":{number}}}\n")).collect();
    source.get_bytes("import -", lines.as_bytes());
    let group = source.get_json("append --key k5 --add 100")["group"].as_u64().unwrap();
    source.get_text(&format!("trim --group {group} --before 1"));
    target.get_bytes("import -", &source.get_bytes("export --all", b""));
    for (number, expected_balance) in [(0, "0\n"), (5, "105\n"), (11, "11\n"), (19, "19\n")] {
        assert_eq!(target.get_text(&format!("get k{number}")), expected_balance);
    }

    let other_group = (group + 1) % u64::from(GROUP_COUNT);
    source.get_text(&format!("append --group {other_group} --key k5 chosen"));
    write_file(&target, "log.jsonl", source.get_text("export --all"));
    target.assert_fails("import log.jsonl", "in a group that its writer chose: pass --routing group");
    target.get_text("import log.jsonl --routing group");
    assert_eq!(target.get_text(&format!("get --group {other_group} k5")), "chosen\n");
}

#[tokio::test]
async fn invalid_line_is_named_before_any_record_is_appended() {
    let shell = Shell::start().await;
    for (line, expected_error) in [
        (r#"{"value":"x"}"#, "line 3 is invalid: it has neither a key nor a group"),
        (r#"{"group":4,"value":"x"}"#, "line 3 is invalid: group 4 does not exist"),
        (r#"{"group":9,"key":"b","value":"x"}"#, "line 3 is invalid: its group is 9, but its key selects"),
        (r#"{"key":"b","balance":12.5}"#, "line 3 is invalid: balance is 12.5"),
        (r#"{"key":"b","balance":1e17}"#, "line 3 is invalid: balance is"),
        (r#"{"key":"b","value":"x","tombstone":true}"#, "tombstone requires an empty value"),
        (r#"{"key":"b","value":"x","last_in_append":false}"#, "ends inside the append that starts at line 3"),
    ] {
        write_file(&shell, "log.jsonl", format!("{{\"key\":\"a\",\"value\":\"x\"}}\n\n{line}"));
        shell.assert_fails("import log.jsonl", expected_error);
    }
    shell.assert_fails("import /dev/zero", "line 1 exceeds the limit");
    shell.assert_fails("export --all --group 1", "cannot be used with");
    shell.assert_fails("export", "--group");
    assert!(read_groups(&shell.cluster.connect_client().await).await.concat().is_empty());
}
