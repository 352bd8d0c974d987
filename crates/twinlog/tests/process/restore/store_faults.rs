//! Backups with a corrupt, missing or pruned file, and behind a proxy that answers for the store.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use twinlog_backup::{Backup, BackupStore};
use twinlog_client::{AppendRequest, NewRecord};
use twinlog_proto::v1::{TrimReply, TrimRequest};

use super::fixture::{TestBackup, assert_failure, start_locked_cluster, wait_for_report};
use crate::support::{CONDITION_TIMEOUT, PROGRAM, TestCluster, run_program};

/// A backup of one group, whose last snapshots have a base.
struct BackupHistory {
    directory: TempDir,
    backup: TestBackup,
    cluster: TestCluster,
    /// The snapshot at index `i` has `i + 1` records.
    snapshot_times: Vec<String>,
}

impl BackupHistory {
    /// Takes `early_count` snapshots before the first base.
    async fn create(early_count: u64) -> Self {
        let directory = TempDir::new().unwrap();
        let (backup, cluster) = (TestBackup::new_in_directory(&directory), TestCluster::start(2, 1).await);
        let mut history = Self { directory, backup, cluster, snapshot_times: Vec::new() };
        for _ in 0..early_count {
            history.add_snapshot("7d").await;
        }
        // A trim starts the checkpoint that a base needs.
        let (client, trim) =
            (history.cluster.connect_client().await, TrimRequest { before_offset: early_count, ..Default::default() });
        TrimReply::try_from(client.execute(trim, CONDITION_TIMEOUT).await).unwrap();
        while history.list_files("base").is_empty() {
            assert!(history.snapshot_times.len() < 300, "the backup takes no base");
            tokio::time::sleep(Duration::from_millis(200)).await;
            history.add_snapshot("100ms").await;
        }
        for _ in 0..3 {
            history.add_snapshot("7d").await;
        }
        history
    }

    async fn add_snapshot(&mut self, base_interval: &str) {
        let request = AppendRequest::new([NewRecord::put("key", "value")]);
        self.cluster.connect_client().await.append(request).await.unwrap();
        let options = ["--once", "--timeout", "120s", "--base-interval", base_interval];
        let report = wait_for_report(self.backup.start_copy(&self.cluster, &options)).await;
        self.snapshot_times.push(report["restorable_time"].to_string());
    }

    fn list_files(&self, kind: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.directory.path().join(kind).join("0000")).unwrap();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "parquet"));
        paths.sort();
        paths
    }

    /// Deletes the files that the last two snapshots do not need.
    fn prune_files(&self) {
        let time_ms = self.snapshot_times[self.snapshot_times.len() - 2].parse().unwrap();
        let arguments =
            ["backup", "prune", "--from", &self.backup.url, "--before", &twinlog_backup::format_logical_time(time_ms)];
        let output = std::process::Command::new(PROGRAM).args(arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

/// A second call repairs the file.
fn flip_bit(path: &Path) {
    let mut contents = fs::read(path).unwrap();
    contents[20] ^= 1;
    fs::write(path, contents).unwrap();
}

#[tokio::test]
async fn corrupt_file_costs_only_the_snapshots_that_need_it() {
    let history = BackupHistory::create(3).await;
    let BackupHistory { backup, snapshot_times, .. } = &history;
    let (log_paths, base_paths) = (history.list_files("log"), history.list_files("base"));
    let (last_log_path, last_index) = (log_paths.last().unwrap(), snapshot_times.len() - 1);
    let cases = [
        (last_log_path, 1),
        (&log_paths[log_paths.len() - 2], 1),
        (&log_paths[0], last_index),
        (&base_paths[0], last_index),
        (&history.directory.path().join("log/0000/head.json"), last_index),
    ];
    for (path, snapshot_index) in cases {
        let cluster = start_locked_cluster(1).await;
        flip_bit(path);
        if path == last_log_path {
            assert_failure(backup.start_restore(&cluster, &[]), "is corrupt").await;
        }
        let report =
            wait_for_report(backup.start_restore(&cluster, &["--until", &snapshot_times[snapshot_index]])).await;
        assert_eq!(report["record_count"], snapshot_index + 1, "{}", path.display());
        flip_bit(path);
    }

    // No log files replace the base now.
    history.prune_files();
    flip_bit(&base_paths[0]);
    let cluster = start_locked_cluster(1).await;
    assert_failure(backup.start_restore(&cluster, &["--until", &snapshot_times[last_index]]), "is pruned").await;
}

#[tokio::test]
async fn backup_continues_after_a_corrupt_last_log_file() {
    let mut history = BackupHistory::create(3).await;
    let (corrupt_path, url) = (history.list_files("log").pop().unwrap(), history.backup.url.clone());
    let is_intact = || run_program(&["backup", "verify", "--from", &url]).status.success();
    flip_bit(&corrupt_path);
    for _ in 0..2 {
        history.add_snapshot("7d").await;
    }
    for (options, expected_count) in
        [(&[][..], history.snapshot_times.len()), (&["--until", &history.snapshot_times[1]], 2)]
    {
        let cluster = start_locked_cluster(1).await;
        let report = wait_for_report(history.backup.start_restore(&cluster, options)).await;
        assert_eq!(report["record_count"], expected_count);
    }
    assert!(!is_intact());
    flip_bit(&corrupt_path);
    assert!(is_intact());
    flip_bit(&corrupt_path);
    history.prune_files();
    assert!(is_intact());
}

#[tokio::test]
async fn restore_needs_a_skipped_file_until_its_groups_are_copied_again() {
    let history = BackupHistory::create(3).await;
    let (backup, corrupt_path) = (&history.backup, history.list_files("log").pop().unwrap());
    flip_bit(&corrupt_path);
    // The remaining node still gives the copier the metadata, but serves no group.
    for fault in ["cut --from nodes --to witness", "kill --target node:0"] {
        history.cluster.inject(fault).await;
    }
    assert_failure(backup.start_copy(&history.cluster, &["--once", "--timeout", "5s"]), "is incomplete").await;
    assert_ne!(history.list_files("log").last(), Some(&corrupt_path));
    let cluster = start_locked_cluster(1).await;
    assert_failure(backup.start_restore(&cluster, &[]), "are not copied again yet").await;
    flip_bit(&corrupt_path);
    let report = wait_for_report(backup.start_restore(&cluster, &[])).await;
    assert_eq!(report["record_count"], history.snapshot_times.len());
}

#[tokio::test]
#[ignore = "expected failure: `prune` can have relied on a base that only the corrupt file names"]
async fn backup_continues_after_a_corrupt_last_base_file() {
    let history = BackupHistory::create(3).await;
    flip_bit(&history.list_files("base").pop().unwrap());
    wait_for_report(history.backup.start_copy(&history.cluster, &["--once", "--timeout", "20s"])).await;
}

#[tokio::test]
async fn corrupt_descriptor_and_prune_marker_are_replaced_by_their_copies() {
    check_replacement_by_copies(flip_bit, "is corrupt").await;
}

#[tokio::test]
async fn missing_descriptor_and_prune_marker_are_replaced_by_their_copies() {
    check_replacement_by_copies(|path| fs::remove_file(path).unwrap(), "is missing").await;
}

async fn check_replacement_by_copies(damage_file: fn(&Path), expected_problem: &str) {
    let mut history = BackupHistory::create(3).await;
    history.prune_files();
    let url = history.backup.url.clone();
    let verify_backup = || run_program(&["backup", "verify", "--from", &url]);
    for name in ["pruned.json", "backup.json"] {
        damage_file(&history.directory.path().join(name));
        let output = verify_backup();
        assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("{name} {expected_problem}")), "{output:?}");
    }
    let cluster = start_locked_cluster(1).await;
    let report = wait_for_report(history.backup.start_restore(&cluster, &[])).await;
    assert_eq!(report["record_count"], history.snapshot_times.len());

    history.prune_files();
    history.add_snapshot("7d").await;
    let output = verify_backup();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn backup_run_fails_while_its_latest_snapshot_lacks_a_file() {
    let mut history = BackupHistory::create(3).await;
    fs::remove_file(&history.list_files("log")[0]).unwrap();
    history.add_snapshot("7d").await;
    fs::remove_file(history.list_files("log").iter().nth_back(1).unwrap()).unwrap();
    for options in [&["--once"][..], &[]] {
        assert_failure(history.backup.start_copy(&history.cluster, options), "the latest snapshot needs it").await;
    }
}

#[tokio::test]
async fn verification_skips_the_files_of_a_concurrent_prune() {
    // The check reads up to 11 files before its first result.
    let history = BackupHistory::create(16).await;
    let backup = Backup::open(BackupStore::open(&history.backup.url, Default::default()).unwrap()).await.unwrap();
    let (prune, file_count) = (Once::new(), history.list_files("log").len());
    let summary = backup.verify_all_files(&|_, _| prune.call_once(|| history.prune_files())).await.unwrap();
    assert!(history.list_files("log").len() < file_count && *summary.restorable_times[0].start() > 0, "{summary:?}");
}

#[tokio::test]
async fn restore_that_began_without_a_base_does_not_continue_after_a_prune() {
    let history = BackupHistory::create(3).await;
    history.prune_files();
    let backup = Backup::open(BackupStore::open(&history.backup.url, Default::default()).unwrap()).await.unwrap();
    let mut catalog = backup.load_catalog().await.unwrap();
    catalog.pin_source(0, 0);
    let error = backup.plan_restore(&catalog, None).await.unwrap_err();
    assert!(error.to_string().contains("is pruned"), "{error}");
}

/// Answers one request as an empty bucket with the page `/page`, and a `PUT` with `put_response`.
async fn answer_request(stream: TcpStream, put_response: &str) -> std::io::Result<()> {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await? > 0 {}
    let body_bytes = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    stream.read_exact(&mut vec![0; body_bytes.unwrap_or(0)]).await?;
    let (status, body) = match head.split(" HTTP").next() {
        Some("GET /page") => ("200 OK\r\nETag: \"page\"", "maintenance"),
        _ if head.starts_with("PUT") => (put_response, "maintenance"),
        _ => ("404 Not Found", "<Error><Code>NoSuchKey</Code></Error>"),
    };
    let response = format!("HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(response.as_bytes()).await
}

#[tokio::test]
async fn redirect_or_page_of_a_proxy_is_no_stored_object() {
    let cluster = TestCluster::start(2, 1).await;
    for put_response in ["303 See Other\r\nLocation: /page", "200 OK\r\nETag: \"page\""] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let environment = vec![
            ("AWS_ENDPOINT", format!("http://{}", listener.local_addr().unwrap())),
            ("AWS_ACCESS_KEY_ID", "test".to_owned()),
            ("AWS_SECRET_ACCESS_KEY", "test".to_owned()),
        ];
        let server = tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(answer_request(stream, put_response));
            }
        });
        let backup = TestBackup { url: "s3://bucket/backup".to_owned(), environment };
        assert_failure(backup.start_copy(&cluster, &["--once"]), "cannot write s3://bucket/backup/log/0000/head.json")
            .await;
        server.abort();
    }
}
