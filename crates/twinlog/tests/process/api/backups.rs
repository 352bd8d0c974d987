//! `twinlog backup run`, `verify` and `prune` on a directory. The simulator covers random faults.

mod archives;

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;

use twinlog_backup::{Backup, BackupStore, Payload, StoreOptions};
use twinlog_consensus::{Entry, EntryPayload, Epoch, LogIndex};
use twinlog_state_machine::iterate_records;
use twinlog_tools::wait::wait_until;

use crate::api::shell::Shell;
use crate::api::*;

const RUN_ONCE: &str = "backup run --to backup --once --timeout 2m";
const VERIFY: &str = "backup verify --from backup";

fn get_log_file_path(shell: &Shell, number: u64) -> PathBuf {
    shell.directory.path().join(format!("backup/log/0000/{number:012}.parquet"))
}

/// Returns the records of group 0 in the snapshot at `logical_time`, or in the latest one.
async fn read_snapshot(shell: &Shell, logical_time: Option<u64>) -> anyhow::Result<Vec<Record>> {
    let store = BackupStore::open(shell.directory.path().join("backup").to_str().unwrap(), StoreOptions::default())?;
    let backup = Backup::open(store).await?;
    let plan = backup.plan_restore(&backup.load_catalog().await?, logical_time).await?;
    let mut records = Vec::new();
    for file_id in &plan.partitions[0].files {
        for item in backup.read_planned_file(&plan.partitions[0], *file_id).await?.remove(&0).unwrap_or_default() {
            let Payload::Command(command) = item.payload else { continue };
            let entry =
                Entry { index: LogIndex(item.index), epoch: Epoch::default(), payload: EntryPayload::Command(command) };
            records.extend(iterate_records(&entry, 0).map(Record::from));
        }
    }
    Ok(records)
}

#[tokio::test]
async fn verification_names_each_missing_truncated_altered_or_swapped_file() {
    let shell = Shell::start().await;
    for value in 0..3 {
        shell.get_text(&format!("append --group 0 --key key {value} --timeout 2m"));
        shell.get_text(RUN_ONCE);
    }
    shell.get_text(&RUN_ONCE.replace("--to backup", "--to other"));
    let (summary, root) = (shell.get_json(VERIFY), shell.directory.path());
    assert_eq!(summary["record_count"], 3);
    let log_paths = (1..=summary["file_count"].as_u64().unwrap()).map(|number| get_log_file_path(&shell, number));
    let documents =
        ["backup.json", "log/0000/head.json", "base/0000/head.json"].map(|name| root.join("backup").join(name));
    let paths = Vec::from_iter(log_paths.chain(documents));
    for path in &paths {
        let (original, name) = (fs::read(path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        let mut altered = original.clone();
        altered[original.len() / 2] ^= 1;
        let swapped = paths.iter().filter(|other| *other != path).map(|other| fs::read(other).unwrap());
        let foreign = fs::read(root.join("other/log/0000/000000000001.parquet")).unwrap();
        for contents in
            [original[..original.len() - 1].to_vec(), Vec::new(), altered, foreign].into_iter().chain(swapped)
        {
            fs::write(path, contents).unwrap();
            shell.assert_fails(VERIFY, name);
        }
        fs::remove_file(path).unwrap();
        shell.assert_fails(VERIFY, &format!("{name} is missing"));
        fs::write(path, original).unwrap();
    }
    assert_eq!(shell.get_json(VERIFY), summary);
}

#[tokio::test]
async fn url_of_another_cluster_is_rejected() {
    let shell = Shell::start().await;
    shell.get_text(RUN_ONCE);
    let (summary, Shell { cluster, directory }) = (shell.get_json(VERIFY), shell);
    drop(cluster);
    let shell = Shell { cluster: TestCluster::start(2, 4).await, directory };
    shell.assert_fails(RUN_ONCE, "a backup of another cluster");
    shell.assert_fails("backup run --to ftp://host/path", "must be s3://BUCKET/PREFIX");
    assert_eq!(shell.get_json(VERIFY), summary);
}

#[tokio::test]
async fn two_killed_processes_leave_every_record_once_and_trims_wait_for_the_next_run() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    let start_process = || {
        let mut command =
            tokio::process::Command::from(shell.create_command("backup run --to backup --interval 100ms"));
        command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
    };
    let mut processes = [start_process(), start_process()];
    for round in 0..6 {
        for index in 0..20 {
            let record = NewRecord::put(format!("key-{index}"), vec![round as u8; 20_000]).with_header("round", "1");
            client.append(create_append([record]).with_idempotency_key(format!("{round}/{index}"))).await.unwrap();
        }
        processes[round % 2].kill().await.unwrap();
        processes[round % 2] = start_process();
    }
    let log = read_log(&client, 0).await;
    let is_complete = async || read_snapshot(&shell, None).await.is_ok_and(|records| records == log);
    wait_until("the backup has every record", CONDITION_TIMEOUT, is_complete).await.unwrap();
    for process in &mut processes {
        assert_eq!(process.try_wait().unwrap(), None);
        process.kill().await.unwrap();
    }
    client.append(create_put("late", "value")).await.unwrap();
    let trim = "trim --group 0 --before 121 --timeout 2m";
    shell.assert_fails(trim, "holding cursor backup-");
    shell.get_text(RUN_ONCE);
    shell.get_text(trim);
    assert_eq!(shell.get_json(VERIFY)["record_count"], 121);
}

#[tokio::test]
async fn benchmark_reports_the_lag_of_its_backup() {
    let shell = Shell::start().await;
    let workload = "name = 'backup'\nseed = 1\nwarmup_s = 1\nduration_s = 5\n[cluster]\nnodes = 2\ngroups = 4\n[load]\nrate = 100\n\
                    clients = 1\nkey_count = 100\nzipf_exponent = 0.5\nrecord_bytes = [[200, 1.0]]\n[load.mix]\npayment = 1.0\n";
    fs::write(shell.directory.path().join("workload.toml"), workload).unwrap();
    let report = shell.get_json("bench --workload workload.toml --quiet --backup-to backup");
    assert!(report["backup"]["max_lag_s"].as_f64().unwrap() > 0.0, "{}", report["backup"]);
    assert!(shell.directory.path().join("backup/backup.json").exists());
}
