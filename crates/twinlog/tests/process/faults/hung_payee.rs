//! The node that leads the payee of half of all transfers hangs.

use std::time::Duration;

use futures::future::join_all;
use twinlog_client::{AppendRequest, Credit, CreditState, Payer};

use super::scenario::{GROUP_COUNT, create_setup};
use crate::support::{TestCluster, create_options};

const PAYEE_GROUP: u32 = 0;
const WAVE_COUNT: usize = 20;
const WAVE_CALL_COUNT: usize = 400;

/// The witness is cut off, so the payee's group gets no other leader, and each call that waits for its credit waits in vain.
#[tokio::test(flavor = "multi_thread")]
async fn hung_leader_of_a_hot_payee_fails_no_call_of_another_group() {
    let cluster = TestCluster::start_with_options(&create_options(4, GROUP_COUNT, create_setup())).await;
    let client = cluster.connect_client().await;
    let placements = client.get_metadata().groups.clone();
    let hung_node_id = placements[PAYEE_GROUP as usize].primary_node_id;
    let is_intact = |group: &u32| placements[*group as usize].list_node_ids().all(|node_id| node_id != hung_node_id);
    let intact_groups = Vec::from_iter((0..GROUP_COUNT).filter(is_intact));
    cluster.inject("cut --from nodes --to witness").await;
    cluster.inject(&format!("pause --target node:{hung_node_id}")).await;

    let run_transfer = async |number: usize| {
        tokio::time::sleep(Duration::from_millis(100) * (number / WAVE_CALL_COUNT) as u32).await;
        let select_group = |index: usize| intact_groups[index % intact_groups.len()];
        let is_hot = number.is_multiple_of(2);
        let payee_group = if is_hot { PAYEE_GROUP } else { select_group(number / 2 + 1) };
        let credit = Credit::new("payee", 1).with_group(payee_group);
        let request = AppendRequest::new_transfer(Payer::new_external("bank"), [credit]);
        let request = AppendRequest { group: Some(select_group(number / 2)), credit_wait_ms: 3000, ..request };
        let reply = client.append(request.with_idempotency_key(number.to_string())).await;
        let state = reply.unwrap_or_else(|error| panic!("transfer {number}: {error}")).credit_states().next();
        assert!(!is_hot || state == Some(CreditState::Pending), "transfer {number} has reached the hung node");
        state == Some(CreditState::Applied)
    };
    let results = join_all((0..WAVE_COUNT * WAVE_CALL_COUNT).map(run_transfer)).await;
    assert!(results.contains(&true), "no credit has reached an intact group");
}
