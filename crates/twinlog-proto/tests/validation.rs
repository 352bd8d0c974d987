//! Every limit accepts its value and refuses the next one, with both numbers in the message.

use twinlog_proto::limits::*;
use twinlog_proto::v1::{call::Request, *};

const GROUP_COUNT: u32 = 4000;

fn create_metadata() -> ClusterMetadata {
    ClusterMetadata {
        groups: vec![GroupPlacement::default(); GROUP_COUNT as usize],
        hash_ranges: Some(HashRangeMap::create_even(GROUP_COUNT)),
        ..Default::default()
    }
}

fn resolve_group(request: impl Into<Request>) -> Result<u32, Error> {
    request.into().validate_and_resolve_group(&create_metadata())
}

fn create_append(records: Vec<NewRecord>) -> AppendRequest {
    AppendRequest { group: Some(0), records, ..Default::default() }
}

fn create_valid_append() -> AppendRequest {
    create_append(vec![NewRecord::put("key", "value")])
}

#[track_caller]
fn assert_invalid(request: impl Into<Request>, expected_text: &str) {
    let error = resolve_group(request).unwrap_err();
    assert_eq!((error.code(), error.outcome()), (ErrorCode::InvalidArgument, Outcome::NotApplied));
    assert!(error.message.contains(expected_text), "{error}");
}

#[track_caller]
fn assert_limit<R: Into<Request>>(limit: usize, create_request: impl Fn(usize) -> R) {
    resolve_group(create_request(limit)).unwrap();
    assert_invalid(create_request(limit + 1), &format!("is {}, which exceeds the limit of {limit}", limit + 1));
}

#[test]
fn append_limits_are_exact() {
    let create_value = |size| NewRecord::put("", vec![0; size]);
    assert_limit(MAX_KEY_BYTES, |size| create_append(vec![NewRecord::put(vec![1; size], "")]));
    assert_limit(MAX_VALUE_BYTES, |size| create_append(vec![create_value(size)]));
    assert_limit(MAX_APPEND_RECORDS, |count| create_append(vec![create_value(0); count]));
    assert_limit(MAX_APPEND_BYTES, |size| {
        create_append([MAX_VALUE_BYTES, MAX_VALUE_BYTES, size - 2 * MAX_VALUE_BYTES].map(create_value).into())
    });
    let with_conditions = |conditions| AppendRequest { conditions, ..create_valid_append() };
    assert_limit(MAX_CONDITIONS, |count| with_conditions(vec![Condition::require_next_offset(0); count]));
    assert_limit(MAX_KEY_BYTES, |size| with_conditions(vec![Condition::require_absent(vec![1; size])]));
    assert_limit(2, |count| AppendRequest { min_copies: count as u32, ..create_valid_append() });
    assert_limit(MAX_PRODUCER_ID_BYTES, |size| AppendRequest {
        producer_id: "p".repeat(size),
        sequence: 1,
        ..create_valid_append()
    });
}

#[test]
fn get_and_read_limits_are_exact() {
    assert_limit(MAX_GET_KEYS, |count| GetRequest::new(vec!["key"; count]));
    assert_limit(MAX_KEY_BYTES, |size| GetRequest::new([vec![1; size]]));
    assert_limit(MAX_READ_RECORDS, |count| ReadRequest { max_records: count as u32, ..Default::default() });
    assert_limit(MAX_REPLY_BYTES, |size| ReadRequest { max_bytes: size as u32, ..Default::default() });
    assert_limit(MAX_CALL_TIMEOUT_MS as usize, |wait_ms| ReadRequest { wait_ms: wait_ms as u32, ..Default::default() });
}

#[test]
fn malformed_requests_are_refused() {
    let add = NewRecord::add_to_balance("key", 1, None);
    for (record, expected_text) in [
        (NewRecord::delete(""), "tombstone requires a key"),
        (NewRecord { value: "1".into(), ..add.clone() }, "add requires an empty value"),
        (NewRecord { tombstone: true, ..add }, "both set"),
    ] {
        assert_invalid(create_append(vec![record]), expected_text);
    }
    assert_invalid(create_append(Vec::new()), "records is empty");
    assert_invalid(AppendRequest { conditions: vec![Condition::default()], ..create_valid_append() }, "conditions[0]");
    assert_invalid(AppendRequest { sequence: 1, ..create_valid_append() }, "producer_id is empty");
    let with_producer = AppendRequest { producer_id: "p".into(), sequence: 2, ..create_valid_append() };
    assert_invalid(AppendRequest { sequence: 0, ..with_producer.clone() }, "sequence is 0");
    assert_invalid(AppendRequest { after_sequence: 2, ..with_producer.clone() }, "after_sequence is 2");
    assert_invalid(AppendRequest { confirmed_sequence: 2, ..with_producer }, "confirmed_sequence is 2");
    assert_invalid(GetRequest::default(), "keys is empty");
    assert_invalid(GetRequest::new([""]), "keys[0]: the key is empty");
}

#[test]
fn keys_select_the_group_unless_it_is_named() {
    let expected_group = create_metadata().find_group(b"alice").unwrap();
    let records = [NewRecord::put("", "note"), NewRecord::put("alice", "1")];
    assert_eq!(resolve_group(AppendRequest::new(records.clone())), Ok(expected_group));
    let conditions = vec![Condition::require_absent("bob")];
    assert_invalid(AppendRequest { conditions, ..AppendRequest::new(records) }, "the keys map to groups");
    assert_invalid(AppendRequest::new([NewRecord::put("", "note")]), "group is unset");
    assert_eq!(resolve_group(GetRequest { group: Some(7), ..GetRequest::new(["alice", "bob"]) }), Ok(7));
    let error = resolve_group(TrimRequest { group: GROUP_COUNT, ..Default::default() }).unwrap_err();
    assert_eq!(error.code(), ErrorCode::UnknownGroup);
}

fn create_transfer(credits: Vec<Credit>) -> AppendRequest {
    AppendRequest::new_transfer(Payer::new("alice"), credits).with_idempotency_key("order-1")
}

fn create_hold(id: impl Into<bytes::Bytes>, amount: u64, timeout_ms: u64) -> AppendRequest {
    create_transfer(Vec::new()).with_hold(NewHold { id: id.into(), amount, timeout_ms })
}

#[test]
fn transfer_limits_are_exact() {
    assert_limit(MAX_CREDITS, |count| create_transfer(vec![Credit::new("bob", 1); count]));
    assert_limit(MAX_KEY_BYTES, |size| create_transfer(vec![Credit::new(vec![1; size], 1)]));
    assert_limit(MAX_HEADER_BYTES, |size| {
        create_transfer(vec![Credit::new("bob", 1).with_header("k", vec![1; size - 1])])
    });
    assert_limit(MAX_HOLD_ID_BYTES, |size| create_hold(vec![1; size], 1, MAX_HOLD_TIMEOUT_MS));
    assert_limit(MAX_AMOUNT as usize, |sum| {
        create_transfer(vec![Credit::new("bob", sum as u64 - 1), Credit::new("fee", 1)])
    });
}

#[test]
fn malformed_transfers_are_refused() {
    let void = AppendRequest::new_void(0, "hold-1").with_idempotency_key("void-1");
    for (request, expected_text) in [
        (create_transfer(vec![Credit::new("bob", 1), Credit::new("bob", 0)]), "credits[1]: amount is 0"),
        (create_transfer(vec![Credit::new("bob", u64::MAX)]), "credits[0]: amount is 18446744073709551615"),
        (create_transfer(vec![Credit::new("bob", MAX_AMOUNT); 3]), "the sum of the amounts is 27670116110564327421"),
        (create_transfer(vec![Credit::new("", 1)]), "credits[0]: the key is empty"),
        (create_transfer(Vec::new()), "credits is empty"),
        (create_hold("hold-1", 0, 1), "new_hold.amount is 0"),
        (create_hold("hold-1", 1, 0), "new_hold.timeout_ms is 0"),
        (create_hold("hold-1", 1, u64::MAX), "new_hold.timeout_ms is 18446744073709551615"),
        (create_hold("", 1, 1), "new_hold.id is empty"),
        (create_hold("rejected/1/1", 1, 1), "reserved for rejected credits"),
        (AppendRequest { group: None, ..void.clone() }, "hold_id requires the group"),
        (AppendRequest { transfer: Some(Box::default()), ..void.clone() }, "set payer or hold_id"),
        (void.with_idempotency_key(""), "idempotency_key is empty"),
        (AppendRequest { credit_wait_ms: 5, ..create_valid_append() }, "transfer is unset"),
    ] {
        assert_invalid(request, expected_text);
    }
}

#[test]
fn payer_selects_the_group_and_each_credit_needs_an_existing_one() {
    let expected_group = create_metadata().find_group(b"alice").unwrap();
    assert_eq!(resolve_group(create_transfer(vec![Credit::new("bob", 1)])), Ok(expected_group));
    let error = resolve_group(create_transfer(vec![Credit::new("bob", 1).with_group(GROUP_COUNT)])).unwrap_err();
    assert!(error.code() == ErrorCode::UnknownGroup && error.message.starts_with("credits[0]: group 4000"), "{error}");
}
