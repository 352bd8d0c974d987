//! Flags, config files, and settings with which a node refuses to start.

use std::{fs, time::Duration};

use clap::Parser;
use tempfile::{NamedTempFile, TempDir};
use twinlog_node::{Node, NodeArguments, NodeConfig};

use crate::cluster::{TestCluster, create_config};

const MINIMAL_FILE: &str = "node_id = 1\nrack = 'a'\ndata_dir = 'data'\n[witness]\nendpoints = ['127.0.0.1:1']\n";

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    arguments: NodeArguments,
}

fn load_config(file_text: &str, flags: &str) -> Result<NodeConfig, String> {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, file_text).unwrap();
    let words = ["node", "--config", file.path().to_str().unwrap()].into_iter().chain(flags.split_whitespace());
    CommandLine::try_parse_from(words).unwrap().arguments.load_config().map_err(|error| error.to_string())
}

#[test]
fn flags_override_settings_which_override_the_file() {
    let flags = "--set node_id=2 --node-id 3 --set rack=b --set witness.contact_grace=500ms --memory-budget-mb 64";
    let config = load_config(&format!("\u{feff}{}", MINIMAL_FILE.replace('\n', "\r\n\r\n")), flags).unwrap();
    assert_eq!((config.node_id, config.rack.as_str(), config.storage.memory_budget_mb), (Some(3), "b", Some(64)));
    assert_eq!(config.witness.contact_grace, Duration::from_millis(500));
    assert_eq!(config.witness.endpoints, ["127.0.0.1:1"]);
}

#[test]
fn example_config_is_valid() {
    load_config(include_str!("../../../../deploy/node.toml"), "").unwrap();
}

#[test]
fn invalid_config_is_refused_with_its_cause() {
    let cases = [
        ("", "", "node_id (--node-id) is required"),
        ("", "--node-id 1", "rack (--rack) is required"),
        ("", "--node-id 1 --rack a", "data_dir (--data-dir) is required"),
        ("", "--node-id 1 --rack a --data-dir data", "--witness-endpoints"),
        ("\nnode = 1", "", "line 2"),
        ("node_id = -1", "", "invalid value: integer `-1`"),
        ("[shard]\nfence_timeout = 200", "", "expected a duration"),
        (MINIMAL_FILE, "--set shard.fence_timeut=1s", "unknown field `fence_timeut`"),
        (MINIMAL_FILE, "--set shard.fence_timeout=1ms", "shard.fence_timeout is 1ms, expected at least 100ms"),
        (MINIMAL_FILE, "--memory-budget-mb 0", "storage.memory_budget_mb is 0"),
        (MINIMAL_FILE, "--set rack", "expected KEY=VALUE"),
        (MINIMAL_FILE, "--set rack.name=a", "rack is not a table"),
        (MINIMAL_FILE, "--set limits.max_buffer_mb=1", "limits.max_buffer_mb is 1"),
        (MINIMAL_FILE, "--peer-address localhost", "peer_address: invalid address \"localhost\""),
        (MINIMAL_FILE, "--client-address 0.0.0.0:7400", "set client_listen_address"),
    ];
    for (file_text, flags, expected) in cases {
        let message = load_config(file_text, flags).unwrap_err();
        assert!(message.contains(expected), "{flags}: {message}");
    }
}

#[tokio::test]
async fn unusable_resource_is_refused_with_its_cause() {
    let cluster = TestCluster::start_uninitialized(1, false).await;
    let directory = TempDir::new().unwrap();
    let create_valid_config = || create_config(directory.path(), 1, cluster.witness.get_addresses());
    let unrelated_file = directory.path().join("unrelated.txt");
    fs::write(&unrelated_file, "text").unwrap();
    let cases = [
        (NodeConfig { marker_file: Some(unrelated_file), ..create_valid_config() }, "it has 4 bytes"),
        (
            NodeConfig { marker_file: Some(cluster.directory.path().join("marker-0")), ..create_valid_config() },
            "another running node",
        ),
        (NodeConfig { peer_listen_address: Some("0.0.0.0:0".into()), ..create_valid_config() }, "without TLS"),
        (NodeConfig { marker_file: Some(directory.path().join("node-1/marker")), ..create_valid_config() }, "outside"),
        (NodeConfig { peer_address: cluster.nodes[0].info.peer_address.clone(), ..create_valid_config() }, "in use"),
        (create_config(cluster.directory.path(), 0, cluster.witness.get_addresses()), "node-0"),
    ];
    for (config, expected) in cases {
        let message = Node::start(config).await.err().expect(expected).to_string();
        assert!(message.contains(expected), "{message}");
    }
}
