//! A benchmark whose connections exceed the limit on open files of one process.

use std::{fs, process::Command};

use twinlog_tools::local::ClusterSetup;

use crate::support::{TestCluster, create_options};

const WORKLOAD: &str = r#"
name = "open-files"
seed = 1
warmup_s = 0
duration_s = 2
cluster = { nodes = 4, groups = 16 }
load = { rate = 600, clients = 30, key_count = 1000, record_bytes = [[100, 1.0]], timeout_ms = 30000, mix = { payment = 1.0 } }
"#;

#[tokio::test(flavor = "multi_thread")]
async fn clients_beyond_the_limit_on_open_files_run_in_further_processes() {
    let options = create_options(4, 16, ClusterSetup { tls: true, ..ClusterSetup::default() });
    let cluster = TestCluster::start_with_options(&options).await;
    let workload_path = cluster.get_directory().join("workload.toml");
    fs::write(&workload_path, WORKLOAD).unwrap();
    let output = Command::new("sh")
        .args(["-c", r#"ulimit -n 200 && exec "$0" bench --quiet --json --workload "$1" --dir "$2""#])
        .args([&options.program, &workload_path, cluster.get_directory()])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["load_machines"].as_array().unwrap().len(), 4);
    let get_count = |name: &str| report["operations"]["payment"][name].as_u64().unwrap();
    assert!(get_count("succeeded") > 1000 && get_count("failed") + get_count("unknown") == 0, "{report}");
}
