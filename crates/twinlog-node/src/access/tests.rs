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
