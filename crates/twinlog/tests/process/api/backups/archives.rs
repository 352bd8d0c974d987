//! `twinlog backup compact`, and the histories and statements that read its archive. The simulator covers random faults.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use futures::future::try_join_all;
use twinlog_tools::wait::wait_until;

use crate::api::history::create_transfer;
use crate::api::shell::{Shell, assert_failure};
use crate::api::*;
use crate::support::{MinioServer, PROGRAM};

const RUN_ONCE: &str = "backup run --to backup --once --timeout 2m";
const COMPACT: &str = "backup compact --from backup --before 0s";
const STATEMENT: &str = "statement alice --group 0 --timeout 2m";
const HISTORY: &str = "history alice --group 0 --timeout 2m";

/// Gives alice in group 0 every kind of change, and returns a Unix time between them and all later ones.
async fn add_changes(client: &Client, round: u32) -> u128 {
    let create_payer = |key: &'static str| Funding::Payer(Payer { key: key.into(), minimum: i64::MIN });
    let hold_id = format!("hold-{round}");
    let hold = NewHold::new(hold_id.clone(), 50, Duration::from_hours(1));
    let transfers = [
        (1, create_transfer("deposit", create_payer("bank"), &[(0, "alice", 100)], None)),
        (0, create_transfer("pay", create_payer("alice"), &[(1, "shop", 20), (0, "fee", 1)], None)),
        (0, create_transfer("hold", create_payer("alice"), &[], Some(hold))),
        (0, create_transfer("capture", Funding::HoldId(hold_id.into()), &[(1, "hotel", 30)], None)),
    ];
    for (index, (group, request)) in transfers.into_iter().enumerate() {
        let request = request.with_idempotency_key(format!("{round}/{index}"));
        client.append(AppendRequest { group: Some(group), ..request }).await.unwrap();
    }
    let records = [NewRecord::add_to_balance("alice", 5, None).with_header("memo", "tip"), NewRecord::put("bob", "1")];
    client.append(create_append(records)).await.unwrap();
    wait_for_later_time().await
}

/// Returns a Unix time after all earlier records, and before all later ones.
async fn wait_for_later_time() -> u128 {
    tokio::time::sleep(Duration::from_millis(20)).await;
    let time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis();
    tokio::time::sleep(Duration::from_millis(20)).await;
    time_ms
}

/// Appends 6,000 receipts with 400 hexadecimal digits to each group.
async fn add_receipts(client: &Client) {
    let fill_group = async |group| {
        for _ in 0..60 {
            let create_digits =
                |count| String::from_iter((0..count).map(|_| format!("{:016x}", rand::random::<u64>())));
            let records = (0..100).map(|_| NewRecord::put(create_digits(1), create_digits(25)));
            client.append(AppendRequest { group: Some(group), ..AppendRequest::new(records) }).await?;
        }
        Ok::<_, Error>(())
    };
    try_join_all((0..client.get_metadata().groups.len() as u32).map(fill_group)).await.unwrap();
}

/// Returns the commands whose output must not depend on a trim. `times` divide the changes into three rounds.
fn list_queries([first_time, second_time]: [u128; 2]) -> Vec<String> {
    let ranges = [
        String::new(),
        format!(" --to-time {first_time}"),
        format!(" --from-time {first_time} --to-time {second_time}"),
        format!(" --from-time {first_time}"),
        format!(" --from-time {first_time} --to-time {}", first_time + 1),
    ];
    let commands = [format!("{STATEMENT} --csv"), format!("{HISTORY} --json"), format!("{HISTORY} --count 7")];
    commands.iter().flat_map(|command| ranges.iter().map(move |range| format!("{command}{range}"))).collect()
}

async fn get_end_offset(client: &Client) -> u64 {
    client.get_offset_range(0).await.unwrap().end
}

/// Trims group 0, which must wait until its credits are settled.
async fn trim_group(shell: &Shell, before_offset: u64) {
    let generation = &shell.get_json("get --group 0 alice --timeout 2m")["generation"];
    let command = format!("trim --group 0 --before {before_offset} --generation {generation} --timeout 2m");
    let is_trimmed = async || shell.run_with_input(&command, b"").status.success();
    wait_until("the trim", CONDITION_TIMEOUT, is_trimmed).await.unwrap();
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }));
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "parquet"));
    paths.sort();
    paths
}

/// Returns the bytes that the program reads from files. The kernel adds those of a child to its parent's.
fn count_read_bytes(shell: &Shell, arguments: &str) -> u64 {
    let script = format!("\"$0\" {arguments} --dir \"$1\" >/dev/null && grep rchar /proc/$$/io");
    let mut command = std::process::Command::new("sh");
    command.args(["-c", &script, PROGRAM]).arg(shell.cluster.get_directory()).current_dir(&shell.directory);
    convert_to_text(&command.output().unwrap().stdout).trim().strip_prefix("rchar: ").unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn trim_changes_no_result_and_a_query_reads_a_thousandth_of_the_archive() {
    let shell = Shell::new(start_without_failover(2, 32, &[]).await);
    let (client, archive_path) = (shell.cluster.connect_client().await, shell.directory.path().join("backup/archive"));
    let first_time = add_changes(&client, 0).await;
    add_receipts(&client).await;
    let queries = list_queries([first_time, add_changes(&client, 1).await]);
    let archived_offset = get_end_offset(&client).await;
    shell.get_text(RUN_ONCE);
    for file_count in [1, 10] {
        let mut process = shell.create_command(COMPACT).stderr(Stdio::null()).spawn().unwrap();
        while list_files(&archive_path).len() < file_count && process.try_wait().unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        process.kill().and_then(|()| process.wait()).unwrap();
    }
    for part in ["1/2", "2/2"] {
        shell.get_text(&format!("{COMPACT} --part {part}"));
    }
    let summary = shell.get_json("backup verify --from backup");
    assert_eq!((&summary["archive_file_count"], list_files(&archive_path).len()), (&32.into(), 32));
    add_changes(&client, 2).await;
    let expected_outputs = Vec::from_iter(queries.iter().map(|query| shell.get_text(query)));
    assert!(expected_outputs[0].contains("hold-0") && expected_outputs[0].contains("hold-2"));
    let cluster_bytes = count_read_bytes(&shell, &queries[0]);

    for before_offset in [3, archived_offset - 3, archived_offset] {
        trim_group(&shell, before_offset).await;
        for (query, expected_output) in queries.iter().zip(&expected_outputs) {
            assert_eq!(
                shell.get_text(&format!("{query} --backup backup")),
                *expected_output,
                "{query} from {before_offset}"
            );
        }
    }
    assert_eq!(shell.get_json(HISTORY)["trimmed"], true);
    let query = format!("{} --backup backup", queries[0]);
    let (read_bytes, archive_bytes) =
        (count_read_bytes(&shell, &query) - cluster_bytes, &summary["archive_byte_count"]);
    assert!(read_bytes * 1000 < archive_bytes.as_u64().unwrap(), "{read_bytes} of {archive_bytes} bytes");

    let path = &list_files(&archive_path)[0];
    let (contents, name) = (fs::read(path).unwrap(), path.file_name().unwrap().to_str().unwrap());
    let block_bytes = contents.len() * 9 / 10;
    for damaged_contents in [[&vec![0; block_bytes][..], &contents[block_bytes..]].concat(), contents[..100].to_vec()] {
        fs::write(path, damaged_contents).unwrap();
        for command in [&query, "backup verify --from backup"] {
            shell.assert_fails(command, name);
        }
    }
    fs::remove_file(path).unwrap();
    queries.iter().filter(|query| !query.contains("--count")).take(4).for_each(|query| {
        shell.assert_fails(&format!("{query} --backup backup"), &format!("{name} is missing"));
    });
    fs::write(path, contents).unwrap();

    let end_offset = get_end_offset(&client).await;
    shell.get_text(RUN_ONCE);
    trim_group(&shell, end_offset).await;
    shell.assert_fails(&query, "archive lacks its records from offset");
    shell.get_text(COMPACT);
    assert_eq!(shell.get_text(&query), expected_outputs[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn prune_keeps_the_log_files_that_the_archive_lacks() {
    let shell = Shell::new(start_without_failover(2, 2, &[]).await);
    let client = shell.cluster.connect_client().await;
    shell.get_text(RUN_ONCE);
    shell.get_text(COMPACT);
    let prune = |time: &serde_json::Value| shell.get_json(&format!("backup prune --from backup --before {time}"));
    add_changes(&client, 0).await;
    let (mut expected_lines, mut round) = (shell.get_text(HISTORY), 0);
    // The trims start the checkpoints that the bases need.
    let time = loop {
        round += 1;
        add_changes(&client, round).await;
        let (lines, end_offset) = (shell.get_text(&format!("{HISTORY} --count 5")), get_end_offset(&client).await);
        expected_lines.insert_str(0, &lines);
        let time = shell.get_json(&format!("{RUN_ONCE} --base-interval 100ms"))["restorable_time"].take();
        trim_group(&shell, end_offset).await;
        shell.run_with_input(&format!("trim --group 1 --before {round}"), b"");
        if prune(&time)["unarchived_file_count"].as_u64().unwrap() > 2 {
            break time;
        }
        assert!(round < 300, "the backup takes no base");
    };
    shell.get_text(COMPACT);
    assert!(prune(&time)["deleted_file_count"].as_u64().unwrap() > 2);
    assert!(!shell.directory.path().join("backup/log/0000/000000000002.parquet").exists());
    assert_eq!(shell.get_text(&format!("{HISTORY} --backup backup")), expected_lines);
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_without_changes_has_its_balance_although_the_archive_starts_later() {
    let shell = Shell::new(start_without_failover(2, 2, &[]).await);
    let client = shell.cluster.connect_client().await;
    let archive_records = || [RUN_ONCE, COMPACT].map(|command| shell.get_text(command));
    add_changes(&client, 0).await;
    archive_records();
    client.append(create_put("carol", 1)).await.unwrap();
    let (from_time, to_time) = (wait_for_later_time().await, wait_for_later_time().await);
    client.append(create_put("carol", 2)).await.unwrap();
    let query = format!("{STATEMENT} --from-time {from_time} --to-time {to_time} --backup backup");
    let expected_output = shell.get_text(&query);
    // The account is dormant, then has a later change, and then its earlier ones are gone.
    for step in 0..3 {
        match step {
            1 => drop(add_changes(&client, 1).await),
            2 => drop(
                shell.get_text(&format!("backup prune --from backup --before {to_time} --archive-before {from_time}")),
            ),
            _ => {}
        }
        let end_offset = get_end_offset(&client).await;
        archive_records();
        trim_group(&shell, end_offset).await;
        assert_eq!(shell.get_text(&query), expected_output, "step {step}");
    }
    shell.assert_fails(&format!("{STATEMENT} --backup backup"), "its archive starts at offset");
    assert_eq!(shell.get_json(&format!("{HISTORY} --backup backup"))["trimmed"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_drops_the_records_that_a_forced_recovery_has_lost() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let append_values = async |values: std::ops::Range<u32>| {
        for value in values {
            client.append(create_put("alice", value)).await.unwrap();
        }
    };
    append_values(0..5).await;
    shell.get_text(RUN_ONCE);
    shell.get_text(COMPACT);
    shell.cluster.inject("kill --target node:1").await;
    shell.cluster.inject("wipe --target node:1").await;
    shell.cluster.inject("kill --target node:0").await;
    shell.recover_group_from_node_1().await;
    let client = shell.cluster.connect_client().await;
    for value in 10..15 {
        client.append(create_put("alice", value)).await.unwrap();
    }
    let expected_lines = shell.get_text(HISTORY);
    assert_eq!(expected_lines.lines().count(), 5);
    shell.get_text("cluster recover --group 1,2,3 --keep-node 1 --accept-data-loss --timeout 2m");
    shell.get_text(RUN_ONCE);
    trim_group(&shell, 3).await;
    let query = format!("{HISTORY} --backup backup");
    shell.assert_fails(&query, "precedes a forced recovery of group 0");
    shell.get_text(COMPACT);
    assert_eq!(shell.get_text(&query), expected_lines);
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_cluster_continues_the_archive_of_the_lost_one() {
    let shell = Shell::new(start_without_failover(2, 2, &[]).await);
    let client = shell.cluster.connect_client().await;
    add_changes(&client, 0).await;
    let (mut expected_lines, trimmed_offset) = (shell.get_text(HISTORY), get_end_offset(&client).await);
    shell.get_text(RUN_ONCE);
    trim_group(&shell, trimmed_offset).await;
    add_changes(&client, 1).await;
    expected_lines.insert_str(0, &shell.get_text(&format!("{HISTORY} --count 5")));
    let snapshot_time = shell.get_json(RUN_ONCE)["restorable_time"].take();
    // The restore loses this round, but the archive has it.
    add_changes(&client, 2).await;
    shell.get_text(RUN_ONCE);
    shell.get_text(COMPACT);

    let Shell { cluster, directory } = shell;
    drop(cluster);
    let setup = ClusterSetup { for_restore: true, ..Default::default() };
    let shell = Shell { cluster: start_with_settings(&[], setup).await, directory };
    shell.get_text(&format!("backup restore --from backup --until {snapshot_time}"));
    assert_eq!(shell.get_text(&format!("{HISTORY} --backup backup")), expected_lines);
    let client = shell.cluster.connect_client().await;
    add_changes(&client, 3).await;
    expected_lines.insert_str(0, &shell.get_text(&format!("{HISTORY} --count 5")));
    let end_offset = get_end_offset(&client).await;
    for command in [RUN_ONCE, COMPACT] {
        shell.get_text(&command.replace(" backup ", " new "));
    }
    trim_group(&shell, end_offset - 1).await;
    shell.assert_fails(&format!("{HISTORY} --backup backup"), "is of another cluster");
    assert_eq!(shell.get_text(&format!("{HISTORY} --backup new --backup backup")), expected_lines);
    let statement = shell.get_text(&format!("{STATEMENT} --csv --backup new --backup backup"));
    assert!(
        statement.contains("hold-0") && statement.contains("hold-3") && !statement.contains("hold-2"),
        "{statement}"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs minio"]
async fn archive_works_in_a_bucket_with_object_lock() {
    let (shell, minio) = (Shell::new(start_without_failover(2, 2, &[]).await), MinioServer::start().await);
    minio.create_locked_bucket("locked").await;
    let run_command = |arguments: &str| {
        let arguments = arguments.replace(" backup", " s3://locked/ledger");
        shell.create_command(&arguments).envs(minio.get_environment()).output().unwrap()
    };
    let get_text = |arguments: &str| {
        let output = run_command(arguments);
        assert!(output.status.success(), "{arguments}: {}", convert_to_text(&output.stderr));
        convert_to_text(&output.stdout)
    };
    let (client, mut times) = (shell.cluster.connect_client().await, [0; 2]);
    for (round, time) in (0..).zip(&mut times) {
        *time = add_changes(&client, round).await;
        get_text(RUN_ONCE);
        get_text(COMPACT);
    }
    let queries = list_queries(times);
    let expected_outputs = Vec::from_iter(queries.iter().map(|query| get_text(query)));
    let end_offset = get_end_offset(&client).await;
    get_text(RUN_ONCE);
    get_text(COMPACT);
    trim_group(&shell, end_offset).await;
    for (query, expected_output) in queries.iter().zip(&expected_outputs) {
        assert_eq!(get_text(&format!("{query} --backup backup")), *expected_output, "{query}");
    }
    assert!(get_text("backup verify --from backup").contains("its archive is intact"));
    assert_failure(&run_command(&format!("{HISTORY} --backup backup-2")), "there is no backup");
}
