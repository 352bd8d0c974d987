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

fn start_consumer_at_last_records(last_records: u64) -> ConsumerState {
    let metadata = ClusterMetadata { groups: vec![Default::default()], ..Default::default() };
    let request = ConsumeRequest { last_records: Some(last_records), ..Default::default() };
    let mut state = ConsumerState::new(request, &metadata, 1, 0).unwrap();
    state.take_calls();
    state
}

/// Answers the status of group 0 at the leader's time 100 s, and returns the read that follows.
fn report_offsets(state: &mut ConsumerState, offsets: std::ops::Range<u64>) -> Result<ReadRequest, Error> {
    let header = Some(ReplyHeader { generation: 1, ..Default::default() });
    let (start_offset, end_offset) = (offsets.start, offsets.end);
    let status = ListCursorsReply { header, start_offset, end_offset, unix_ms: 100_000, ..Default::default() };
    state.handle_result(CallId::Status { group: 0 }, CallResult::ListCursors(status.into()))?;
    match state.take_calls().pop().unwrap().request {
        Request::Read(read) => Ok(read),
        request => panic!("expected a read, got {request:?}"),
    }
}

#[test]
fn late_status_does_not_skip_the_records_since_the_start() {
    let mut state = start_consumer_at_last_records(10);
    state.set_result_age(START_TOLERANCE + Duration::from_secs(5));
    assert_eq!(report_offsets(&mut state, 0..1050).unwrap().from_time, 95_000);
    let page = ReadReply { records: vec![crate::Record { offset: 50, ..Default::default() }], ..Default::default() };
    state.handle_result(CallId::Page { group: 0 }, CallResult::Read(page)).unwrap();
    let read = report_offsets(&mut state, 0..2000).unwrap();
    assert_eq!((read.from_offset, read.from_time), (40, 0));
}

#[test]
fn late_status_finds_the_end_of_its_start_across_a_step_of_the_clocks() {
    let create_page = |offset| {
        let records = vec![crate::Record { offset, ..Default::default() }];
        CallResult::Read(ReadReply { records, ..Default::default() })
    };
    let trim_error = CallResult::Error(Error::not_applied(ErrorCode::OffsetOutOfRange, ""));
    // The times of the samples before and after the start, the time that is searched, its result, and the initial end.
    let cases = [
        ([33_000, 36_000], 35_000, create_page(55), 55),
        ([93_000, 36_000], 35_000, create_page(55), 55),
        ([993_000, 96_000], 95_000, create_page(3), 50),
        ([93_000, 96_000], 95_000, trim_error, 50),
    ];
    for ([earlier_ms, later_ms], expected_time, result, expected_end) in cases {
        let mut state = start_consumer_at_last_records(10);
        state.set_result_age(START_TOLERANCE + Duration::from_secs(5));
        let create_sample = |age_ms, unix_ms, end_offset| twinlog_proto::v1::EndSample { age_ms, unix_ms, end_offset };
        let status = ListCursorsReply {
            header: Some(ReplyHeader { generation: 1, ..Default::default() }),
            end_offset: 1050,
            unix_ms: 100_000,
            end_samples: vec![
                create_sample(9000, 1, 20),
                create_sample(7000, earlier_ms, 50),
                create_sample(4000, later_ms, 900),
            ],
            ..Default::default()
        };
        state.handle_result(CallId::Status { group: 0 }, CallResult::ListCursors(status.into())).unwrap();
        let request = state.take_calls().pop().unwrap().request;
        assert!(matches!(&request, Request::Read(read) if read.from_time == expected_time), "{request:?}");
        state.handle_result(CallId::Page { group: 0 }, result).unwrap();
        assert_eq!(report_offsets(&mut state, 0..2000).unwrap().from_offset, expected_end - 10);
    }
}

#[test]
fn late_status_searches_after_the_future_timestamps_that_precede_the_start() {
    let mut state = start_consumer_at_last_records(0);
    state.set_result_age(START_TOLERANCE + Duration::from_secs(5));
    let create_bound = |(age_ms, timestamp_ms)| twinlog_proto::v1::AgeBound { age_ms, timestamp_ms };
    let age_bounds = [(4999, 900_003), (6000, 900_002), (60_000, 900_001)].map(create_bound).into();
    let header = Some(ReplyHeader { generation: 1, ..Default::default() });
    let status = ListCursorsReply { header, end_offset: 1050, unix_ms: 100_000, age_bounds, ..Default::default() };
    state.handle_result(CallId::Status { group: 0 }, CallResult::ListCursors(status.into())).unwrap();
    let request = state.take_calls().pop().unwrap().request;
    assert!(matches!(&request, Request::Read(read) if read.from_time == 900_002), "{request:?}");
}

#[test]
fn late_status_counts_no_downtime_even_if_the_records_before_it_are_trimmed() {
    let mut state = start_consumer_at_last_records(0);
    state.set_result_age(START_TOLERANCE + Duration::from_secs(5));
    let period = twinlog_proto::v1::TimePeriod {
        start_time_ms: 99_000,
        end_time_ms: 100_000,
        min_timestamp_ms: 99_000,
        downtime_ms: 0,
    };
    let earlier_period =
        twinlog_proto::v1::TimePeriod { end_time_ms: 39_000, downtime_ms: 60_000, ..Default::default() };
    let (header, time_periods) =
        (Some(ReplyHeader { generation: 1, ..Default::default() }), vec![period, earlier_period]);
    let status = ListCursorsReply { header, end_offset: 50, unix_ms: 100_000, time_periods, ..Default::default() };
    state.handle_result(CallId::Status { group: 0 }, CallResult::ListCursors(status.into())).unwrap();
    let request = state.take_calls().pop().unwrap().request;
    assert!(matches!(&request, Request::Read(read) if read.from_time == 35_000), "{request:?}");
    let error = Error::not_applied(ErrorCode::OffsetOutOfRange, "");
    let error = state.handle_result(CallId::Page { group: 0 }, CallResult::Error(error)).unwrap_err();
    assert!(error.code() == ErrorCode::OffsetOutOfRange && error.message.contains("after a reboot"), "{error}");
}

#[test]
fn failed_first_read_keeps_the_start_until_a_trim_passes_new_records() {
    let mut state = start_consumer_at_last_records(10);
    for (offsets, expected_offset) in [(0..50, 40), (0..1050, 40), (45..1050, 45)] {
        assert_eq!(report_offsets(&mut state, offsets).unwrap().from_offset, expected_offset);
        let error = Error::not_applied(ErrorCode::Unavailable, "");
        state.handle_result(CallId::Page { group: 0 }, CallResult::Error(error)).unwrap();
    }
    assert_eq!(report_offsets(&mut state, 51..1050).unwrap_err().code(), ErrorCode::OffsetOutOfRange);
}

#[test]
fn reads_at_a_slow_leader_do_not_delay_a_group_of_another() {
    let metadata = ClusterMetadata { groups: vec![Default::default(); 21], ..Default::default() };
    let mut state = ConsumerState::new(ConsumeRequest::default(), &metadata, 4, 0).unwrap();
    (0..20).for_each(|group| answer_status(&mut state, group));
    state.take_calls();
    let header = Some(ReplyHeader { group: 20, generation: 1, leader_node_id: 1, ..Default::default() });
    let status = ListCursorsReply { header, end_offset: 100, ..Default::default() };
    state.handle_result(CallId::Status { group: 20 }, CallResult::ListCursors(status.into())).unwrap();
    for next_offset in 1..10 {
        let id = CallId::Page { group: 20 };
        assert_eq!(Vec::from_iter(state.take_calls().iter().map(|call| call.id)), [id]);
        let page = ReadReply { header, next_offset, end_offset: 100, ..Default::default() };
        state.handle_result(id, CallResult::Read(page)).unwrap();
    }
}

#[test]
fn consumer_keeps_no_repeated_groups() {
    let metadata = ClusterMetadata { groups: vec![Default::default()], ..Default::default() };
    let request = ConsumeRequest { groups: vec![0; 1000], ..Default::default() };
    let state = ConsumerState::new(request, &metadata, 1, 0).unwrap();
    assert_eq!((state.groups.len(), state.request.groups.capacity()), (1, 0));
}

#[test]
fn memory_limit_reduces_the_concurrent_reads_or_is_invalid() {
    let metadata = ClusterMetadata { groups: vec![Default::default(); 8], ..Default::default() };
    for (max_mebibytes, expected_count) in [(5, Ok(3)), (3, Ok(2)), (2, Ok(1)), (1, Err(ErrorCode::InvalidArgument))] {
        let mut state = ConsumerState::new(ConsumeRequest::default(), &metadata, 4, 0).unwrap();
        let read_count = state.limit_memory(max_mebibytes << 20).map_err(|error| error.code()).map(|()| {
            assert!(state.estimate_memory_bytes() <= max_mebibytes << 20);
            state.take_calls();
            (0..8).for_each(|group| answer_status(&mut state, group));
            state.take_calls().len()
        });
        assert_eq!(read_count, expected_count, "max_mebibytes {max_mebibytes}");
    }
}

/// Returns the calls that follow a status of group 0 at the position 0, with one record after it.
fn report_new_record(state: &mut ConsumerState) -> Vec<CallId> {
    answer_status(state, 0);
    state.take_calls().iter().map(|call| call.id).collect()
}

fn start_consumer_at_offset_0() -> ConsumerState {
    let metadata = ClusterMetadata { groups: vec![Default::default()], ..Default::default() };
    let request = ConsumeRequest { positions: vec![GroupPosition::default()], ..Default::default() };
    let mut state = ConsumerState::new(request, &metadata, 1, 0).unwrap();
    state.take_calls();
    state
}

#[test]
fn group_whose_session_expires_before_its_first_poll_is_read() {
    let mut state = start_consumer_at_offset_0();
    let [open_id] = report_new_record(&mut state)[..] else { panic!("expected only the opening of a session") };
    state.handle_result(open_id, CallResult::Fetch(FetchReply::default())).unwrap();
    let poll_id = state.take_calls()[0].id;
    state.handle_result(poll_id, CallResult::Error(Error::not_applied(ErrorCode::Unavailable, "expired"))).unwrap();
    assert_eq!(state.take_calls()[0].id, CallId::Status { group: 0 });
    assert!(report_new_record(&mut state).contains(&CallId::Page { group: 0 }));
}

#[test]
fn restart_after_a_failed_read_repeats_that_read() {
    let mut state = start_consumer(2);
    let id = state.take_calls()[0].id;
    state.handle_result(id, CallResult::Error(Error::not_applied(ErrorCode::DataDamaged, ""))).unwrap_err();
    state.restart_calls();
    let ids = Vec::from_iter(state.take_calls().iter().map(|call| call.id));
    assert_eq!(ids, [CallId::Status { group: 0 }, CallId::Status { group: 1 }]);
    assert_eq!(report_new_record(&mut state), [id]);
}
