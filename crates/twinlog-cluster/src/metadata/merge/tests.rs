use proptest::prelude::*;
use prost::Message;
use twinlog_proto::v1::{NodeInfo, RetentionPolicy};

use super::*;
use crate::metadata::write::complete_edit;
use crate::test_support::create_metadata;
use crate::{MetadataChange, build_rebuilt_metadata};

/// Returns nodes 0 and 1 in rack-a, and 2 and 3 in rack-b. Group 0 is on the nodes 0 and 2.
fn create_cluster(format_version: u32, group_count: u32) -> ClusterMetadata {
    let edit_history = (format_version >= 5).then(EditHistory::default);
    ClusterMetadata { format_version, edit_history, version: 1, ..create_metadata(2, group_count) }
}

/// An edit at format version 4 gives what release 0.4 has stored, which a migrated cluster can still have.
fn apply_edit(predecessor: &ClusterMetadata, edit: impl FnOnce(&mut ClusterMetadata)) -> ClusterMetadata {
    let mut metadata = predecessor.clone();
    edit(&mut metadata);
    let format_version = metadata.format_version;
    complete_edit(&mut metadata, predecessor);
    if format_version == 4 { ClusterMetadata { format_version, edit_history: None, ..metadata } } else { metadata }
}

fn apply_change(predecessor: &ClusterMetadata, change: MetadataChange) -> ClusterMetadata {
    apply_edit(predecessor, |metadata| change.apply_to(metadata).unwrap())
}

fn add_node(predecessor: &ClusterMetadata, node_id: u32, rack: &str) -> ClusterMetadata {
    let info = NodeInfo { node_id, rack: rack.into(), newest_format_version: 6, ..NodeInfo::default() };
    apply_change(predecessor, MetadataChange::AddNode(info))
}

fn move_group(predecessor: &ClusterMetadata, secondary_node_id: u32) -> ClusterMetadata {
    apply_edit(predecessor, |metadata| metadata.groups[0].secondary_node_id = secondary_node_id)
}

fn set_limits(predecessor: &ClusterMetadata, max_age_ms: u64, max_bytes: u64) -> ClusterMetadata {
    let policy = RetentionPolicy { max_age_ms, max_bytes, ..RetentionPolicy::default() };
    apply_change(predecessor, MetadataChange::SetRetention(policy))
}

/// Returns what node `node_id`, at its address in `cached`, writes to the store.
fn merge_from_node(cached: &ClusterMetadata, stored: &ClusterMetadata, node_id: u32) -> Option<ClusterMetadata> {
    let peer_address = cached.find_node(node_id).map_or("", |node| &node.peer_address);
    let merged = merge_metadata(CachedMetadata { metadata: cached, node_id, peer_address }, stored)?;
    Some(apply_edit(&merged, |_| {}))
}

fn merge_cache(cached: &ClusterMetadata, stored: &ClusterMetadata) -> Option<ClusterMetadata> {
    merge_from_node(cached, stored, 0)
}

/// Returns the age and the size that node 0 writes to the store.
fn find_restored_limits(cached: &ClusterMetadata, stored: &ClusterMetadata) -> Option<(u64, u64)> {
    merge_cache(cached, stored)?.retention.map(|policy| (policy.max_age_ms, policy.max_bytes))
}

#[test]
fn lost_edits_are_merged_with_edits_of_other_items() {
    let source = create_cluster(6, 2);
    let cached = move_group(&add_node(&source, 4, "rack-b"), 4);
    let restored_backup = ClusterMetadata { version: 9, ..source.clone() };
    for stored in [build_rebuilt_metadata(&source, 7), restored_backup] {
        let node_id = stored.groups[1].secondary_node_id;
        let stored = apply_change(&add_node(&stored, 5, "rack-a"), MetadataChange::PreferLeader { group: 1, node_id });
        let merged = merge_cache(&cached, &stored).unwrap();
        assert_eq!(Vec::from_iter(index_nodes(&merged).into_keys()), [0, 1, 2, 3, 4, 5]);
        assert_eq!(merged.groups, [cached.groups[0], stored.groups[1]]);
    }
}

#[test]
fn edit_after_the_rebuild_wins_against_a_lost_edit_of_the_same_item() {
    let source = add_node(&create_cluster(6, 1), 4, "rack-b");
    let cached = apply_change(&move_group(&source, 3), MetadataChange::DrainNode { node_id: 1 });
    let stored = move_group(&build_rebuilt_metadata(&source, 7), 4);
    assert_eq!(merge_cache(&cached, &apply_change(&stored, MetadataChange::RemoveNode { node_id: 1 })), None);
}

#[test]
fn lost_edit_that_contradicts_a_stored_one_is_dropped() {
    type Edit = fn(&ClusterMetadata) -> ClusterMetadata;
    let removal: Edit = |metadata| apply_change(metadata, MetadataChange::RemoveNode { node_id: 3 });
    let rack_change: Edit =
        |metadata| add_node(&apply_change(metadata, MetadataChange::RemoveNode { node_id: 3 }), 3, "rack-a");
    let group_move: Edit = |metadata| move_group(metadata, 3);
    let drain: Edit = |metadata| apply_change(metadata, MetadataChange::DrainNode { node_id: 2 });
    let source = create_cluster(6, 1);
    for (first, second) in [(removal, group_move), (rack_change, group_move), (removal, drain)] {
        for (lost_edit, stored_edit) in [(first, second), (second, first)] {
            assert_eq!(merge_cache(&lost_edit(&source), &stored_edit(&build_rebuilt_metadata(&source, 7))), None);
        }
    }
}

#[test]
fn placement_of_the_later_generation_wins() {
    let source = create_cluster(6, 1);
    let recover_group =
        |metadata: &ClusterMetadata| apply_edit(metadata, |edited| edited.generations = [(0, 2)].into());
    let (cached, rebuilt) = (move_group(&source, 3), build_rebuilt_metadata(&source, 7));
    assert_eq!(merge_cache(&cached, &recover_group(&rebuilt)), None);
    let stored = apply_change(&rebuilt, MetadataChange::PreferLeader { group: 0, node_id: 2 });
    let merged = merge_cache(&recover_group(&cached), &stored).unwrap();
    assert_eq!((merged.get_generation(0), merged.groups), (2, cached.groups));
}

#[test]
fn lost_address_change_is_merged_only_by_a_node_at_its_stored_address() {
    let mut source = create_cluster(6, 1);
    source.nodes[1].initial_storage_id = 8;
    let cached =
        apply_edit(&add_node(&source, 4, "rack-a"), |metadata| metadata.nodes[1].peer_address = "new:1".into());
    let rebuilt = build_rebuilt_metadata(&source, 7);
    // Either could be a node of a copy of the cluster.
    assert_eq!([1, 4].map(|node_id| merge_from_node(&cached, &rebuilt, node_id)), [None, None]);
    let merged = merge_from_node(&cached, &rebuilt, 0).unwrap();
    assert_eq!(merged.nodes[1], NodeDescriptor { initial_storage_id: 0, ..cached.nodes[1].clone() });
}

proptest! {
    /// Every version of one history is the cache of some node, and the store is rebuilt from any of them.
    #[test]
    fn caches_of_one_history_merge_to_the_newest_in_any_order(
        steps in prop::collection::vec((0..4_u32, 3..7_u32), 12),
        source_index in 0..13_usize,
        merge_order in Just(Vec::from_iter(0..13_usize)).prop_shuffle(),
    ) {
        let mut caches = vec![create_cluster(6, 1)];
        for (kind, node_id) in steps {
            let last = caches.last().unwrap();
            caches.push(match (kind, last.find_node(node_id)) {
                (0, _) | (_, None) => add_node(last, node_id, "rack-b"),
                (1, _) => apply_change(last, MetadataChange::DrainNode { node_id }),
                (2, _) if last.groups[0].secondary_node_id != node_id => {
                    apply_change(last, MetadataChange::RemoveNode { node_id })
                }
                _ => move_group(last, node_id),
            });
        }
        let drain_node = |metadata| apply_change(&metadata, MetadataChange::DrainNode { node_id: 1 });
        let mut stored = drain_node(build_rebuilt_metadata(&caches[source_index], 7));
        for index in merge_order {
            stored = merge_cache(&caches[index], &stored).unwrap_or(stored);
        }
        let expected = drain_node(caches[12].clone());
        prop_assert_eq!((&stored.nodes, &stored.groups), (&expected.nodes, &expected.groups));
        prop_assert!(caches.iter().all(|cached| merge_cache(cached, &stored).is_none()));
    }
}

#[test]
fn history_takes_at_most_three_bytes_per_group() {
    let mark_groups = |metadata: &mut ClusterMetadata| metadata.groups.iter_mut().for_each(|group| group.moved = true);
    let edited = apply_edit(&build_rebuilt_metadata(&create_cluster(6, 4000), 7), mark_groups);
    assert!(edited.edit_history.unwrap().encoded_len() <= 3 * 4000 + 3);
}

#[test]
fn newer_cache_restores_its_placement_unless_the_rebuilt_one_was_changed_or_has_other_addresses() {
    let outdated = create_cluster(4, 1);
    let mut cached = move_group(&outdated, 3);
    let rebuilt = build_rebuilt_metadata(&build_rebuilt_metadata(&outdated, 6), 7);
    let restored = merge_cache(&cached, &rebuilt).unwrap();
    assert_eq!((restored.store_id, &restored.groups), (7, &cached.groups));
    assert_eq!(merge_cache(&outdated, &restored), None);
    let intermediate = move_group(&build_rebuilt_metadata(&outdated, 6), 3);
    assert_eq!(merge_cache(&intermediate, &rebuilt).unwrap().groups, cached.groups);
    let edits: [fn(&mut ClusterMetadata); 3] = [
        |metadata| metadata.groups[0].primary_node_id = 1,
        |metadata| metadata.generations = [(0, 2)].into(),
        |metadata| metadata.rebuild_sources[0].store_id += 1,
    ];
    for edit in edits {
        assert_eq!(merge_cache(&cached, &apply_edit(&rebuilt, edit)), None);
    }
    cached.nodes[0].peer_address = "copy:1".into();
    assert_eq!(merge_cache(&cached, &rebuilt), None);
}

#[test]
fn edit_that_a_newer_cache_has_undone_is_not_restored() {
    for format_version in [4, 6] {
        let outdated = create_cluster(format_version, 1);
        let edited = move_group(&outdated, 3);
        let undone = move_group(&edited, 2);
        let rebuilt = build_rebuilt_metadata(&outdated, 6);
        // A cache that has the result of `undone`, and that a second rebuild has missed.
        let successor = merge_cache(&undone, &rebuilt).unwrap();
        for (mut stored, caches) in [
            (rebuilt.clone(), [&undone, &edited]),
            (rebuilt.clone(), [&edited, &undone]),
            (build_rebuilt_metadata(&rebuilt, 7), [&successor, &edited]),
        ] {
            for cached in caches {
                stored = merge_cache(cached, &stored).unwrap_or(stored);
            }
            assert_eq!(stored.groups, outdated.groups);
            assert_eq!(caches.map(|cached| merge_cache(cached, &stored)), [None, None]);
        }
    }
}

#[test]
fn lost_edit_is_restored_beside_a_later_edit_of_another_limit() {
    for format_version in [4, 6] {
        let backup = set_limits(&create_cluster(format_version, 1), 5, 50);
        let cached = set_limits(&backup, 0, 50);
        assert_eq!(find_restored_limits(&cached, &set_limits(&set_limits(&backup, 5, 40), 5, 30)), Some((0, 30)));
        assert_eq!(find_restored_limits(&cached, &set_limits(&set_limits(&backup, 6, 50), 6, 30)), Some((0, 30)));
        assert_eq!(find_restored_limits(&cached, &set_limits(&cached, 5, 30)), None);
    }
}

#[test]
fn edit_before_an_upgrade_is_restored_after_it() {
    let backup = set_limits(&create_cluster(4, 1), 5, 50);
    let backup = ClusterMetadata { format_version: 3, retention_versions: None, ..backup };
    let retention = Some(RetentionPolicy { max_bytes: 50, ..RetentionPolicy::default() });
    for format_version in [4, 6] {
        let finalize_upgrade = |metadata| apply_edit(&metadata, |edited| edited.format_version = format_version);
        let cached = finalize_upgrade(ClusterMetadata { retention, version: 3, ..backup.clone() });
        let rebuilt = build_rebuilt_metadata(&finalize_upgrade(backup.clone()), 7);
        for stored in [ClusterMetadata { version: 9, ..backup.clone() }, rebuilt] {
            assert_eq!(find_restored_limits(&cached, &stored), Some((0, 50)));
        }
    }
}

#[test]
fn lowered_limit_of_format_4_stays_against_a_removed_node_and_if_it_follows_the_rebuild() {
    let cached = set_limits(&create_cluster(4, 1), 9, 90);
    let mut rebuilt = build_rebuilt_metadata(&set_limits(&cached, 5, 90), 7);
    assert_eq!(find_restored_limits(&cached, &set_limits(&rebuilt, 5, 50)), Some((9, 50)));
    rebuilt.nodes.remove(0);
    assert_eq!(find_restored_limits(&cached, &rebuilt), None);
    // The rebuild has dropped the node together with its edit.
    assert_eq!(find_restored_limits(&set_limits(&set_limits(&cached, 5, 90), 8, 90), &rebuilt), Some((8, 90)));
}

#[test]
fn lowered_limit_stays_after_a_rebuild_unless_a_restored_store_has_repeated_the_raise() {
    let backup = set_limits(&create_cluster(6, 1), 5, 50);
    let raised = set_limits(&backup, 9, 50);
    let rebuilt = build_rebuilt_metadata(&set_limits(&raised, 3, 50), 7);
    for cached in [&create_cluster(6, 1), &backup, &raised] {
        assert_eq!(find_restored_limits(cached, &rebuilt), None);
    }
    // It has the version and the value of `raised`, but follows the lowered limit in time.
    assert_eq!(find_restored_limits(&set_limits(&backup, 9, 50), &rebuilt), Some((9, 50)));
}

#[test]
fn limit_that_was_lowered_after_its_restoration_stays_after_the_next_rebuild() {
    let source = set_limits(&create_cluster(6, 1), 5, 50);
    let cached = set_limits(&source, 9, 50);
    let merged = merge_cache(&cached, &build_rebuilt_metadata(&source, 6)).unwrap();
    assert_eq!(merge_cache(&cached, &build_rebuilt_metadata(&set_limits(&merged, 3, 50), 7)), None);
}

#[test]
fn merge_lowers_no_limit_and_edit_ids_are_bounded() {
    let source = set_limits(&create_cluster(6, 1), 900, 50);
    let lowered = (1..100).fold(source.clone(), |metadata, max_age_ms| set_limits(&metadata, max_age_ms, 50));
    assert_eq!(merge_cache(&lowered, &build_rebuilt_metadata(&source, 7)), None);
    assert_eq!(lowered.edit_history.unwrap().max_age_edit_ids.len(), 64);
}

#[test]
fn restored_limit_does_not_hide_a_later_lost_edit() {
    for format_version in [4, 6] {
        let backup = set_limits(&create_cluster(format_version, 1), 5, 50);
        let earlier = set_limits(&backup, 6, 50);
        for stored in [ClusterMetadata { version: 9, ..backup.clone() }, build_rebuilt_metadata(&backup, 7)] {
            let stored = merge_from_node(&earlier, &stored, 1).unwrap();
            assert_eq!(find_restored_limits(&set_limits(&earlier, 0, 50), &stored), Some((0, 50)));
        }
    }
}

#[test]
fn fields_that_a_command_of_release_0_1_has_dropped_are_restored_beside_its_edit() {
    for idempotency_window_ms in [30 * 86_400_000, 1000] {
        let mut expected = create_cluster(4, 1);
        let mut stored = ClusterMetadata { format_version: 2, version: 2, ..expected.clone() };
        expected.retention = Some(RetentionPolicy { idempotency_window_ms, ..RetentionPolicy::default() });
        expected.generations = [(0, 2)].into();
        let cached = expected.clone();
        stored.nodes[1].set_state(NodeState::Draining);
        expected.nodes[1].set_state(NodeState::Draining);
        let retention_versions = Some(Default::default());
        assert_eq!(merge_cache(&cached, &stored), Some(ClusterMetadata { version: 3, retention_versions, ..expected }));
    }
}

#[test]
fn dropped_window_is_restored_after_an_edit_of_this_release() {
    let retention = Some(RetentionPolicy { idempotency_window_ms: 1 << 40, ..RetentionPolicy::default() });
    let cached = ClusterMetadata { retention, ..create_cluster(4, 1) };
    let stored = apply_change(&create_cluster(2, 1), MetadataChange::DrainNode { node_id: 1 });
    assert_eq!(merge_cache(&cached, &stored).unwrap().retention, retention);
}

#[test]
fn finalization_is_restored_after_a_rebuild_from_an_earlier_cache() {
    let outdated = create_cluster(4, 1);
    let cached = apply_edit(&outdated, |metadata| metadata.format_version = 7);
    let merged = merge_cache(&cached, &build_rebuilt_metadata(&outdated, 7)).unwrap();
    assert_eq!((merged.format_version, merged.edit_history.is_some()), (7, true));
    assert_eq!(merge_cache(&cached, &merged), None);
}

#[test]
fn lost_colocation_is_restored_and_a_lost_rack_name_only_beside_one_other() {
    let source = create_cluster(6, 1);
    let rebuilt = build_rebuilt_metadata(&source, 7);
    let colocated = move_group(&source, 1);
    assert_eq!(merge_cache(&colocated, &rebuilt).unwrap().groups, colocated.groups);

    let new_nodes =
        vec![NodeInfo { node_id: 4, rack: "rack-c".into(), newest_format_version: 6, ..NodeInfo::default() }];
    let cached = apply_change(&source, MetadataChange::ReplaceRack { rack: "rack-b".into(), new_nodes });
    assert_eq!(merge_cache(&cached, &rebuilt).unwrap().nodes, cached.nodes);
    assert_eq!(merge_cache(&cached, &add_node(&rebuilt, 5, "rack-b")), None);
}

proptest! {
    #[test]
    fn delta_applies_to_every_version_since_its_base(steps in prop::collection::vec((0..6_u32, 4..7_u32, 0..3_u32), 10)) {
        let mut versions = vec![create_cluster(6, 3)];
        for (kind, node_id, group) in steps {
            let last = versions.last().unwrap();
            let secondary_node_id = last.groups[group as usize].secondary_node_id;
            versions.push(match (kind, last.find_node(node_id)) {
                (0, _) => apply_edit(last, |metadata| *metadata.generations.entry(group).or_insert(1) += 1),
                (1, _) => {
                    apply_change(last, MetadataChange::DisplaceLeader { group, node_id: secondary_node_id, controller_node_id: 0 })
                }
                (2, _) => set_limits(last, node_id.into(), 0),
                (_, None) => add_node(last, node_id, "rack-b"),
                (3, _) => move_group(last, node_id),
                _ => apply_edit(last, |metadata| metadata.nodes.retain(|node| node.node_id != node_id)),
            });
        }
        let newest = versions.last().unwrap();
        for (base, known) in versions.iter().flat_map(|base| versions.iter().map(move |known| (base, known))) {
            let result = known.apply_delta(&newest.create_delta(base.version, newest.compute_checksum()));
            prop_assert_eq!(result.as_ref(), (base.version <= known.version).then_some(newest));
        }
    }
}

#[test]
fn delta_of_one_move_is_small_and_that_of_a_merge_does_not_apply() {
    let source = create_cluster(6, 40_000);
    let moved = move_group(&source, 3);
    assert!(moved.create_delta(source.version, u64::MAX).encoded_len() < 50);
    let rebuilt = build_rebuilt_metadata(&source, 7);
    let merged = merge_cache(&moved, &rebuilt).unwrap();
    assert!(rebuilt.apply_delta(&merged.create_delta(rebuilt.version, merged.compute_checksum())).is_none());
}
