//! A relay's read from all members of a real etcd, and what that read assumes about etcd.

use std::{collections::BTreeSet, future::pending};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
};
use twinlog_cas_server::Relay;
use twinlog_witness::{Outcome, StoreMember};

use super::*;
use crate::{records::create_write, relays::TestNode, servers::EtcdCluster};

/// Returns the settings of a user that may access only the prefix.
async fn start_etcd(directory: &TempDir) -> (EtcdCluster, WitnessConfig) {
    let authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    let cluster = EtcdCluster::start(3, Some(issue_certificate(&authority, "etcd", Role::Node))).await;
    let config = cluster.enable_authentication("twinlog", "password");
    (cluster, config)
}

async fn fetch_metrics(address: &str) -> String {
    let (mut stream, mut page) = (TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: relay\r\nConnection: close\r\n\r\n").await.unwrap();
    stream.read_to_string(&mut page).await.unwrap();
    page
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs etcd"]
async fn etcd_member_shows_what_it_has_answered_and_confirms_only_with_a_majority() {
    let directory = TempDir::new().unwrap();
    let (cluster, config) = start_etcd(&directory).await;
    let members = config.connect_to_etcd_members(&Network::default()).unwrap();
    let writers = config.connect_to_each_endpoint(&Network::default()).unwrap();
    let (mut member_ids, mut previous_revision) = (BTreeSet::new(), 0);
    for (index, member) in members.iter().enumerate() {
        let keys = [Key::Named(format!("key-{index}"))];
        let write = (keys[0].clone(), Operation::Create { value: "value".into() });
        let outcomes = writers[index].get_store().execute(vec![write]).await.unwrap();
        assert!(matches!(outcomes[..], [Outcome::Written(_)]), "{outcomes:?}");
        let (state, _) = member.read_applied_state(&[]).await.unwrap();
        assert!(state.revision > previous_revision);
        previous_revision = state.revision;
        member_ids.insert(state.member_id);
        let (same_state, outcomes) = member.read_applied_state(&keys).await.unwrap();
        assert!(matches!(&outcomes[..], [Outcome::Found(stored)] if stored.value == "value"), "{outcomes:?}");
        assert_eq!([same_state, member.read_confirmed_revision().await.unwrap()], [state; 2]);
    }
    assert_eq!(members[0].list_member_ids().await.unwrap(), member_ids);

    for member_index in [1, 2] {
        cluster.send_signal(member_index, "STOP");
    }
    let result = timeout(Duration::from_secs(1), members[0].read_confirmed_revision()).await;
    assert!(!matches!(result, Ok(Ok(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs etcd"]
async fn relay_reads_all_etcd_members_while_all_answer_and_misses_no_write() {
    let directory = TempDir::new().unwrap();
    let ((cluster, mut config), network) = (start_etcd(&directory).await, Network::default());
    let listen = async || network.listen("127.0.0.1:0", ConnectionLimits::default()).await.unwrap();
    let (listener, monitoring_listener, mut tasks) = (listen().await, listen().await, JoinSet::new());
    let metrics_address = monitoring_listener.get_local_address().to_string();
    config.relays = vec![listener.get_local_address().to_string()];
    let relay = Relay::new(&config, &network).unwrap();
    tasks.spawn(async move { relay.serve(listener, Some(monitoring_listener), pending()).await.unwrap() });
    let node = TestNode::start(&mut tasks, &config, &network, 0).await;

    for (signal, is_parallel) in [("CONT", true), ("STOP", false), ("CONT", true)] {
        cluster.send_signal(0, signal);
        let metric = format!("twinlog_relay_parallel_reads {}", u8::from(is_parallel));
        wait_until(&metric, async || fetch_metrics(&metrics_address).await.contains(&metric)).await;
        // The node rejects a stale reading and leaves the relay, so 30 readings in a row must come from the relay.
        let are_readings_current = async || {
            node.wait_for_relay().await;
            for _ in 0..30 {
                let stored = node.witness.probe_record(node.key).await?.stored?;
                let write = create_write(Some(stored.version), stored.record.stamp.counter + 1);
                let written = node.witness.execute_record_call(node.key, write).await?;
                let reading = node.witness.probe_record(node.key).await.filter(|reading| reading.is_relayed)?;
                assert_eq!(reading.stored, written.stored);
            }
            Some(())
        };
        wait_until("the relay returns each write", async || are_readings_current().await.is_some()).await;
    }
}
