//! The wrong wall clocks of one rack neither delete data early nor keep it for ever, and do not enter timestamps.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use tempfile::TempDir;
use twinlog_tools::local::{ClusterOptions, Site};
use twinlog_tools::wait::wait_until;

use crate::api::*;

const DAY_S: i64 = 86_400;
const LONG_RETENTION: Duration = Duration::from_secs(90 * DAY_S as u64);
const SHORT_RETENTION: Duration = Duration::from_secs(3);
const PRODUCER_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const SETTINGS: [&str; 4] = [
    "shard.maintenance_interval=100ms",
    "shard.producer_idle_timeout=1s",
    "shard.leader_return_delay=200ms",
    "storage.checkpoint_mb=1",
];

/// A cluster in which each node's wall clock can be set. Node 0 is the preferred leader of group 0.
struct ClockCluster {
    cluster: TestCluster,
    client: Client,
    offset_directory: TempDir,
}

impl ClockCluster {
    /// Starts nodes whose clocks are ahead by `offsets_s`.
    async fn start(offsets_s: &[i64], retention_age: Duration) -> Self {
        let offset_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let library_path = offset_directory.path().join("libclock_offset.so");
        let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/clock_offset.rs");
        let mut compiler = Command::new("rustc");
        compiler.args(["--edition=2024", "--crate-type=cdylib", "-Dwarnings", source_path, "-o"]).arg(&library_path);
        assert!(compiler.status().unwrap().success(), "cannot compile {source_path}");
        for (node_id, offset_s) in (0..).zip(offsets_s) {
            write_offset(&offset_directory, node_id, *offset_s);
        }

        let command_prefix = vec![
            "env".to_owned(),
            format!("LD_PRELOAD={}", library_path.display()),
            format!("CLOCK_OFFSET_DIRECTORY={}", offset_directory.path().display()),
        ];
        let site = Site { injects_faults: true, ip_address: "127.0.0.1".to_owned(), command_prefix };
        let node_settings = SETTINGS.map(str::to_owned).into();
        let setup = ClusterSetup { node_settings, retention_age: Some(retention_age), ..Default::default() };
        let node_count = offsets_s.len() as u32;
        let sites = Some([site.clone(), site.clone(), site]);
        let options = ClusterOptions { sites, ..create_options(node_count, node_count * node_count, setup) };
        let cluster = TestCluster::start_with_options(&options).await;
        Self { client: cluster.connect_client().await, cluster, offset_directory }
    }

    fn set_clock(&self, node_id: u32, offset_s: i64) {
        write_offset(&self.offset_directory, node_id, offset_s);
    }

    async fn restart_with_clock(&self, node_id: u32, offset_s: i64) {
        let fault = self.cluster.inject(&format!("kill --target node:{node_id}")).await;
        self.set_clock(node_id, offset_s);
        self.cluster.undo_fault(fault).await.unwrap();
    }

    async fn wait_until_node_0_leads_a_pair(&self) {
        self.cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
        wait_until("node 0 to lead", CONDITION_TIMEOUT, async || find_leader(&self.client).await == 0).await.unwrap();
    }

    /// Leaves node 0 as the only copy, and returns the fault that does so.
    async fn stop_node_1(&self) -> u64 {
        self.wait_until_node_0_leads_a_pair().await;
        let fault = self.cluster.inject("stop --target node:1").await;
        let is_solo = async || self.client.append(create_put("solo", 1)).await.unwrap().copies == 1;
        wait_until("node 0 to commit alone", CONDITION_TIMEOUT, is_solo).await.unwrap();
        fault
    }

    /// Appends one record to group 0, and enough others to move it to a segment. Returns the offset of the first.
    async fn fill_segment(&self) -> u64 {
        let offset = self.client.append(create_put("first", 1)).await.unwrap().first_offset;
        for _ in 0..30 {
            self.client.append(create_append([NewRecord::put("filler", vec![0; 100_000])])).await.unwrap();
        }
        offset
    }

    /// Requires that a new producer expires, and not early. The leader has then also applied retention for a while.
    async fn check_producer_expiry(&self) {
        let producer_id = format!("{:?}", Instant::now());
        let request = AppendRequest { producer_id, sequence: 1, ..create_put("producer", 1) };
        let start_time = Instant::now();
        let is_expired = async || match self.client.append(request.clone()).await {
            Err(error) => error.code() == ErrorCode::ProducerExpired,
            Ok(_) => false,
        };
        wait_until("the producer to expire", CONDITION_TIMEOUT, is_expired).await.unwrap();
        assert!(start_time.elapsed() >= PRODUCER_IDLE_TIMEOUT, "the producer expired after {:?}", start_time.elapsed());
    }

    async fn assert_nothing_is_trimmed(&self) {
        self.check_producer_expiry().await;
        assert_eq!(self.client.get_offset_range(0).await.unwrap().start, 0);
    }

    async fn wait_until_trimmed(&self, offset: u64) {
        let is_trimmed = async || self.client.get_offset_range(0).await.unwrap().start > offset;
        wait_until("retention to trim the log", CONDITION_TIMEOUT, is_trimmed).await.unwrap();
    }

    /// Requires that new records are trimmed, and not before [`SHORT_RETENTION`].
    async fn check_short_retention(&self) {
        let start_time = Instant::now();
        self.wait_until_trimmed(self.fill_segment().await).await;
        assert!(start_time.elapsed() >= SHORT_RETENTION, "a record was trimmed after {:?}", start_time.elapsed());
    }

    async fn wait_for_gauge(&self, node_id: u32, name: &str, expected: u64) {
        let (admin, address) =
            (self.cluster.create_admin_client(), &self.cluster.get_layout().endpoints[node_id as usize]);
        let has_value =
            async || admin.get_node_status(address).await.is_ok_and(|status| status.gauges[name] == expected);
        wait_until(&format!("{name} of node {node_id} to be {expected}"), CONDITION_TIMEOUT, has_value).await.unwrap();
    }

    /// Appends a record, and returns its timestamp.
    async fn stamp_record(&self) -> u64 {
        self.client.append(create_put("time", 1)).await.unwrap();
        let reply = self.client.get(GetRequest { group: Some(0), ..GetRequest::new(["time"]) }).await.unwrap();
        reply.results[0].record.as_ref().unwrap().timestamp
    }

    /// Requires that a new record has the right time, within a second.
    async fn assert_timestamp_is_right(&self) {
        let earliest_ms = read_true_time_ms() - 1000;
        let timestamp = self.stamp_record().await;
        let expected = earliest_ms..read_true_time_ms() + 1000;
        assert!(expected.contains(&timestamp), "timestamp {timestamp} is outside {expected:?}");
    }
}

fn read_true_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn write_offset(directory: &TempDir, node_id: u32, offset_s: i64) {
    let temporary_path = directory.path().join("next-offset");
    fs::write(&temporary_path, offset_s.to_string()).unwrap();
    fs::rename(temporary_path, directory.path().join(format!("node-{node_id}"))).unwrap();
}

#[tokio::test]
async fn leader_that_restarts_91_days_ahead_trims_nothing_and_reports_its_clock() {
    let test = ClockCluster::start(&[0, 0], LONG_RETENTION).await;
    test.fill_segment().await;
    test.restart_with_clock(0, 91 * DAY_S).await;
    test.wait_until_node_0_leads_a_pair().await;
    test.assert_nothing_is_trimmed().await;
    test.wait_for_gauge(0, "clock_disagrees", 1).await;
    test.assert_timestamp_is_right().await;
    let node = test.cluster.get_layout().processes.iter().find(|process| process.name == "node-0").unwrap();
    assert!(fs::read_to_string(&node.log_file).unwrap().contains("wall clock disagrees"));
    test.set_clock(0, 0);
    test.wait_for_gauge(0, "clock_disagrees", 0).await;
}

#[tokio::test]
async fn clock_that_jumps_ahead_trims_nothing_on_two_copies_or_one() {
    let test = ClockCluster::start(&[0, 0], LONG_RETENTION).await;
    test.fill_segment().await;
    for node_id in [0, 1] {
        test.set_clock(node_id, 91 * DAY_S);
        test.assert_nothing_is_trimmed().await;
        test.set_clock(node_id, 0);
    }
    let start_time = Instant::now();
    test.stop_node_1().await;
    test.set_clock(0, 70 * 365 * DAY_S);
    test.assert_nothing_is_trimmed().await;
    let status = test.cluster.wait_for_status("one copy", |status| !status.single_copy_groups.is_empty()).await;
    let duration = Duration::from_millis(status.single_copy_groups[0].duration_ms);
    assert!(duration <= start_time.elapsed(), "the group has had one copy for {duration:?}");
    test.restart_with_clock(0, 70 * 365 * DAY_S).await;
    test.assert_nothing_is_trimmed().await;
}

#[tokio::test]
async fn records_stamped_91_days_in_the_past_stay_for_90_days() {
    let test = ClockCluster::start(&[-91 * DAY_S, 0], LONG_RETENTION).await;
    let offset = test.fill_segment().await;
    let fault = test.stop_node_1().await;
    test.restart_with_clock(0, -91 * DAY_S).await;
    test.fill_segment().await;
    test.restart_with_clock(0, 0).await;
    test.assert_nothing_is_trimmed().await;
    test.cluster.undo_fault(fault).await.unwrap();
    test.wait_until_node_0_leads_a_pair().await;
    test.assert_nothing_is_trimmed().await;

    // A step of both racks enters the timestamps, and is no age either.
    (0..2).for_each(|node_id| test.set_clock(node_id, 91 * DAY_S));
    let expected_ms = read_true_time_ms() + 90 * DAY_S as u64 * 1000;
    let has_jumped = async || test.stamp_record().await > expected_ms;
    wait_until("the confirmed time to jump", CONDITION_TIMEOUT, has_jumped).await.unwrap();
    test.assert_nothing_is_trimmed().await;
    let output = test.cluster.run_command(&["cluster", "retention", "--retention-age", "3s", "--yes"]);
    assert!(output.status.success(), "{output:?}");
    test.wait_until_trimmed(offset).await;
}

#[tokio::test]
async fn records_stamped_decades_in_the_future_are_trimmed() {
    let test = ClockCluster::start(&[73 * 365 * DAY_S; 2], SHORT_RETENTION).await;
    let offset = test.fill_segment().await;
    for node_id in [0, 1] {
        test.restart_with_clock(node_id, 0).await;
    }
    test.wait_until_trimmed(offset).await;
    // The group's timestamps never decrease, so they stay in the future.
    test.check_short_retention().await;
    test.check_producer_expiry().await;
}

#[tokio::test]
async fn retention_goes_on_with_a_clock_that_stays_decades_behind() {
    let test = ClockCluster::start(&[0, -30 * 365 * DAY_S], SHORT_RETENTION).await;
    test.check_short_retention().await;
    test.set_clock(1, 0);
    test.stop_node_1().await;
    test.restart_with_clock(0, -30 * 365 * DAY_S).await;
    test.check_short_retention().await;
}

#[tokio::test]
async fn clock_that_is_seconds_wrong_in_a_larger_cluster_is_reported_and_not_used() {
    let test = ClockCluster::start(&[0; 4], SHORT_RETENTION).await;
    test.wait_until_node_0_leads_a_pair().await;
    for offset_s in [-20, 20] {
        test.set_clock(0, offset_s);
        test.wait_for_gauge(0, "clock_disagrees", 1).await;
        test.check_short_retention().await;
        test.assert_timestamp_is_right().await;
        test.wait_for_gauge(1, "clock_disagrees", 0).await;
    }
}

#[tokio::test]
async fn wrong_time_source_of_either_rack_trims_nothing_and_keeps_idempotency_keys() {
    let test = ClockCluster::start(&[0; 4], LONG_RETENTION).await;
    let payment = AppendRequest { idempotency_key: "order-17".into(), ..create_put("alice", 100) };
    test.client.append(payment.clone()).await.unwrap();
    test.fill_segment().await;
    for (node_ids, offset_days) in [([1, 3], 91), ([0, 2], 91), ([1, 3], -91), ([0, 2], -91)] {
        test.wait_for_gauge(0, "clock_confirmed", 1).await;
        node_ids.iter().for_each(|node_id| test.set_clock(*node_id, offset_days * DAY_S));
        test.wait_for_gauge(0, "clock_disagrees", 1).await;
        test.assert_timestamp_is_right().await;
        test.assert_nothing_is_trimmed().await;
        node_ids.iter().for_each(|node_id| test.set_clock(*node_id, 0));
        assert!(test.client.append(payment.clone()).await.unwrap().deduplicated);
        // It takes over a second, in which every node receives the corrected readings.
        test.assert_nothing_is_trimmed().await;
    }
}

#[tokio::test]
async fn step_of_a_solo_leaders_clock_stays_out_of_timestamps_also_across_a_restart() {
    let test = ClockCluster::start(&[0, 0], LONG_RETENTION).await;
    test.wait_for_gauge(0, "clock_confirmed", 1).await;
    test.stop_node_1().await;
    for offset_s in [9 * 3600, 60, -60] {
        test.set_clock(0, offset_s);
        test.wait_for_gauge(0, "clock_disagrees", 1).await;
        test.assert_timestamp_is_right().await;
        test.restart_with_clock(0, offset_s).await;
        test.assert_timestamp_is_right().await;
        test.set_clock(0, 0);
        test.wait_for_gauge(0, "clock_disagrees", 0).await;
        test.assert_timestamp_is_right().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn generation_of_a_recovery_is_the_time_of_the_nodes_and_not_of_the_command() {
    let test = ClockCluster::start(&[DAY_S; 2], LONG_RETENTION).await;
    test.stop_node_1().await;
    let last_timestamp_ms = test.client.read(ReadRequest::default()).await.unwrap().records.last().unwrap().timestamp;
    test.cluster.inject("wipe --target node:0").await;
    test.cluster.heal_faults().await.unwrap();
    let command = "cluster recover --group 0 --keep-node 1 --accept-data-loss --skip-repair --timeout 2m";
    let has_recovered = async || test.cluster.run_command(&Vec::from_iter(command.split(' '))).status.success();
    wait_until("the recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();
    let generation = test.client.append(create_put("later", 1)).await.unwrap().header.unwrap().generation;
    assert!(generation >= last_timestamp_ms, "generation {generation} precedes the record at {last_timestamp_ms}");
}

#[tokio::test(flavor = "multi_thread")]
async fn generation_of_a_recovery_ignores_the_unconfirmed_clock_of_the_kept_node() {
    let test = ClockCluster::start(&[0; 2], LONG_RETENTION).await;
    test.wait_until_node_0_leads_a_pair().await;
    test.client.append(create_put("paired", 1)).await.unwrap();
    let reboot = test.cluster.inject("kill --target node:1 --reboot").await;
    test.client.append(create_put("solo", 1)).await.unwrap();
    test.cluster.inject("kill --target node:0").await;
    test.set_clock(1, -600);
    test.cluster.undo_fault(reboot).await.unwrap();
    let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let command = "cluster recover --group 0 --keep-node 1 --stopped-node 0 --dry-run --json --timeout 2m";
    let mut plan = None;
    let has_plan = async || {
        let output = test.cluster.run_command(&Vec::from_iter(command.split(' ')));
        plan = serde_json::from_slice::<serde_json::Value>(&output.stdout).ok();
        plan.is_some()
    };
    wait_until("the plan of the recovery", CONDITION_TIMEOUT, has_plan).await.unwrap();
    let generation = plan.unwrap()["groups"][0]["new_generation"].as_u64().unwrap();
    assert!(generation >= start_ms, "generation {generation} precedes the time {start_ms}");
}
