//! The commands `demo`, `local`, `bench`, `check`, `floor` and `fault-test`, as a user runs them.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use serde_json::Value;
use twinlog_proto::v1::{AppendRequest, NewRecord};
use twinlog_tools::history::History;
use twinlog_tools::local::{ClusterFile, LocalCluster, PortReservation, create_temporary_directory};
use twinlog_tools::wait::wait_until;

use crate::support::{CONDITION_TIMEOUT, PROGRAM, TestCluster, run_program};

const WORKLOAD: &str = r#"
name = "small <cut>"
seed = 3
warmup_s = 0.5
duration_s = 3
cluster = { nodes = 2, groups = 8 }
load = { rate = 400, clients = 2, key_count = 500, record_bytes = [[100, 1.0]], mix = { append = 0.8, get = 0.2 } }
fault = [{ at_s = 1, duration_s = 1, kind = "cut", from = "rack-a", to = "rack-b" }]
"#;

/// Stops the detached cluster in a directory when it is dropped.
struct ClusterGuard<'a>(&'a Path);

impl Drop for ClusterGuard<'_> {
    fn drop(&mut self) {
        drop(LocalCluster::open_directory(self.0).and_then(|cluster| cluster.stop_processes()));
    }
}

/// Returns a command whose arguments are the words of `arguments`, and whose working directory is `directory`.
fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split_whitespace()).current_dir(directory).env_remove("TWINLOG_ENDPOINTS");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn get_stdout(output: Output) -> String {
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}\n{}", String::from_utf8_lossy(&output.stderr));
    text
}

#[track_caller]
fn run_json_command(directory: &Path, arguments: &str) -> Value {
    serde_json::from_str(&get_stdout(create_command(directory, arguments).arg("--json").output().unwrap())).unwrap()
}

fn create_workload_directory() -> tempfile::TempDir {
    let directory = create_temporary_directory().unwrap();
    fs::write(directory.path().join("workload.toml"), WORKLOAD).unwrap();
    directory
}

fn send_signal(child: &Child, name: &str) {
    assert!(Command::new("sh").arg("-c").arg(format!("kill -{name} {}", child.id())).status().unwrap().success());
}

#[test]
fn demo_verifies_its_history_and_leaves_no_file() {
    let directory = create_temporary_directory().unwrap();
    let output = create_command(directory.path(), "demo --json").env("TMPDIR", directory.path()).output().unwrap();
    let report: Value = serde_json::from_str(&get_stdout(output)).unwrap();
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert!(report["verified_records"].as_u64() > Some(0) && report["single_copy_acks"].as_u64() > Some(0), "{report}");
    for pointer in ["/verified_repeats", "/operations/payment/succeeded", "/operations/payment/conflicts"] {
        assert!(report.pointer(pointer).and_then(Value::as_u64) > Some(0), "{pointer} in {report}");
    }
    assert!(
        report["verified_snapshots"].as_u64() > Some(1)
            && report["operations"]["remote_transfer"]["succeeded"].as_u64() > Some(0),
        "{report}"
    );
    assert_eq!(report["transfers"]["trial_balances"].as_array().unwrap().last().unwrap()["total"], 0);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn bench_writes_every_report_key_and_a_history_that_check_judges() {
    let directory = create_workload_directory();
    let path = directory.path();
    run_json_command(path, "bench --workload workload.toml --floor --report r.json --html r.html --history history");
    let report: Value = serde_json::from_slice(&fs::read(path.join("r.json")).unwrap()).unwrap();
    let numeric_keys = [
        ("", "verified_records achieved_rate single_copy_acks cpu_us_per_operation max_rss_mb"),
        ("", "client_cpu_us_per_operation disk_reads_per_operation written_bytes_per_write"),
        ("/operations/append", "offered succeeded failed unknown conflicts p50_ms p99_ms p999_ms max_ms"),
        ("/operations/get", "offered succeeded p99_ms"),
        ("", "steal_percent"),
        ("/load_machines/0", "p50_ms p99_ms steal_percent"),
        ("/timeline/2", "at_s succeeded missed append_p99_ms single_copy_acks witness_operations"),
        ("/faults/0", "at_s max_stall_ms two_copy_restore_ms witness_reads witness_cas witness_probes"),
    ];
    for (parent, keys) in numeric_keys {
        for pointer in keys.split(' ').map(|key| format!("{parent}/{key}")) {
            assert!(report.pointer(&pointer).is_some_and(Value::is_number), "{pointer} in {report}");
        }
    }
    let floor = &report["floor"]["append"];
    assert!(floor["offered"].as_u64() > Some(0) && floor["succeeded"] == floor["offered"], "{floor}");
    let html = fs::read_to_string(path.join("r.html")).unwrap();
    assert!(html.contains("small &lt;cut&gt;") && html.matches("<svg").count() == 5);

    assert_eq!(run_json_command(path, "check --history history")["verified_records"], report["verified_records"]);
    let mut history = History::read_file(&path.join("history")).unwrap();
    history.groups[0].records.remove(0);
    history.write_file(&path.join("history")).unwrap();
    let output = create_command(path, "check --history history").output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).contains("LostWrite"));
}

#[test]
fn bench_warns_and_fails_if_nearly_every_call_fails() {
    let directory = create_workload_directory();
    let cut = r#"at_s = 1, duration_s = 1, kind = "cut", from = "rack-a", to = "rack-b""#;
    let workload = WORKLOAD.replace(cut, r#"at_s = 0, duration_s = 9, kind = "pause", target = "nodes""#);
    fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let output = create_command(directory.path(), "bench --workload workload.toml --json").output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let messages = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && report["violation_count"] == 0, "{report}");
    assert!(messages.contains("warning: ") && messages.contains("nearly every call has failed"), "{messages}");
}

#[tokio::test(flavor = "multi_thread")]
async fn load_machines_merge_into_one_verified_history_on_a_used_cluster() {
    let cluster = TestCluster::start(2, 8).await;
    let directory = create_workload_directory();
    let bench = format!("bench --workload workload.toml --endpoints {}", cluster.get_layout().endpoints[0]);
    let first_report = run_json_command(directory.path(), &bench);
    let reservation = PortReservation::reserve_ports(1).unwrap();
    let address = format!("127.0.0.1:{}", reservation.ports[0]);
    let other_machine = create_command(directory.path(), &format!("bench --join {address}")).spawn().unwrap();
    let report = run_json_command(directory.path(), &format!("{bench} --load-machines 2 --listen {address}"));
    get_stdout(other_machine.wait_with_output().unwrap());
    assert_eq!(report["operations"]["append"]["offered"], first_report["operations"]["append"]["offered"]);
    assert!(report["load_machines"][1]["p99_ms"].as_f64() > Some(0.0), "{report}");
    assert!(report["max_clock_error_ms"].as_f64() > Some(0.0));
    assert!(report["verified_records"].as_u64() >= report["operations"]["append"]["succeeded"].as_u64());
}

#[test]
fn local_cluster_keeps_its_records_through_faults_and_a_restart() {
    let directory = create_temporary_directory().unwrap();
    let (path, _guard) = (directory.path(), ClusterGuard(directory.path()));
    let run_command = |arguments: &str| run_json_command(path, &format!("{arguments} --dir ."));
    let first_state = run_command("local up --nodes 2 --groups 4 --detach --tls");
    assert_eq!(first_state["processes"].as_array().unwrap().len(), 5);
    run_command("append --group 1 --key first 1");
    run_command("local fault kill --target rack-b");
    assert_eq!(ClusterFile::read_from(path).unwrap().processes[1].pid, None);
    assert_eq!(run_command("append --group 1 --key second 2 --timeout 60s")["copies"], 1);
    assert_eq!(run_command("local heal")["healed"], 1);
    run_command("cluster status --wait-paired 120s");

    let state = ClusterFile::read_from(path).unwrap();
    run_command("local down");
    assert!(state.processes.iter().all(|entry| entry.find_running_process().is_none()) && !state.marker_dir.exists());
    let output = create_command(path, "local up --dir . --nodes 4 --detach").output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("2 nodes"));
    let output = create_command(path, "local up --dir . --detach --set shard.fence_timeout=1s").output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("other settings"));
    assert_eq!(run_command("local up --detach")["endpoints"], first_state["endpoints"]);
    let records = get_stdout(create_command(path, "read --group 1 --from 0 --dir .").output().unwrap());
    assert!(records.contains("first") && records.contains("second"), "{records}");
}

#[tokio::test]
async fn interrupted_or_killed_bench_leaves_no_process() {
    for signal in ["INT", "KILL"] {
        let directory = create_workload_directory();
        let (path, _guard) = (directory.path(), ClusterGuard(directory.path()));
        let mut bench =
            create_command(path, "bench --workload workload.toml --duration-s 600 --dir . --quiet").spawn().unwrap();
        let has_fault = async || ClusterFile::read_from(path).is_ok_and(|state| !state.faults.is_empty());
        wait_until("the fault", CONDITION_TIMEOUT, has_fault).await.unwrap();
        let state = ClusterFile::read_from(path).unwrap();
        send_signal(&bench, signal);
        assert!(!bench.wait().unwrap().success());
        let have_exited = async || state.processes.iter().all(|entry| entry.find_running_process().is_none());
        wait_until("the processes to exit", CONDITION_TIMEOUT, have_exited).await.unwrap();
        assert!(signal == "KILL" || !state.marker_dir.exists());
    }
}

#[test]
fn cluster_that_cannot_start_reports_the_cause_and_leaves_no_process() {
    let directory = create_temporary_directory().unwrap();
    let output =
        create_command(directory.path(), "local up --dir . --detach --set shard.unknown_key=1").output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("unknown_key"));
    assert!(!LocalCluster::open_directory(directory.path()).is_ok_and(|cluster| cluster.is_running().unwrap()));
    let _guard = ClusterGuard(directory.path());
    assert_eq!(run_json_command(directory.path(), "local up --dir . --detach --nodes 2")["shape"]["nodes"], 2);
}

#[test]
fn first_random_schedules_pass() {
    let summary: Value =
        serde_json::from_str(&get_stdout(run_program(&["fault-test", "--count", "2", "--json"]))).unwrap();
    assert!(summary["total"]["verified_records"].as_u64() > Some(0), "{summary}");
}

#[tokio::test]
async fn paused_node_stays_paused_when_another_fault_on_it_ends() {
    let cluster = TestCluster::start(2, 2).await;
    let find_process = || cluster.read_state().unwrap().processes[1].find_running_process();
    for kind in ["flush_error", "stop", "kill"] {
        let (pause, first_process) = (cluster.inject("pause --target node:1").await, find_process());
        let fault = cluster.inject(&format!("{kind} --target node:1")).await;
        cluster.undo_fault(fault).await.unwrap();
        assert!(find_process().is_none_or(|process| Some(process) == first_process && process.is_stopped()), "{kind}");
        cluster.undo_fault(pause).await.unwrap();
        let request = AppendRequest { min_copies: 2, ..AppendRequest::new([NewRecord::put("key", kind)]) };
        let client = cluster.connect_client().await;
        let is_acknowledged = async || client.append(request.clone()).await.is_ok();
        wait_until("a write to both nodes", CONDITION_TIMEOUT, is_acknowledged).await.unwrap();
        assert_eq!(find_process() == first_process, kind == "flush_error", "{kind}");
    }
}
