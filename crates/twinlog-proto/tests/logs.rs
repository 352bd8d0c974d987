//! The selection of logs, and the routing within them.

use twinlog_proto::v1::{call::Request, *};

/// Returns 2 default groups, a deleted log, `orders` with the group IDs 10 to 25, and `events` with 26 and 27.
fn create_metadata() -> ClusterMetadata {
    let create_log = |name: &str, log_id, group_count, routing: LogRouting| LogDescriptor {
        name: name.into(),
        log_id,
        state: LogState::Active.into(),
        routing: routing.into(),
        groups: vec![GroupPlacement::default(); group_count],
        ..LogDescriptor::default()
    };
    ClusterMetadata {
        format_version: 3,
        groups: vec![GroupPlacement::default(); 2],
        hash_ranges: Some(HashRangeMap::create_even(2)),
        logs: vec![create_log("orders", 10, 16, LogRouting::Key), create_log("events", 26, 2, LogRouting::Group)],
        next_group_id: 28,
        generations: [(1, 2), (13, 5)].into(),
        ..ClusterMetadata::default()
    }
}

fn resolve_group(log: &str, group: Option<u32>, keys: &[&str]) -> Result<u32, ErrorCode> {
    let append = AppendRequest::new(keys.iter().map(|key| NewRecord::put(key.to_string(), "")));
    let request = Request::Append(AppendRequest { log: log.into(), group, ..append });
    request.validate_and_resolve_group(&create_metadata()).map_err(|error| error.code())
}

#[test]
fn tag_selects_the_group_only_in_a_log_that_is_routed_by_key() {
    let cases = [("{alice}/card", "alice"), ("a/{bob}{x}", "bob"), ("}{{c}}", "{c"), ("{}{d}", "{}{d}"), ("{e", "{e")];
    for (key, hashed_part) in cases {
        let expected_group = HashRangeMap::create_even(16).find_group(hashed_part.as_bytes()).unwrap();
        assert_eq!(resolve_group("orders", None, &[key]), Ok(10 + expected_group), "{key}");
    }
    let default_groups: Vec<_> = (0..20).map(|index| resolve_group("", None, &[&format!("{{a}}/{index}")])).collect();
    assert!(default_groups.contains(&Ok(0)) && default_groups.contains(&Ok(1)));
}

#[test]
fn call_that_contradicts_the_routing_is_refused() {
    let group = resolve_group("orders", None, &["alice"]).unwrap() - 10;
    assert_eq!(resolve_group("orders", Some(group), &["alice", "{alice}/card", ""]), Ok(10 + group));
    assert_eq!(resolve_group("orders", Some(group ^ 1), &["alice"]), Err(ErrorCode::InvalidArgument));
    assert_eq!(resolve_group("orders", Some(group), &["alice", "bob"]), Err(ErrorCode::InvalidArgument));
    assert_eq!(resolve_group("orders", Some(15), &[""]), Ok(25));
    assert_eq!(resolve_group("events", Some(1), &["alice", "bob"]), Ok(27));
    assert_eq!(resolve_group("events", None, &["alice"]), Err(ErrorCode::InvalidArgument));
}

#[test]
fn group_number_never_reaches_another_log() {
    for (log, group) in [("", 10), ("default", 2), ("orders", 16), ("events", u32::MAX)] {
        assert_eq!(resolve_group(log, Some(group), &[""]), Err(ErrorCode::UnknownGroup), "{log} {group}");
    }
}

#[test]
fn pinned_name_selects_only_the_log_with_that_id() {
    let cases = [
        ("orders@10", Ok(10)),
        ("default@0", Ok(0)),
        ("orders@2", Err(ErrorCode::UnknownLog)),
        ("orders@26", Err(ErrorCode::UnknownLog)),
        ("orders@28", Err(ErrorCode::Unavailable)),
        ("Orders", Err(ErrorCode::UnknownLog)),
        ("orders@", Err(ErrorCode::InvalidArgument)),
    ];
    for (log, expected) in cases {
        assert_eq!(resolve_group(log, Some(0), &[""]), expected, "{log}");
    }
}

#[test]
fn reduced_metadata_numbers_groups_and_generations_from_0() {
    let metadata = create_metadata().select_log("orders").unwrap();
    assert_eq!((metadata.groups.len(), &metadata.generations), (16, &[(3, 5)].into()));
    assert_eq!(metadata.find_group(b"{alice}/card").unwrap() + 10, resolve_group("orders", None, &["alice"]).unwrap());
    assert!(metadata.find_log("default").is_err() && metadata.find_log("events").is_err());
}

#[test]
fn logs_that_an_earlier_release_has_dropped_are_restored_and_deleted_ones_are_not() {
    let metadata = ClusterMetadata { access_list: Some(AccessList::default()), ..create_metadata() };
    let mut rewritten = ClusterMetadata { logs: Vec::new(), next_group_id: 0, access_list: None, ..metadata.clone() };
    assert!(rewritten.restore_dropped_fields(&metadata));
    assert_eq!(rewritten, metadata);

    rewritten.logs[0].set_state(LogState::Reserved);
    assert!(rewritten.restore_dropped_fields(&metadata));
    assert_eq!(rewritten, metadata);

    rewritten.logs.remove(0);
    rewritten.generations.remove(&13);
    assert!(!rewritten.restore_dropped_fields(&metadata));
}
