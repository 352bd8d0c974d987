//! A witness that is down, slow or loses replies.

use twinlog_harness::history::Outcome;

use crate::scenario::*;
use crate::support::{TestCluster, create_options};

/// Scenario 2, and F1.
#[tokio::test(flavor = "multi_thread")]
async fn storm_on_a_limited_and_late_witness_settles_with_bounded_attempts() {
    let group_count = 4000;
    let cluster = TestCluster::start_with_options(&create_options(4, group_count, create_setup())).await;
    let first_cas_count = cluster.sum_counter("witness_cas").await;
    for arguments in ["witness_limit --ops-per-s 2000", "witness_delay --delay-ms 1600", RACK_CUT] {
        cluster.inject(arguments).await;
    }
    cluster.wait_for_status("every group to be solo", |status| status.groups.solo == status.groups.total).await;
    let cas_count = cluster.sum_counter("witness_cas").await - first_cas_count;
    assert!(cas_count <= 4 * u64::from(group_count), "{cas_count} CAS calls for {group_count} groups");
    assert!(cluster.get_terms().await.iter().all(|term| *term <= 3));
    cluster.heal_faults().await.unwrap();
    cluster.wait_for_status("every group to be paired", |status| status.is_fully_paired()).await;
}

/// Scenario 3, and F2.
#[tokio::test(flavor = "multi_thread")]
async fn lost_and_late_cas_replies_still_give_one_solo_leader() {
    let cluster = TestCluster::start_pair().await;
    let script = cluster.run_scenario(async |driver| {
        let total_loss = inject_faults(driver, &[RACK_CUT, "witness_delay --delay-ms 0 --reply-loss 1"]).await?[1];
        observe_load(driver).await;
        driver.inject_fault("witness_delay --delay-ms 300 --jitter-ms 600 --reply-loss 0.3").await?;
        driver.undo_faults(&[total_loss]).await?;
        cluster.wait_for_solo_commits().await
    });
    assert_every_group_committed_alone(&script.await, 0);
}

/// Scenario 4. A witness without a quorum answers with errors, and a paused one hangs.
#[tokio::test(flavor = "multi_thread")]
async fn witness_outage_changes_nothing_until_the_rack_link_is_cut_too() {
    let cluster = TestCluster::start_pair().await;
    let (mut outage_us, mut isolation_us) = (0..0, 0..0);
    let script = cluster.run_scenario(async |driver| {
        let (first_terms, start_us) = (cluster.get_terms().await, driver.get_time_us());
        let pause = driver.inject_fault("pause --target witness").await?;
        cluster.wait_for_commits().await?;
        let kills = inject_faults(driver, &["kill --target witness:0", "kill --target witness:1"]).await?;
        driver.undo_faults(&[pause]).await?;
        outage_us = start_us..observe_load(driver).await.end;
        cluster.wait_for_paired_commits().await?;
        assert_eq!(cluster.get_terms().await, first_terms);
        driver.inject_fault(RACK_CUT).await?;
        isolation_us = observe_load(driver).await;
        driver.undo_faults(&kills).await?;
        cluster.wait_for_solo_commits().await
    });
    let history = script.await;
    assert!(get_started_operations(&history, outage_us).all(|sent| sent.outcome != Outcome::SucceededSingleCopy));
    assert_none_succeeded(&history, isolation_us, WRITES);
    assert_every_group_committed_alone(&history, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn rack_cut_is_survived_without_any_one_witness_process() {
    let cluster = TestCluster::start_pair().await;
    let script = cluster.run_scenario(async |driver| {
        for index in 0..3 {
            let faults = inject_faults(driver, &[RACK_CUT, &format!("kill --target witness:{index}")]).await?;
            cluster.wait_for_solo_commits().await?;
            driver.undo_faults(&faults).await?;
            cluster.wait_for_paired_commits().await?;
        }
        Ok(())
    });
    let history = script.await;
    [0, 2, 4].into_iter().for_each(|index| assert_every_group_committed_alone(&history, index));
}
