//! Reads of node records through relays (T2).

use twinlog_proto::v1::{WitnessOperation, WitnessOperations, witness_request::Kind as Request};
use twinlog_tools::{local::ClusterSetup, wait::wait_until};
use twinlog_witness::{
    WitnessConfig,
    cas::{HealthCheck, Session},
};

use crate::faults::scenario::*;
use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};

#[tokio::test(flavor = "multi_thread")]
async fn relays_with_tls_carry_the_probes_and_need_the_store() {
    let setup = ClusterSetup { tls: true, witness_relays: 2, ..create_setup() };
    let cluster = TestCluster::start_with_options(&create_options(4, 8, setup)).await;
    let config = &cluster.get_layout().witness;
    let session = Session::new(cluster.get_network().clone(), config.relays.clone(), HealthCheck::Relay);
    let is_answered = async || {
        let operations = vec![WitnessOperation { key: format!("{}/identity/1", config.prefix), ..Default::default() }];
        let request = Request::Execute(WitnessOperations { operations, is_deferrable: false });
        matches!(
            tokio::time::timeout(std::time::Duration::from_secs(3), session.send_request(request)).await,
            Ok(Ok(_))
        )
    };
    let script = cluster.run_scenario(async |driver| {
        driver.inject_fault("kill --target rack-b").await?;
        cluster.wait_for_solo_commits().await?;
        for fault in ["kill --target relays", "pause --target relays", "cut --from relays --to store"] {
            let fault_id = driver.inject_fault(fault).await?;
            assert!(!is_answered().await, "{fault}");
            cluster.wait_for_commits().await?;
            driver.undo_faults(&[fault_id]).await?;
            wait_until("a relay to answer", CONDITION_TIMEOUT, is_answered).await?;
        }
        // The history checker refuses any acknowledgement from here on.
        inject_faults(driver, &["cut --from nodes --to store", "cut --from relays --to store"]).await?;
        observe_load(driver).await;
        Ok(())
    });
    assert_every_group_committed_alone(&script.await, 0);

    cluster.inject("pause --target witness:0").await;
    wait_until("a relay to answer with two processes", CONDITION_TIMEOUT, is_answered).await.unwrap();
    cluster.inject("pause --target witness:1").await;
    assert!(!is_answered().await, "one process is no majority");

    let misconfigured = WitnessConfig { endpoints: cluster.get_layout().witness.relays.clone(), ..Default::default() };
    let error = misconfigured.connect(cluster.get_network()).unwrap().get_metadata_summary().await.unwrap_err();
    assert!(error.to_string().contains("list it in witness.relays"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_on_one_copy_read_their_record_through_the_relay() {
    let setup = ClusterSetup { witness_relays: 1, ..create_setup() };
    let cluster = TestCluster::start_with_options(&create_options(4, 8, setup)).await;
    let relay_index = cluster.get_layout().processes.len() - 1;
    let count_reads = async || {
        let page = cluster.fetch_monitoring_page(relay_index, "/metrics").await;
        page.lines()
            .find_map(|line| line.strip_prefix("twinlog_relay_record_reads_total ")?.parse::<u64>().ok())
            .unwrap()
    };
    let script = cluster.run_scenario(async |driver| {
        driver.inject_fault("kill --target rack-b").await?;
        cluster.wait_for_solo_commits().await?;
        // Without the writes, the two nodes would make under ten reads per second.
        let min_count = count_reads().await + 10 * CONDITION_TIMEOUT.as_secs();
        wait_until("the relay to carry the reads", CONDITION_TIMEOUT, async || count_reads().await > min_count).await
    });
    assert_every_group_committed_alone(&script.await, 0);
}
