use super::*;
use crate::ReplyHeader;

/// Starts a consumer with one read at a time, whose groups each have a record to read.
fn start_consumer(group_count: u32) -> ConsumerState {
    let metadata = ClusterMetadata { groups: vec![Default::default(); group_count as usize], ..Default::default() };
    let mut state = ConsumerState::new(ConsumeRequest::default(), &metadata, 1, 0).unwrap();
    state.take_calls();
    (0..group_count).for_each(|group| answer_status(&mut state, group));
    state
}

fn answer_status(state: &mut ConsumerState, group: u32) {
    let header = Some(ReplyHeader { group, generation: 1, ..Default::default() });
    let status = ListCursorsReply { header, end_offset: 1, ..Default::default() };
    state.handle_result(CallId::Status { group }, CallResult::ListCursors(status.into())).unwrap();
}

/// Lets the next call time out, and returns its timeout and the calls that follow.
fn expire_next_call(state: &mut ConsumerState) -> (Duration, Vec<CallId>) {
    let call = state.take_calls().remove(0);
    state.handle_result(call.id, CallResult::Error(Error::not_applied(ErrorCode::DeadlineExceeded, ""))).unwrap();
    (call.timeout, state.take_calls().iter().map(|call| call.id).collect())
}

#[test]
fn read_timeout_grows_although_each_status_succeeds() {
    let mut state = start_consumer(1);
    for expected_seconds in [2, 4, 8] {
        assert_eq!(expire_next_call(&mut state).0.as_secs(), expected_seconds);
        answer_status(&mut state, 0);
    }
}

#[test]
fn unavailable_groups_delay_the_read_of_another_by_one_timeout() {
    let mut state = start_consumer(100);
    assert!(expire_next_call(&mut state).1.contains(&CallId::Status { group: 99 }));
    answer_status(&mut state, 99);
    assert_eq!(state.take_calls()[0].id, CallId::Page { group: 99 });
}
