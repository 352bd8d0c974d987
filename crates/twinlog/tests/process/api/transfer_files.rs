//! Files of transfers, and files of records that are routed by their keys.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io::{BufRead, BufReader};

use futures::future::join_all;
use twinlog_tools::wait::wait_until;

use crate::api::closes::{mark_time, read_close};
use crate::api::shell::{Shell, assert_failure};
use crate::api::*;

/// Opens `eur/bank` without a minimum, and `eur/0` and the further accounts with the minimum 0.
async fn create_ledger(shell: &Shell, account_count: usize) -> Client {
    let client = shell.cluster.connect_client().await;
    client.declare_ledger("eur/").await.unwrap();
    let accounts = (0..account_count).map(|index| (format!("eur/{index}"), 0)).chain([("eur/bank".into(), i64::MIN)]);
    let open_account = async |(key, minimum)| {
        client.append(AppendRequest::new([NewRecord::open_account(key, minimum)])).await.unwrap()
    };
    join_all(accounts.map(open_account)).await;
    client
}

async fn read_nonzero_balances(client: &Client) -> BTreeMap<String, i64> {
    let accounts = read_close(client, mark_time().await).await.unwrap().accounts;
    accounts
        .iter()
        .filter(|account| account.balance() != 0)
        .map(|account| (convert_to_text(&account.key), account.balance()))
        .collect()
}

fn write_file(shell: &Shell, text: &str) {
    std::fs::write(shell.directory.path().join("input"), text).unwrap();
}

/// Kills the command three times, and a node once. `scripts/measure-ledger` does the former with a million rows.
#[tokio::test(flavor = "multi_thread")]
async fn each_row_is_paid_once_through_three_kills() {
    const ROW_COUNT: usize = 60_000;
    const ACCOUNT_COUNT: usize = 1000;
    let shell = Shell::new(TestCluster::start(4, 8).await);
    let client = create_ledger(&shell, ACCOUNT_COUNT).await;
    let (mut text, mut expected_balances) = ("id,from,to,amount\n".to_owned(), BTreeMap::<_, i64>::new());
    for index in 0..ROW_COUNT {
        let (payee, amount) = (format!("eur/{}", index % ACCOUNT_COUNT), 1 + index as i64 % 977);
        writeln!(text, "{index},eur/bank,{payee},{amount}").unwrap();
        *expected_balances.entry(payee).or_default() += amount;
        *expected_balances.entry("eur/bank".into()).or_default() -= amount;
    }
    write_file(&shell, &text);
    let command = "transfer-file input --batch-id payroll --timeout 2m";
    for line_count in [1, ROW_COUNT / 4, ROW_COUNT / 2] {
        let mut process = shell.create_command(command).spawn().unwrap();
        // The command blocks on the full pipe, so it cannot finish before the kill.
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        lines.nth(line_count).unwrap().unwrap();
        process.kill().unwrap();
        process.wait().unwrap();
    }
    let (bank_group, process) =
        (client.get_metadata().find_group(b"eur/bank").unwrap(), shell.create_command(command).spawn().unwrap());
    shell
        .cluster
        .inject(&format!("kill --target node:{}", client.get_metadata().groups[bank_group as usize].primary_node_id))
        .await;
    let output = process.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", convert_to_text(&output.stderr));
    let results = convert_to_text(&output.stdout);
    let ids = results.lines().skip(1).map(|line| line.strip_suffix("\tAPPLIED").unwrap().split('\t').nth(1).unwrap());
    assert!(ids.eq((0..ROW_COUNT).map(|index| index.to_string())));
    assert!(read_nonzero_balances(&client).await == expected_balances);
}

#[tokio::test(flavor = "multi_thread")]
async fn row_that_spends_an_earlier_credit_waits_for_it() {
    let shell = Shell::new(start_without_failover(4, 8, &[]).await);
    let client = create_ledger(&shell, 40).await;
    let mut text = "id,from,to,amount\nfirst,eur/bank,eur/0,3\n".to_owned();
    for index in 0..117 {
        writeln!(text, "{index},eur/{},eur/{},1", index % 39, index % 39 + 1).unwrap();
    }
    write_file(&shell, &text);
    shell.get_text("transfer-file input --batch-id chain --timeout 2m");
    assert_eq!(read_nonzero_balances(&client).await, [("eur/39".into(), 3), ("eur/bank".into(), -3)].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_row_pays_nothing_and_a_batch_keeps_its_rows() {
    let shell = Shell::new(start_without_failover(2, 4, &[]).await);
    let client = create_ledger(&shell, 3).await;
    shell.get_text("account set eur/2 --state frozen");
    let command = "transfer-file - --batch-id may --decimal-places 2 --timeout 2m";
    let run_rows = |flags: &str, rows: &str| {
        let text =
            format!("id;from;to;amount;value_date;description\r\n1;eur/bank;eur/0;12,50;31.05.2027;=May\r\n{rows}");
        shell.run_with_input(&format!("{command}{flags}"), text.as_bytes())
    };
    for (row, expected_text) in [
        ("1;eur/bank;eur/1;5;;", "id is \"1\", as in line 2"),
        ("2;eur/bank;eur/1;1.234;;", "amount is \"1.234\""),
        ("2;eur/bank;eur/1;5;01/02/2027;", "value_date is \"01/02/2027\""),
        ("2;eur/bank;eur/misspelled;5;;", "group"),
        ("2;eur/bank;eur/2;5;;", "eur/2 has the state frozen"),
        ("2;eur/bank;jpy/1;5;;", "from and to are not in the same ledger"),
        ("2;eur/0;eur/1;12,51;;", "eur/0 has 1250 after the earlier rows"),
    ] {
        let output = run_rows("", row);
        assert_failure(&output, &format!("line 3: {expected_text}"));
        assert_eq!((output.status.code(), &output.stdout[..]), (Some(2), &b""[..]));
    }
    let row = "2;eur/0;eur/1;12;;";
    assert!(convert_to_text(&run_rows(" --dry-run", row).stdout).starts_with("2 rows, total 2450"));
    assert_eq!(read_nonzero_balances(&client).await, [].into());

    for _ in 0..2 {
        let expected_text = "line,id,from,to,amount,result\r\n2,\"1\",\"eur/bank\",\"eur/0\",1250,\"APPLIED\"\r\n";
        assert!(convert_to_text(&run_rows(" --csv", row).stdout).starts_with(expected_text));
        assert_failure(&run_rows("", "02;eur/0;eur/1;12;;"), "finish it with its original file");
    }
    let expected_balances = [("eur/0".into(), 50), ("eur/1".into(), 1200), ("eur/bank".into(), -1250)];
    assert_eq!(read_nonzero_balances(&client).await, expected_balances.into());
    assert!(shell.get_text("statement eur/0").contains("may:1\teur/bank\t\tvalue_date=2027-05-31, description==May"));
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_fail_after_the_check_have_their_results() {
    let shell = Shell::new(start_without_failover(2, 4, &[]).await);
    create_ledger(&shell, 3).await;
    write_file(&shell, "id,from,to,amount\n1,eur/bank,eur/0,5\n2,eur/0,eur/1,5\n3,eur/bank,eur/2,5\n");
    // This leaves the batch started and no row paid, as a kill can.
    let plan = shell.get_json("transfer-file input --batch-id may --dry-run");
    shell
        .cluster
        .connect_client()
        .await
        .append(AppendRequest::new([NewRecord::put("transfer-file/may", plan["rows"].as_str().unwrap().to_owned())]))
        .await
        .unwrap();
    shell.get_text("account set eur/0 --state frozen");
    let output = shell.run_with_input("transfer-file input --batch-id may --timeout 2m", b"");
    assert_failure(&output, "1 rows applied, 0 pending, 1 rejected, 1 declined");
    let text = convert_to_text(&output.stdout);
    assert_eq!(
        Vec::from_iter(text.lines().flat_map(|line| line.rsplit('\t').next())),
        ["result", "REJECTED", "ACCOUNT_BLOCKED", "APPLIED"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_is_refused_after_half_of_the_window_with_which_it_has_started() {
    let shell = Shell::new(start_without_failover(2, 1, &[]).await);
    create_ledger(&shell, 1).await;
    write_file(&shell, "id,from,to,amount\n1,eur/bank,eur/0,5\n");
    let set_window = |window: &str| {
        shell.get_text(&format!(
            "cluster retention --idempotency-window {window} --yes --dir {}",
            shell.cluster.get_directory().display()
        ))
    };
    set_window("2s");
    shell.get_text("transfer-file input --batch-id may --timeout 2m");
    set_window("7d");
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    shell.assert_fails("transfer-file input --batch-id may", "over half of the idempotency window ago");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_row_is_paid_while_the_record_of_its_batch_has_one_copy() {
    let shell = Shell::new(TestCluster::start(2, 1).await);
    let client = create_ledger(&shell, 1).await;
    write_file(&shell, "id,from,to,amount\n1,eur/bank,eur/0,5\n");
    shell.cluster.inject("kill --target node:1").await;
    client.append(create_put("solo", 1)).await.unwrap();
    shell.assert_fails("transfer-file input --batch-id may --timeout 3s", "this run has paid no row");
    shell.cluster.heal_faults().await.unwrap();
    assert_eq!(read_nonzero_balances(&client).await, [].into());
    shell.get_text("transfer-file input --batch-id may --timeout 2m");
}

#[tokio::test(flavor = "multi_thread")]
async fn records_without_a_group_reach_the_groups_of_their_keys_once_through_a_kill() {
    const LINE_COUNT: usize = 4000;
    let shell = Shell::new(start_without_failover(4, 8, &[]).await);
    let client = shell.cluster.connect_client().await;
    let text = String::from_iter(
        (0..LINE_COUNT).map(|index| format!("{{\"key\":\"k{}\",\"value\":\"{index}\"}}\n", index % 100)),
    );
    for (line, expected_text) in
        [("{\"value\":\"v\"}", "neither group nor key"), ("{\"group\":8,\"value\":\"v\"}", "has 8 groups")]
    {
        write_file(&shell, &format!("{text}{line}"));
        shell.assert_fails("append --records-file input", "no line is appended: line 4001 is invalid");
        shell.assert_fails("append --records-file input", expected_text);
    }
    write_file(&shell, &text);
    // The groups of the other nodes finish, and those of this pair cannot.
    let (metadata, group) =
        (client.get_metadata(), super::transfers::find_group_with_shared_nodes(&client.get_metadata(), 0));
    for node_id in metadata.groups[group as usize].list_node_ids() {
        shell.cluster.inject(&format!("stop --target node:{node_id}")).await;
    }
    let mut process = shell.create_command("append --records-file input --timeout 2m").spawn().unwrap();
    wait_until("the lines of group 0", CONDITION_TIMEOUT, async || !read_log(&client, 0).await.is_empty())
        .await
        .unwrap();
    process.kill().unwrap();
    process.wait().unwrap();
    shell.cluster.heal_faults().await.unwrap();
    assert_eq!(shell.get_text("append --records-file input --timeout 2m").lines().count(), 8);
    for group in 0..8 {
        let is_in_group = |index: &usize| metadata.find_group(format!("k{}", index % 100).as_bytes()) == Some(group);
        let expected_values = Vec::from_iter((0..LINE_COUNT).filter(is_in_group).map(|index| index.to_string()));
        assert_eq!(list_values(&read_log(&client, group).await), expected_values);
    }

    // The output of a scan names its groups.
    write_file(&shell, &shell.get_text("scan --json"));
    shell.get_text("append --records-file input");
    let logs = join_all((0..8).map(|group| read_log(&client, group))).await;
    assert_eq!(logs.concat().len(), LINE_COUNT + 100);
}
