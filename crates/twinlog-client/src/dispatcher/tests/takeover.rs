//! Notices of a rack that takes over all groups.

use twinlog_proto::v1::BatchReply;

use super::*;

const NODE_COUNT: u32 = 8;
/// The group that node 0 leads. The following ones belong to the following nodes.
const FIRST_GROUP: u32 = 2;

/// Even nodes are in one rack and odd ones in the other. The other replica of the group of node `n` is on `n ^ 1`.
fn create_client(config: &ClientConfig) -> TestClient {
    let mut client = TestClient::with_config(config);
    let mut metadata = Arc::unwrap_or_clone(create_metadata(2, NODE_COUNT));
    metadata.nodes.iter_mut().for_each(|node| node.rack = format!("rack-{}", node.node_id % 2));
    let place_group =
        |node_id| GroupPlacement { primary_node_id: node_id, secondary_node_id: node_id ^ 1, ..Default::default() };
    metadata.groups.extend((0..NODE_COUNT).map(place_group));
    client.dispatcher.update_metadata(metadata.into());
    client
}

fn send_notice(client: &mut TestClient, node_id: u32, is_taking_over: bool) {
    let batch = BatchReply { replies: Vec::new(), is_taking_over: Some(is_taking_over) };
    client.dispatcher.handle_batch_reply(node_id, batch);
    client.perform_effects();
}

/// Returns the node of each call that the client sends now.
fn list_recipients(client: &mut TestClient) -> Vec<u32> {
    (0..NODE_COUNT).flat_map(|node_id| vec![node_id; client.receive_calls(node_id).len()]).collect()
}

/// Submits an append to the group whose primary is `node_id`, and returns the nodes that get a call.
fn submit_to_primary(client: &mut TestClient, node_id: u32) -> Vec<u32> {
    client.submit(create_append(FIRST_GROUP + node_id));
    list_recipients(client)
}

#[test]
fn one_notice_moves_the_calls_in_flight_and_later_ones_to_its_rack() {
    let mut client = create_client(&ClientConfig::default());
    for node_id in [0, 1, 3, 3] {
        assert_eq!(submit_to_primary(&mut client, node_id), [node_id]);
    }
    send_notice(&mut client, 0, true);
    assert_eq!(list_recipients(&mut client), [0, 2, 2]);
    assert_eq!(Vec::from_iter(client.connections.keys().copied()), [0, 1, 2, 3], "an idle group opens no connection");
    assert_eq!([5, 6].map(|node_id| submit_to_primary(&mut client, node_id)), [[4], [6]]);
    send_notice(&mut client, 2, true);
    assert_eq!(list_recipients(&mut client), [0; 0]);
}

#[test]
fn append_without_deduplication_stays_at_its_node() {
    let mut client = create_client(&ClientConfig { assign_producer: false, ..ClientConfig::default() });
    assert_eq!(submit_to_primary(&mut client, 1), [1]);
    send_notice(&mut client, 0, true);
    assert_eq!(submit_to_primary(&mut client, 1), [0]);
}

#[test]
fn refused_group_follows_only_the_notice_of_its_own_replica_again() {
    let mut client = create_client(&ClientConfig::default());
    submit_to_primary(&mut client, 3);
    for sender in [0, 2] {
        send_notice(&mut client, sender, true);
        let call = client.receive_one_call(2);
        client.send_reply(2, &call, create_redirect(3));
        client.advance_time(5);
        assert_eq!(list_recipients(&mut client), [3], "after the notice of node {sender}");
        send_notice(&mut client, sender + 4, true);
        assert_eq!(list_recipients(&mut client), [0; 0]);
    }
}

#[test]
fn takeover_ends_with_the_withdrawal_or_the_connection_of_its_last_node() {
    let mut client = create_client(&ClientConfig::default());
    for node_id in [0, 2] {
        submit_to_primary(&mut client, node_id);
        send_notice(&mut client, node_id, true);
    }
    send_notice(&mut client, 0, false);
    assert_eq!(submit_to_primary(&mut client, 5), [4]);
    client.reset_connection(2);
    list_recipients(&mut client);
    assert_eq!(submit_to_primary(&mut client, 7), [7]);
}

#[test]
fn later_takeover_of_the_other_rack_overrides_notices_that_were_never_withdrawn() {
    let mut client = create_client(&ClientConfig::default());
    send_notice(&mut client, 0, true);
    assert_eq!(submit_to_primary(&mut client, 3), [2]);
    send_notice(&mut client, 1, true);
    assert_eq!(list_recipients(&mut client), [3]);
    assert_eq!([4, 7].map(|node_id| submit_to_primary(&mut client, node_id)), [[5], [7]]);
}

#[test]
fn notice_moves_no_group_to_a_node_that_the_client_cannot_reach() {
    let mut client = create_client(&ClientConfig::default());
    client.stop_node(2);
    submit_to_primary(&mut client, 2);
    send_notice(&mut client, 0, true);
    assert_eq!(submit_to_primary(&mut client, 3), [3]);
}

#[test]
fn client_with_appends_connects_to_the_followers_after_its_first_second() {
    let mut client = create_client(&ClientConfig::default());
    for expected_node_ids in [&[2][..], &[2, 3]] {
        client.submit(create_append(FIRST_GROUP + 2));
        let call = client.receive_one_call(2);
        client.send_reply(2, &call, create_success(2, 1));
        assert_eq!(Vec::from_iter(client.connections.keys().copied()), expected_node_ids);
        client.advance_time(1000);
    }
}
