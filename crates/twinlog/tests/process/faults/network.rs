//! Cuts between the racks, the witness and the clients.

use std::time::Duration;

use twinlog_tools::bench::FaultDriver;
use twinlog_tools::history::{Outcome, StreamRole};
use twinlog_tools::wait::wait_until;
use twinlog_tools::workload::ClientKind;

use crate::faults::scenario::*;
use crate::support::{CONDITION_TIMEOUT, TestCluster};

/// Scenario 1.
#[tokio::test(flavor = "multi_thread")]
async fn rack_cut_settles_without_growth_of_terms_or_cas_traffic() {
    let cluster = TestCluster::start_pair().await;
    let script = cluster.run_scenario(async |driver| {
        let (initial_terms, initial_cas_count) = (cluster.get_terms().await, cluster.sum_counter("witness_cas").await);
        driver.inject_fault(RACK_CUT).await?;
        cluster.wait_for_solo_commits().await?;
        // The other node learns of the takeover from its own register calls, once the winner's claim has expired.
        let has_one_ready_node = async || cluster.is_node_ready(0).await != cluster.is_node_ready(1).await;
        wait_until("the losing node to be not ready", CONDITION_TIMEOUT, has_one_ready_node).await?;
        let converged_state = (cluster.get_terms().await, cluster.sum_counter("witness_cas").await);
        let winner_id = u32::from(cluster.is_node_ready(1).await);
        let groups = cluster.get_status().await?.single_copy_groups;
        assert!(groups.iter().all(|group| group.leader_node_id == winner_id), "{groups:?}");
        // A group costs at most one election, with its vote, its fence and the loser's rejected fence.
        let (terms, cas_count) = &converged_state;
        assert!(terms.iter().zip(&initial_terms).all(|(term, initial)| *term <= initial + 1), "{terms:?}");
        assert!(((cas_count - initial_cas_count) as usize) <= 3 * terms.len(), "{cas_count} CAS calls");
        observe_load(driver).await;
        assert_eq!((cluster.get_terms().await, cluster.sum_counter("witness_cas").await), converged_state);
        Ok(())
    });
    assert_every_group_committed_alone(&script.await, 0);
}

/// F3. Clients go on sending reads and writes to the forgotten leaders in rack-a.
#[tokio::test(flavor = "multi_thread")]
async fn forgotten_leader_answers_nothing_while_its_peer_commits() {
    let cluster = TestCluster::start_pair().await;
    let script = cluster.run_scenario(async |driver| {
        inject_faults(driver, &[RACK_CUT, "cut --from rack-a --to witness"]).await?;
        cluster.wait_for_solo_commits().await
    });
    let history = script.await;
    assert_every_group_committed_alone(&history, 0);
    assert_node_0_answered_nothing(&history, history.faults[0].effective_us[0].clone());
}

/// Promise 4.
#[tokio::test(flavor = "multi_thread")]
async fn isolated_paired_group_acknowledges_no_write() {
    let cluster = TestCluster::start_pair().await;
    let mut isolation_us = 0..0;
    let script = cluster.run_scenario(async |driver| {
        inject_faults(driver, &[RACK_CUT, "cut --from nodes --to witness"]).await?;
        isolation_us = observe_load(driver).await;
        Ok(())
    });
    assert_none_succeeded(&script.await, isolation_us, READS_AND_WRITES);
}

/// Promise 4 and R9.
#[tokio::test(flavor = "multi_thread")]
async fn isolated_solo_leader_acknowledges_no_write() {
    let cluster = TestCluster::start_pair().await;
    let mut isolation_us = 0..0;
    let script = cluster.run_scenario(async |driver| {
        driver.inject_fault(RACK_CUT).await?;
        cluster.wait_for_solo_commits().await?;
        let witness_cut = driver.inject_fault("cut --from nodes --to witness").await?;
        isolation_us = observe_load(driver).await;
        driver.undo_faults(&[witness_cut]).await?;
        cluster.wait_for_solo_commits().await
    });
    assert_none_succeeded(&script.await, isolation_us, WRITES);
}

/// Scenario 11.
#[tokio::test(flavor = "multi_thread")]
async fn one_way_cuts_and_a_flapping_link_leave_one_stable_leader() {
    let cluster = TestCluster::start_pair().await;
    let script = cluster.run_scenario(async |driver| {
        for arguments in ["cut --from rack-a --to rack-b --one-way", "cut --from rack-b --to rack-a --one-way"] {
            let cut = driver.inject_fault(arguments).await?;
            cluster.wait_for_solo_commits().await?;
            let converged_terms = cluster.get_terms().await;
            observe_load(driver).await;
            assert_eq!(cluster.get_terms().await, converged_terms, "{arguments}");
            driver.undo_faults(&[cut]).await?;
            cluster.wait_for_paired_commits().await?;
        }
        let cut = driver.inject_fault(RACK_CUT).await?;
        for period_ms in [1200, 100, 1200, 300, 300, 50] {
            tokio::time::sleep(Duration::from_millis(period_ms)).await;
            driver.toggle_cut(cut).await?;
        }
        cluster.wait_for_solo_commits().await
    });
    let history = script.await;
    (0..3).for_each(|index| assert_every_group_committed_alone(&history, index));
}

#[tokio::test(flavor = "multi_thread")]
async fn min_copies_2_is_refused_on_one_copy() {
    let cluster = TestCluster::start_pair().await;
    let mut workload = create_workload();
    workload.load.min_copies = 2;
    let mut solo_us = 0..0;
    let script = cluster.run_workload(&workload, async |driver| {
        driver.inject_fault(RACK_CUT).await?;
        cluster.wait_for_status("every group to be solo", |status| status.groups.solo == status.groups.total).await;
        solo_us = observe_load(driver).await;
        Ok(())
    });
    let history = script.await.history;
    assert_none_succeeded(&history, solo_us.clone(), WRITES);
    assert!(
        get_started_operations(&history, solo_us)
            .any(|sent| sent.kind.is_write() && sent.outcome == Outcome::NotApplied)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_reach_one_rack_are_served_through_forwarding() {
    let cluster = TestCluster::start_pair().await;
    let script = cluster.run_scenario(async |driver| {
        driver.inject_fault("cut --from clients --to rack-a").await?;
        cluster.wait_for_commits().await
    });
    let history = script.await;
    let mut operations = get_started_operations(&history, history.faults[0].effective_us[0].clone());
    assert!(operations.any(|sent| sent.kind.is_write() && sent.outcome == Outcome::Succeeded && sent.node_id == 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn unary_clients_keep_a_valid_history_through_the_loss_of_their_node() {
    let cluster = TestCluster::start_pair().await;
    let mut workload = create_workload();
    (workload.load.client, workload.load.repeat_share) = (ClientKind::Unary, 0.1);
    (workload.load.mix.append, workload.load.mix.payment) = (0.2, 0.3);
    let script = async |driver: &FaultDriver<'_>| cluster.make_node_0_survivor(driver).await.map(drop);
    let outcome = cluster.run_workload(&workload, script).await;
    assert!(outcome.report.verdict.verified_records > 0, "{}", outcome.report.verdict);
    // Each of the two clients starts at another node.
    let load_streams = outcome.history.streams.iter().filter(|stream| stream.role == StreamRole::Load);
    let solo_streams = load_streams
        .filter(|stream| stream.operations.iter().any(|operation| operation.outcome == Outcome::SucceededSingleCopy));
    assert_eq!(solo_streams.count(), 2);
}
