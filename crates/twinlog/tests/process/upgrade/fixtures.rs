//! A stopped cluster of each release, with its witness processes. `scripts/write-cluster-fixtures` writes them.

use std::ffi::OsStr;
use std::net::TcpListener;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use rustix::process::Signal;
use twinlog_backup::{Backup, BackupStore, Copier};
use twinlog_client::{Client, ClientConfig};
use twinlog_proto::v1::{AppendRequest, ErrorCode, NewRecord, TrimRequest};
use twinlog_proto::v1::{ReadEntriesReply, ReadEntriesRequest};
use twinlog_tools::wait::wait_until;

use crate::support::CONDITION_TIMEOUT;
use crate::upgrade::cluster::Release::{self, Current};
use crate::upgrade::cluster::{FIXTURE_WRITER_VARIABLE, MixedCluster};
use crate::upgrade::load::Ledger;
use crate::upgrade::producers::{Producers, assert_applied_without_result, create_request};
use crate::upgrade::{FINALIZE_COMMAND, read_files, wait_for_new_files};

/// Group 0 has the producers, and group 2 is trimmed.
const LEDGER_GROUPS: Range<u32> = 1..3;
/// It is not trimmed, because a result of format version 1 shows its amount only beside the previous balance.
const CONFLICT_GROUP: u32 = 3;
/// The appends of each group to both replicas. They cause checkpoints and compactions.
const PAIRED_WRITE_COUNT: usize = 600;
/// The appends after node 0 has stopped. Only the registers show that it must not lead without them.
const SOLO_WRITE_COUNT: usize = 30;
/// Another run on this machine can hold the addresses of a fixture while it waits for its own timeouts.
const ADDRESS_TIMEOUT: Duration = CONDITION_TIMEOUT.saturating_mul(5);

/// The cluster of one fixture. Its metadata has fixed addresses, so only one test at a time can run it.
pub struct Fixture {
    pub cluster: MixedCluster,
    pub format_version: u32,
    /// The fixture has the restricted name `points`, which writes and has no grant of `id`.
    pub lacks_id_grant: bool,
    archive_path: PathBuf,
    _address_lock: TcpListener,
}

impl Fixture {
    pub async fn reserve(
        name: &str,
        format_version: u32,
        host_number: u32,
        node_count: u32,
        settings: &[&str],
    ) -> Self {
        let addresses: Vec<_> =
            (7400..7404 + 2 * node_count).map(|port| format!("127.84.76.{host_number}:{port}")).collect();
        let mut listener = None;
        let is_bound = async || {
            listener = TcpListener::bind(&addresses[0]).ok();
            listener.is_some()
        };
        wait_until(&format!("the address {}", addresses[0]), ADDRESS_TIMEOUT, is_bound).await.unwrap();
        // The stored producers have been idle since the fixture was written.
        let settings = [&["shard.producer_idle_timeout=100years"], settings].concat();
        Self {
            cluster: MixedCluster::new(&addresses[1..], None, &settings),
            format_version,
            lacks_id_grant: false,
            archive_path: Path::new(env!("CARGO_MANIFEST_DIR"))
                .join(format!("tests/process/upgrade/fixtures/{name}.tar.gz")),
            _address_lock: listener.unwrap(),
        }
    }

    /// Starts a new cluster of the fixture's release.
    pub async fn start_writer(&mut self, group_count: u32) {
        let (cluster, release) = (&mut self.cluster, Release::FixtureWriter { format_version: self.format_version });
        cluster.start_all_processes(release).await;
        cluster.require_success(release, &format!("cluster init --groups {group_count} --node-timeout 2m")).await;
        if self.format_version > 1 {
            cluster.require_success(release, "cluster retention --idempotency-window 100years").await;
        }
        cluster.require_success(release, "cluster status --wait-paired 2m").await;
        assert_eq!(self.connect_client().await.get_metadata().format_version, self.format_version);
    }

    /// Stops the running processes with `signal`, and archives the data directories and `extra_names`. The restart
    /// markers are not part of those, as after a reboot.
    pub async fn write_archive(&mut self, signal: Signal, extra_names: &[&str]) {
        let mut names = Vec::from_iter(extra_names.iter().map(OsStr::new));
        for process in self.cluster.nodes.iter_mut().chain(&mut self.cluster.witnesses) {
            if process.is_running() {
                process.stop(signal).await;
            }
            names.extend(process.data_directory.file_name().filter(|_| process.data_directory.exists()));
        }
        let mut command = Command::new("tar");
        command.args(["--sparse", "--owner=0", "--group=0", "--numeric-owner", "-czf"]).arg(&self.archive_path);
        assert!(command.args(names).current_dir(self.cluster.directory.path()).status().unwrap().success());
    }

    pub fn unpack_archive(&self) {
        let mut command = Command::new("tar");
        command.args(["--no-same-owner", "--touch", "-xzf"]).arg(&self.archive_path);
        assert!(command.current_dir(self.cluster.directory.path()).status().unwrap().success());
    }

    /// Starts the unpacked cluster with the current release as the runbook says.
    pub async fn start_processes(&mut self) {
        let cluster = &mut self.cluster;
        for node_id in 0..cluster.nodes.len() {
            if self.format_version < 6 && cluster.nodes[node_id].data_directory.exists() {
                migrate_node(cluster, node_id, self.lacks_id_grant).await;
            }
        }
        cluster.start_all_processes(Current).await;
        join_all((0..cluster.nodes.len()).map(|node_id| cluster.wait_for_node(node_id))).await;
    }

    async fn finalize_upgrade(&self) {
        let output = self.cluster.require_success(Current, FINALIZE_COMMAND).await;
        let expected_output = match self.format_version {
            7 => "the cluster already has format version 7\n".to_owned(),
            4..=6 => "raised the format version from 6 to 7\n".to_owned(),
            stored_version => format!("raised the format version from {stored_version} to 7\n"),
        };
        assert_eq!(output, expected_output);
        assert_eq!(self.cluster.wait_until_paired("").await["format_version"], 7);
    }

    pub async fn connect_client(&self) -> Client {
        let config = ClientConfig { timeout: CONDITION_TIMEOUT, ..ClientConfig::default() };
        Client::connect(&self.cluster.list_endpoints(), config).await.unwrap()
    }

    async fn connect_ledger(&self) -> Arc<Ledger> {
        let mut ledger = Ledger::connect(&self.cluster.list_endpoints(), LEDGER_GROUPS).await;
        ledger.has_idempotency_keys = self.format_version > 1;
        Arc::new(ledger)
    }
}

/// Checks that the node does not start before its migration, and that the migration can be repeated.
async fn migrate_node(cluster: &mut MixedCluster, node_id: usize, lacks_id_grant: bool) {
    let node = &mut cluster.nodes[node_id];
    let expected_files = read_files(&node.data_directory);
    node.start(Current);
    assert!(!node.wait_for_exit().await);
    assert!(node.read_log().contains("twinlog migrate --data-dir"));
    assert!(read_files(&node.data_directory) == expected_files);
    let data_directory = node.data_directory.clone();
    let mut command = format!("migrate --data-dir {}", data_directory.display());
    if lacks_id_grant {
        assert!(cluster.require_failure(&command).await.contains(r#"restricted names ["points"]"#));
        assert!(read_files(&data_directory) == expected_files);
        command += " --deny-ids";
    }
    for _ in 0..2 {
        assert!(cluster.require_success(Current, &command).await.contains("has format version 6"));
    }
}

/// Returns requests that a fixture has applied or declined, each with other requests under the same sequence. The
/// results of format version 1 have no fingerprint, so these are compared with the stored records.
fn list_conflicting_requests() -> Vec<(AppendRequest, Vec<AppendRequest>)> {
    let create_job = |sequence, record| AppendRequest {
        group: Some(CONFLICT_GROUP),
        ..create_request("job".to_owned(), sequence, record)
    };
    let create_payment = |sequence, deltas: [i64; 2]| AppendRequest {
        records: deltas.map(|delta| NewRecord::add_to_balance("carol", delta, None)).to_vec(),
        ..create_job(sequence, NewRecord::default())
    };
    let note = NewRecord::put("note", "text");
    let records = [
        (NewRecord::add_to_balance("alice", 100, None), NewRecord::add_to_balance("bob", 999, None)),
        (note.clone(), NewRecord::put("note", "other")),
        (NewRecord::add_to_balance("alice", -500, Some(0)), note),
    ];
    let jobs = (1..)
        .zip(records)
        .map(|(sequence, (record, other))| (create_job(sequence, record), vec![create_job(sequence, other)]));
    let payments = [4, 5].map(|sequence| {
        let others = [[999, 7], [100, 8]].map(|deltas| create_payment(sequence, deltas));
        (create_payment(sequence, [100, 7]), others.to_vec())
    });
    jobs.chain(payments).collect()
}

async fn write_ledger_fixture(mut fixture: Fixture) {
    fixture.start_writer(CONFLICT_GROUP + 1).await;
    let ledger = fixture.connect_ledger().await;
    Producers::create(&ledger.client, "fixture").await;
    for (request, _) in list_conflicting_requests() {
        let separator = AppendRequest::new([NewRecord::put("key", "value")]);
        ledger.client.append(AppendRequest { group: Some(CONFLICT_GROUP), ..separator }).await.unwrap();
        assert!(ledger.client.append(request).await.err().is_none_or(|error| error.logged));
    }
    let write_groups = async |write_count| {
        for _ in 0..write_count {
            join_all(LEDGER_GROUPS.map(|group| ledger.write_group(group))).await;
        }
    };
    write_groups(PAIRED_WRITE_COUNT).await;
    for node_id in 0..2 {
        let has_compacted = async || fixture.cluster.get_counter(node_id, "storage_rewrites").await > 0;
        wait_until("a compaction", CONDITION_TIMEOUT, has_compacted).await.unwrap();
    }
    fixture.cluster.nodes[0].stop(Signal::TERM).await;
    write_groups(SOLO_WRITE_COUNT).await;
    fixture.write_archive(Signal::KILL, &[]).await;
}

async fn check_ledger_fixture(format_version: u32) {
    let name = format!("format-{format_version}");
    let reserve_fixture = || Fixture::reserve(&name, format_version, format_version, 2, &[]);
    if env::var_os(FIXTURE_WRITER_VARIABLE).is_some() {
        write_ledger_fixture(reserve_fixture().await).await;
    }
    let mut fixture = reserve_fixture().await;
    fixture.unpack_archive();
    fixture.start_processes().await;
    assert_eq!(fixture.cluster.wait_until_paired("").await["format_version"], format_version.max(6));
    let command = format!("migrate --data-dir {}", fixture.cluster.nodes[0].data_directory.display());
    assert!(fixture.cluster.require_failure(&command).await.contains("is locked by another process"));

    let (ledger, endpoints) = (fixture.connect_ledger().await, fixture.cluster.list_endpoints());
    for group in LEDGER_GROUPS {
        (0..PAIRED_WRITE_COUNT + SOLO_WRITE_COUNT).for_each(|_| ledger.expect_write(group));
    }
    let verify_contents = async || {
        ledger.verify_cluster().await;
        Producers::expect_first("fixture", format_version).verify_results(&endpoints).await;
        for (request, other_requests) in list_conflicting_requests() {
            for other_request in other_requests {
                let error = ledger.client.append(other_request).await.unwrap_err();
                assert_eq!(error.code(), ErrorCode::IdempotencyMismatch, "{error}");
            }
            let result = ledger.client.append(request).await;
            assert!(result.as_ref().map_or_else(|error| error.deduplicated, |reply| reply.deduplicated), "{result:?}");
        }
    };
    verify_contents().await;

    let load = ledger.start_load();
    fixture.finalize_upgrade().await;
    wait_for_new_files(&fixture.cluster, &ledger).await;
    fixture.cluster.restart_node(1, Current).await;
    load.stop().await;
    verify_contents().await;
    assert_backup_is_exact(&fixture);
    fixture.cluster.assert_no_decoding_failure();
}

/// The check of a backup encodes each command from its rows, and compares the result with the original checksum.
fn assert_backup_is_exact(fixture: &Fixture) {
    let (directory, endpoints) = (tempfile::tempdir().unwrap(), fixture.cluster.list_endpoints().join(","));
    let url = directory.path().to_str().unwrap();
    let run_arguments = ["backup", "run", "--once", "--timeout", "2m", "--to", url, "--endpoints", &endpoints];
    for arguments in [&run_arguments[..], &["backup", "verify", "--from", url]] {
        let output = crate::support::run_program(arguments);
        assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_format_1_opens_whole_and_accepts_writes() {
    check_ledger_fixture(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_format_2_opens_whole_and_accepts_writes() {
    check_ledger_fixture(2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_format_3_opens_whole_and_accepts_writes() {
    check_ledger_fixture(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_format_4_opens_whole_and_accepts_writes() {
    check_ledger_fixture(4).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_format_5_opens_whole_and_accepts_writes() {
    check_ledger_fixture(5).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_format_6_opens_whole_and_accepts_writes() {
    check_ledger_fixture(6).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn group_of_format_1_whose_producer_state_exceeds_a_frame_gets_its_second_copy() {
    // Each result has 8 KiB of balances, and a frame has at most 64 MiB.
    const APPEND_COUNT: u64 = 8400;
    let reserve_fixture =
        || Fixture::reserve("format-1-large-producer-state", 1, 101, 2, &["storage.small_files=false"]);
    let small_request = create_request("small".to_owned(), 1, NewRecord::put("key", "value"));
    let change = NewRecord::add_to_balance("a", 0, None);
    let create_batch = |sequence| AppendRequest {
        records: vec![change.clone(); 1024],
        ..create_request("large".to_owned(), sequence, change.clone())
    };
    if env::var_os(FIXTURE_WRITER_VARIABLE).is_some() {
        let mut fixture = reserve_fixture().await;
        fixture.start_writer(1).await;
        let client = fixture.connect_client().await;
        client.append(small_request.clone()).await.unwrap();
        let appends = stream::iter(1..=APPEND_COUNT).map(|sequence| client.append(create_batch(sequence)));
        appends.buffer_unordered(16).for_each(async |result| drop(result.unwrap())).await;
        client.trim(TrimRequest { before_offset: 1024 * APPEND_COUNT, ..Default::default() }).await.unwrap();
        let manifest_path = fixture.cluster.nodes[0].data_directory.join("manifest");
        let is_state_stored = async || manifest_path.metadata().is_ok_and(|manifest| manifest.len() > 2 * (64 << 20));
        wait_until("a checkpoint of the state", CONDITION_TIMEOUT, is_state_stored).await.unwrap();
        fixture.cluster.wait_until_paired("").await;
        fixture.cluster.nodes[1].stop(Signal::KILL).await;
        fs::remove_dir_all(&fixture.cluster.nodes[1].data_directory).unwrap();
        assert_eq!(client.append(create_batch(APPEND_COUNT + 1)).await.unwrap().copies, 1);
        fixture.write_archive(Signal::TERM, &[]).await;
    }
    let mut fixture = reserve_fixture().await;
    fixture.unpack_archive();
    fixture.start_processes().await;
    fixture.cluster.abandon_storage(1).await;
    fixture.finalize_upgrade().await;
    let client = fixture.connect_client().await;
    assert_applied_without_result(&client.append(small_request).await.unwrap_err(), 0);
    assert_eq!(client.append(create_batch(1)).await.unwrap_err().code(), ErrorCode::ProducerExpired);
    assert_backup_is_exact(&fixture);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_follows_the_format_version_and_keeps_out_the_previous_release() {
    let mut fixture = Fixture::reserve("format-6", 6, 6, 2, &[]).await;
    fixture.unpack_archive();
    fixture.start_processes().await;
    fixture.cluster.wait_until_paired("").await;
    let (client, directory) = (fixture.connect_client().await, tempfile::tempdir().unwrap());
    let url = directory.path().to_str().unwrap();
    let read_backup_version = || {
        let descriptor = std::fs::read(directory.path().join("backup.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&descriptor).unwrap()["format_version"].clone()
    };
    // This is the request of release 0.6.
    let request = ReadEntriesRequest { max_format_version: 6, ..Default::default() };
    let read_entries = async || ReadEntriesReply::try_from(client.execute(request, CONDITION_TIMEOUT).await);
    fixture.cluster.require_success(Current, &format!("backup run --once --timeout 2m --to {url}")).await;
    assert_eq!(read_backup_version(), 2);
    read_entries().await.unwrap();

    let backup = Backup::open(BackupStore::open(url, Default::default()).unwrap()).await.unwrap();
    let earlier_copier = Copier::new(Arc::new(client.clone()), backup, Default::default());
    fixture.finalize_upgrade().await;
    let is_refused = async || read_entries().await.is_err_and(|error| error.message.contains("release 0.7"));
    wait_until("the leader to refuse release 0.6", CONDITION_TIMEOUT, is_refused).await.unwrap();
    earlier_copier.run_once(CONDITION_TIMEOUT).await.unwrap();
    fixture.cluster.require_success(Current, &format!("backup verify --from {url}")).await;
}
