//! Appends with a field of format version 2, while the client's metadata has version 1.

use super::*;

fn set_format_version(client: &mut TestClient, format_version: u32) {
    let current = client.dispatcher.get_metadata();
    let metadata = ClusterMetadata { format_version, version: current.version + 1, ..(*current).clone() };
    client.dispatcher.update_metadata(Arc::new(metadata));
}

/// Submits an append with an idempotency key and then a plain one, of which neither may be sent yet.
fn submit_held_appends() -> (TestClient, usize) {
    let mut client = TestClient::new();
    set_format_version(&mut client, 1);
    let index = client.submit(create_append(0).with_idempotency_key("payment"));
    client.submit(create_append(0));
    assert!(client.needs_metadata && client.receive_calls(NODE_A).is_empty());
    (client, index)
}

#[test]
fn append_is_refused_after_a_refresh_that_began_after_it() {
    let (mut client, index) = submit_held_appends();
    let refresh_id = client.dispatcher.begin_refresh();
    let later_index = client.submit(create_append(0).with_idempotency_key("later payment"));
    client.dispatcher.finish_refresh(refresh_id);
    client.perform_effects();
    client.assert_error(index, ErrorCode::UpgradeNotFinalized, Outcome::NotApplied);
    assert!(get_append(&client.receive_one_call(NODE_A)).idempotency_key.is_empty());
    assert!(client.get_result(later_index).is_none());
    client.advance_time(TIMEOUT_MS);
    client.assert_error(later_index, ErrorCode::UpgradeNotFinalized, Outcome::NotApplied);
}

#[test]
fn appends_are_sent_in_order_once_the_metadata_has_the_version() {
    let (mut client, _) = submit_held_appends();
    let refresh_id = client.dispatcher.begin_refresh();
    set_format_version(&mut client, 2);
    client.dispatcher.finish_refresh(refresh_id);
    client.perform_effects();
    let calls = client.receive_calls(NODE_A);
    assert_eq!(calls.iter().map(|call| &get_append(call).idempotency_key).collect::<Vec<_>>(), ["payment", ""]);
}

#[test]
fn dropping_the_client_completes_held_appends() {
    let (mut client, index) = submit_held_appends();
    client.dispatcher.fail_all_calls();
    client.perform_effects();
    client.assert_error(index, ErrorCode::UpgradeNotFinalized, Outcome::NotApplied);
    client.assert_error(index + 1, ErrorCode::Unavailable, Outcome::NotApplied);
}
