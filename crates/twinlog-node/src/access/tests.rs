use twinlog_net::{ConnectionInfo, Permission, Role};
use twinlog_proto::v1::AccessOperation::{self, Debit, Read, TransferIn, TransferOut, Write};
use twinlog_proto::v1::{call::Request, call_reply::Result as CallResult, transfer::Funding, *};

use super::*;

fn create_connection(role: Role, name: &str) -> ConnectionInfo {
    ConnectionInfo { remote_address: ([127, 0, 0, 1], 1).into(), role: Some(role), certificate_name: Some(name.into()) }
}

fn create_metadata(name: &str, grants: &[(AccessOperation, &'static str)]) -> ClusterMetadata {
    let grants = grants.iter().map(|(operation, prefix)| Grant::new(*operation, *prefix)).collect();
    ClusterMetadata {
        access_lists: [(name.into(), AccessList { grants, ..Default::default() })].into(),
        ..Default::default()
    }
}

fn is_allowed(connection: &ConnectionInfo, metadata: &ClusterMetadata, request: &Request) -> bool {
    authorize_call(connection, metadata, &mut request.clone()).is_ok()
}

fn create_append(record: NewRecord) -> Request {
    AppendRequest::new([record]).into()
}

fn create_transfer(funding: Funding) -> Request {
    let credits = vec![Credit { key: "b/1".into(), ..Default::default() }];
    let transfer = Transfer { funding: Some(funding), credits, ..Default::default() };
    AppendRequest { transfer: Some(transfer.into()), ..Default::default() }.into()
}

#[test]
fn each_request_needs_exactly_its_grants() {
    let (credit, cursor) = (AccessOperation::Credit, AccessOperation::Cursor);
    let create_add = |delta, minimum| create_append(NewRecord::add_to_balance("a/1", delta, minimum));
    let create_payer = |minimum| Funding::Payer(Payer { key: "a/1".into(), minimum });
    let conditions = vec![Condition::require_next_offset(1), Condition::require_absent("b/1")];
    let commit = CommitCursorRequest { name: "a/1".into(), ..Default::default() };
    let cases: Vec<(Request, Vec<_>)> = vec![
        (create_append(NewRecord::put("a/1", "")), vec![(Write, "a/")]),
        (create_append(NewRecord::put("", "")), vec![(Write, "")]),
        (create_append(NewRecord::delete("a/1")), vec![(Write, "a/")]),
        (create_append(NewRecord::add_to_balance("a/1", 1, None).with_expiry()), vec![(Write, "a/")]),
        (create_add(1, None), vec![(credit, "a/")]),
        (create_add(1 << 52, None), vec![(credit, "a/")]),
        (create_add((1 << 52) + 1, None), vec![(credit, "a/"), (Read, "a/")]),
        (create_add(0, Some(0)), vec![(credit, "a/"), (Read, "a/")]),
        (create_add(-1, Some(0)), vec![(Debit, "a/")]),
        (create_add(-1, Some(9)), vec![(Debit, "a/"), (Read, "a/")]),
        (
            AppendRequest { conditions, ..AppendRequest::new([NewRecord::delete("a/1")]) }.into(),
            vec![(Write, "a/"), (Read, "b/")],
        ),
        (create_transfer(create_payer(0)), vec![(TransferOut, "a/"), (TransferIn, "b/")]),
        (create_transfer(create_payer(9)), vec![(TransferOut, "a/"), (TransferIn, "b/"), (Read, "a/")]),
        (create_transfer(create_payer(-1)), vec![(Debit, "a/"), (TransferIn, "b/")]),
        (GetRequest::new(["a/1", "b/1"]).into(), vec![(Read, "a/"), (Read, "b/")]),
        (HistoryRequest::new("a/1").into(), vec![(Read, "a/")]),
        (ScanRequest::default().into(), vec![(Read, "")]),
        (ReadEntriesRequest::default().into(), vec![(Read, "")]),
        (RestoreRequest::default().into(), vec![(Write, "")]),
        (TrimRequest::default().into(), vec![(Write, "")]),
        (ReconcileRequest::default().into(), vec![(Write, ""), (Read, "")]),
        (commit.clone().into(), vec![(cursor, "a/")]),
        (CommitCursorRequest { holding: true, ..commit }.into(), vec![(cursor, "a/"), (Read, "")]),
        (DeleteCursorRequest { name: "a/1".into(), ..Default::default() }.into(), vec![(cursor, "a/")]),
        (ListCursorsRequest { name: "a/1".into(), ..Default::default() }.into(), vec![(cursor, "a/")]),
    ];
    let connection = create_connection(Role::Operator, "team");
    for (request, grants) in cases {
        assert!(is_allowed(&connection, &create_metadata("team", &grants), &request), "{request:?}");
        for (index, &(operation, prefix)) in grants.iter().enumerate() {
            let other_operations = AccessOperation::ALL.into_iter().filter(|other| {
                !create_metadata("", &[(*other, "")]).access_lists[""].allows_operation(operation, b"")
            });
            let mut other_grants = grants.clone();
            other_grants[index] = (operation, "a/2");
            other_grants.extend(other_operations.map(|other| (other, prefix)));
            assert!(!is_allowed(&connection, &create_metadata("team", &other_grants), &request), "{request:?}");
        }
    }
}

#[test]
fn grants_never_exceed_the_role_and_the_default_list_spares_operators_and_nodes() {
    let append = create_append(NewRecord::put("a/1", ""));
    let list_allowed_roles = |metadata: ClusterMetadata| {
        Vec::from_iter(
            Role::ALL.into_iter().filter(|role| is_allowed(&create_connection(*role, "team"), &metadata, &append)),
        )
    };
    assert_eq!(list_allowed_roles(create_metadata("team", &[(Write, "")])), [Role::Client, Role::Operator, Role::Node]);
    assert_eq!(list_allowed_roles(create_metadata("other", &[])), [Role::Client, Role::Operator, Role::Node]);
    assert_eq!(list_allowed_roles(create_metadata("*", &[])), [Role::Operator, Role::Node]);
    assert_eq!(list_allowed_roles(create_metadata("team", &[])), [Role::Node]);
    assert_eq!(get_admin_permission("NewMethod"), Permission::Administer);
}

#[test]
fn only_operators_and_nodes_change_the_cursor_of_an_incomplete_repair() {
    let name = String::from(twinlog_proto::limits::REMAINDER_CURSOR_NAME);
    let commit = CommitCursorRequest { name: name.clone(), ..Default::default() };
    for request in [commit.into(), DeleteCursorRequest { name, ..Default::default() }.into()] {
        let is_role_allowed =
            |role: &Role| is_allowed(&create_connection(*role, "team"), &Default::default(), &request);
        assert_eq!(Vec::from_iter(Role::ALL.into_iter().filter(is_role_allowed)), [Role::Operator, Role::Node]);
    }
}

#[test]
fn read_fails_if_its_grant_is_withdrawn_before_its_reply() {
    let record = Record { key: "a/1".into(), ..Default::default() };
    let results = [
        CallResult::Get(GetReply { results: vec![KeyResult { record: Some(record.clone()) }], ..Default::default() }),
        CallResult::Read(ReadReply { records: vec![record.clone()], ..Default::default() }),
        CallResult::Scan(ScanReply { records: vec![record.clone()], ..Default::default() }.into()),
        CallResult::History(
            HistoryReply { changes: vec![Change { record: Some(record), ..Default::default() }], ..Default::default() }
                .into(),
        ),
    ];
    for mut result in results {
        let connection = create_connection(Role::Client, "team");
        ReplyFilter::default().filter_result(&connection, || create_metadata("team", &[]).into(), &mut result);
        assert!(
            matches!(&result, CallResult::Error(error) if error.code() == ErrorCode::PermissionDenied),
            "{result:?}"
        );
    }
}

#[test]
fn history_omits_the_holds_of_other_keys() {
    let create_result = |new_hold_key: Option<&'static str>| {
        let create_hold = |key: &'static str| Hold { key: key.into(), ..Default::default() };
        let (new_hold, expired_hold) = (new_hold_key.map(create_hold), Some(create_hold("a/1")));
        let changes = vec![Change { new_hold, expired_hold, ..Default::default() }];
        CallResult::History(HistoryReply { changes, ..Default::default() }.into())
    };
    let (connection, mut result) = (create_connection(Role::Client, "team"), create_result(Some("b/1")));
    ReplyFilter::default().filter_result(&connection, || create_metadata("team", &[(Read, "a/")]).into(), &mut result);
    assert_eq!(result, create_result(None));
}

/// Returns the request that the leader gets from a caller with `grants`, and what the caller gets of `result`.
fn filter_call(
    grants: &[(AccessOperation, &'static str)],
    request: impl Into<Request>,
    mut result: CallResult,
) -> (Request, CallResult) {
    let (connection, metadata, mut request) =
        (create_connection(Role::Client, "team"), create_metadata("team", grants), request.into());
    let filter = authorize_call(&connection, &metadata, &mut request).unwrap();
    filter.filter_result(&connection, || metadata.into(), &mut result);
    (request, result)
}

#[test]
fn system_record_without_a_key_has_a_writer_only_for_a_reader_of_all_keys() {
    let create_result = |writer: &str| {
        let timer = Record { system: Some(Box::default()), writer: writer.into(), ..Default::default() };
        CallResult::Read(ReadReply { records: vec![timer], ..Default::default() })
    };
    for (prefix, expected_writer) in [("a/", ""), ("", "fraud")] {
        let (_, result) = filter_call(&[(Read, prefix)], ReadRequest::default(), create_result("fraud"));
        assert_eq!(result, create_result(expected_writer));
    }
}

#[test]
fn byte_limit_of_a_read_counts_only_readable_records() {
    // Three appends, whose readable records have 5 bytes each.
    let records = [("a/1", false), ("a/2", true), ("b/1", true), ("a/3", false), ("a/4", true)];
    let create_record = |(offset, (key, last_in_append)): (u64, (&'static str, bool))| {
        let value = if key.starts_with('a') { "12" } else { "123456789" };
        Record { offset, key: key.into(), value: value.into(), last_in_append, ..Default::default() }
    };
    let page =
        ReadReply { records: (0..).zip(records).map(create_record).collect(), next_offset: 5, ..Default::default() };
    for (max_bytes, expected_count, is_incomplete) in
        [(1, 1, true), (9, 1, true), (10, 3, false), (19, 3, false), (20, 5, false), (0, 5, false)]
    {
        let read = ReadRequest { max_bytes, ..Default::default() };
        let (request, result) = filter_call(&[(Read, "a/")], read, CallResult::Read(page.clone()));
        assert_eq!(request, ReadRequest::default().into());
        let reply = ReadReply::try_from(result).unwrap();
        let expected = (expected_count, expected_count as u64, is_incomplete);
        assert_eq!((reply.records.len(), reply.next_offset, reply.incomplete), expected, "max_bytes {max_bytes}");
    }
}

#[test]
fn leader_does_not_page_holds_by_the_id_prefix_of_a_restricted_caller() {
    let create_result = |holds: &[(&'static str, &'static str)]| {
        let records = holds.iter().map(|&(id, key)| {
            let hold = Hold { id: id.into(), key: key.into(), ..Default::default() };
            Record {
                system: Some(SystemRecord { row: Some(system_record::Row::Hold(hold)) }.into()),
                ..Default::default()
            }
        });
        CallResult::Scan(ScanReply { records: records.collect(), ..Default::default() }.into())
    };
    let scan = ScanRequest { scope: ScanScope::Holds.into(), ..Default::default() };
    let page = create_result(&[("x1", "b/1"), ("x2", "a/1"), ("y1", "a/1")]);
    let filtered = filter_call(&[(Read, "a/")], ScanRequest { prefix: "x".into(), ..scan.clone() }, page);
    assert_eq!(filtered, (scan.into(), create_result(&[("x2", "a/1")])));
}

#[test]
fn overdraft_does_not_show_that_a_hidden_balance_covers_an_earlier_debit() {
    let append = AppendRequest::new([
        NewRecord::add_to_balance("a/1", -1, None),
        NewRecord::add_to_balance("a/2", -1, Some(0)),
        NewRecord::add_to_balance("a/3", -1, Some(0)),
    ]);
    for (readable_prefix, are_errors_equal) in [("a/3", true), ("a/", false)] {
        let [first, second] = [1, 2].map(|failed_index| {
            let error = Error { failed_index, ..Error::not_applied(ErrorCode::Overdraft, failed_index.to_string()) };
            filter_call(&[(Debit, "a/"), (Read, readable_prefix)], append.clone(), CallResult::Error(error)).1
        });
        assert_eq!(first == second, are_errors_equal, "{first:?}, {second:?}");
        assert!(matches!(first, CallResult::Error(error) if error.failed_index == 1));
    }
}

#[test]
fn overdraft_of_the_payer_does_not_show_that_a_hidden_balance_covers_a_record() {
    let records = vec![NewRecord::add_to_balance("a/1", -1, Some(0))];
    let append = AppendRequest { records, ..AppendRequest::new_transfer(Payer::new("a/2"), []) };
    for (readable_prefix, are_errors_equal) in [("a/2", true), ("a/", false)] {
        let [first, second] = [FailedBalance::Record, FailedBalance::Payer].map(|balance| {
            let error = Error { failed_balance: balance.into(), ..Error::not_applied(ErrorCode::Overdraft, "") };
            filter_call(&[(Write, ""), (Read, readable_prefix)], append.clone(), CallResult::Error(error)).1
        });
        assert_eq!(first == second, are_errors_equal, "{first:?}, {second:?}");
    }
}

#[test]
fn change_of_a_hidden_balance_gets_a_new_limit_in_each_attempt() {
    let payer = Funding::Payer(Payer { key: "a/1".into(), minimum: 0 });
    for request in [create_append(NewRecord::add_to_balance("b/1", 1, None)), create_transfer(payer)] {
        let get_limit = |prefix| match filter_call(
            &[(Write, ""), (Read, prefix)],
            request.clone(),
            CallResult::Append(Default::default()),
        ) {
            (Request::Append(append), _) => append.balance_limit,
            _ => unreachable!(),
        };
        let limits = ["a/"; 2].map(get_limit);
        assert!(limits[0] != limits[1] && limits.iter().all(|limit| limit.ilog2() == 61), "{limits:?}");
        assert_eq!(get_limit(""), 0);
    }
}

#[test]
fn name_with_a_grant_of_ids_uses_no_other_idempotency_key_or_hold_id() {
    let (connection, mut metadata) = (
        create_connection(Role::Client, "team"),
        create_metadata("team", &[(Write, "a/"), (AccessOperation::Id, "own-")]),
    );
    let create_hold = |key: &'static str, hold_id: &'static str| {
        let hold = NewHold { id: hold_id.into(), ..Default::default() };
        AppendRequest::new_hold(Payer { key: "a/1".into(), minimum: 0 }, hold).with_idempotency_key(key).into()
    };
    let requests = [
        create_append(NewRecord::put("a/1", "")),
        create_hold("own-1", "own-2"),
        create_hold("order-1", "own-2"),
        create_hold("own-1", "order-2"),
    ];
    let expected = [true, true, false, false];
    assert_eq!(requests.each_ref().map(|request| is_allowed(&connection, &metadata, request)), expected);
    metadata.access_lists = create_metadata("team", &[(Write, "a/")]).access_lists;
    let expected = [true, false, false, false];
    assert_eq!(requests.each_ref().map(|request| is_allowed(&connection, &metadata, request)), expected);
}

#[test]
fn name_with_a_grant_of_ids_uses_no_other_predictable_producer_id() {
    let metadata = create_metadata("team", &[(Write, "a/"), (AccessOperation::Id, "own-")]);
    for (producer_id, expected) in [
        ("own-job", true),
        ("nightly-job", false),
        ("0b8f4c1e-52d7-4a39-9c60-7e1d2f3a4b5c", true),
        ("0b8f4c1e52d74a399c607e1d2f3a4b5c", true),
        ("import-0b8f4c1e52d74a399c607e1d2f3a4b5c", true),
        ("other-0b8f4c1e-52d7-4a39-9c60-7e1d2f3a4b5c", false),
        ("abc-0b8f4c1e52d74a399c607e1d2f3a4b5c", false),
    ] {
        let request =
            AppendRequest { producer_id: producer_id.into(), ..AppendRequest::new([NewRecord::put("a/1", "")]) };
        assert_eq!(
            is_allowed(&create_connection(Role::Client, "team"), &metadata, &request.into()),
            expected,
            "{producer_id}"
        );
    }
}

#[test]
fn new_hold_carries_the_prefixes_of_the_holds_that_its_caller_may_end() {
    let append = AppendRequest::new_hold(Payer { key: "a/1".into(), minimum: 0 }, NewHold::default());
    let (request, _) =
        filter_call(&[(TransferOut, "a/"), (AccessOperation::Id, "")], append, CallResult::Append(Default::default()));
    assert!(
        matches!(request, Request::Append(append) if append.transfer.as_ref().unwrap().hold_key_prefixes == ["a/"])
    );
}
