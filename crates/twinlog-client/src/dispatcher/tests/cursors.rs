//! The `cursor_version` of repeated attempts.

use super::*;

fn create_version_refusal(term: u64, cursor_version: u64) -> CallResult {
    let error = Error::not_applied(ErrorCode::ConditionFailed, "").with_header(create_header(NODE_A, term));
    CallResult::Error(Error { cursor_version, ..error })
}

/// Answers the next attempt at any node, which must have `expected_version`. Without `result`, resets its connection.
#[track_caller]
fn answer_attempt(client: &mut TestClient, expected_version: Option<u64>, result: Option<CallResult>) {
    client.advance_time(10);
    let receive_call = |node_id| Some((node_id, client.receive_calls(node_id).pop()?));
    let (node_id, call) = [NODE_A, NODE_B].into_iter().find_map(receive_call).unwrap();
    assert_eq!(call.request.clone().unwrap().get_cursor_version_mut(), Some(&mut { expected_version }));
    match result {
        Some(result) => client.send_reply(node_id, &call, result),
        None => client.reset_connection(node_id),
    }
}

fn submit_deletion() -> TestClient {
    let mut client = TestClient::new();
    client.submit(DeleteCursorRequest { name: "billing".into(), ..Default::default() });
    client
}

/// Returns a client whose deletion was sent with version 7 of term 1, and has lost its reply.
fn lose_deletion_reply() -> TestClient {
    let mut client = submit_deletion();
    answer_attempt(&mut client, Some(0), Some(create_version_refusal(1, 7)));
    answer_attempt(&mut client, Some(7), None);
    client
}

#[test]
fn repeated_deletion_reports_that_the_cursor_existed() {
    let mut client = lose_deletion_reply();
    answer_attempt(&mut client, Some(7), Some(CallResult::DeleteCursor(Default::default())));
    assert!(DeleteCursorReply::try_from(client.get_result(0).unwrap()).unwrap().deleted);
}

#[test]
fn deletion_with_an_unknown_outcome_is_not_repeated_after_another_change() {
    let mut client = lose_deletion_reply();
    answer_attempt(&mut client, Some(7), Some(create_version_refusal(1, 9)));
    client.assert_error(0, ErrorCode::ConditionFailed, Outcome::Unknown);
}

#[test]
fn deletion_continues_with_the_version_of_a_new_leader() {
    let mut client = lose_deletion_reply();
    answer_attempt(&mut client, Some(7), Some(create_version_refusal(2, 20)));
    answer_attempt(&mut client, Some(20), Some(create_version_refusal(3, 30)));
    assert_eq!(client.get_result(0), None);
}

/// The new leader does not know whether the lost attempt has applied, and another call has created the cursor again.
#[test]
#[should_panic(expected = "expected failure")]
fn deletion_with_an_unknown_outcome_applies_once_across_a_failover() {
    let mut client = lose_deletion_reply();
    answer_attempt(&mut client, Some(7), Some(create_version_refusal(2, 21)));
    assert!(client.get_result(0).is_some(), "expected failure: the deletion is sent again");
}
