//! The metadata of a rebuilt store (R13).

use std::cmp::Reverse;

use twinlog_proto::v1::{ClusterMetadata, RebuildSource};

/// An unreachable node may have a newer copy than any reachable one. A rebuilt store starts at the
/// next multiple of this step, so that such a node adopts it too.
const VERSION_STEP: u64 = 1_000_000;

/// Returns the successor of `metadata` under the identity `store_id`.
pub fn build_rebuilt_metadata(metadata: &ClusterMetadata, store_id: u64) -> ClusterMetadata {
    let version = (metadata.version + VERSION_STEP / 2).next_multiple_of(VERSION_STEP);
    let mut rebuilt = ClusterMetadata { store_id, version, ..metadata.clone() };
    copy_placement(&mut rebuilt, metadata);
    rebuilt
}

/// Gives `rebuilt` the nodes and the groups of `source`.
pub(super) fn copy_placement(rebuilt: &mut ClusterMetadata, source: &ClusterMetadata) {
    (rebuilt.nodes, rebuilt.groups) = (source.nodes.clone(), source.groups.clone());
    // `source` may predate a move, and the group's first nodes must not create it again with empty logs.
    rebuilt.nodes.iter_mut().for_each(|node| node.initial_storage_id = 0);
    let checksum = compute_placement_checksum(rebuilt);
    let sources = &mut rebuilt.rebuild_sources;
    sources.extend(&source.rebuild_sources);
    sources.push(RebuildSource { store_id: source.store_id, version: source.version, checksum });
    sources.retain(|entry| entry.checksum == checksum);
    sources.sort_by_key(|entry| (entry.store_id, Reverse(entry.version)));
    sources.dedup_by_key(|entry| entry.store_id);
}

fn compute_placement_checksum(metadata: &ClusterMetadata) -> u64 {
    let (nodes, groups) = (metadata.nodes.clone(), metadata.groups.clone());
    ClusterMetadata { nodes, groups, ..ClusterMetadata::default() }.compute_checksum()
}

/// Returns whether the rebuild of `stored` would have used `cached`, had its node answered, and neither an edit of the
/// nodes or groups nor a forced recovery has followed it.
pub(super) fn is_later_rebuild_source(cached: &ClusterMetadata, stored: &ClusterMetadata) -> bool {
    stored.rebuild_sources.iter().any(|source| {
        source.store_id == cached.store_id
            && source.version < cached.version
            && source.checksum == compute_placement_checksum(stored)
    }) && stored.generations.iter().all(|(group, generation)| *generation <= cached.get_generation(*group))
}

/// Returns the version with which the store identity of `metadata` has started, or 0 for the first identity.
pub(crate) fn get_rebuild_version(metadata: &ClusterMetadata) -> u64 {
    metadata.version - metadata.version % VERSION_STEP
}

/// Returns whether a node that adopts `metadata` may store it as `cached`.
pub fn is_cached_form(cached: &ClusterMetadata, metadata: &ClusterMetadata) -> bool {
    if cached.version != metadata.version {
        return false;
    }
    let mut metadata = ClusterMetadata { format_version: cached.format_version, ..metadata.clone() };
    // A node of 0.4 caches a generation that the store has lost before it writes that.
    metadata.raise_generations(&cached.generations);
    metadata == *cached
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_metadata;

    #[test]
    fn rebuilt_version_is_far_above_any_cached_one() {
        for version in [1, 999_999, 1_000_000] {
            let rebuilt = build_rebuilt_metadata(&ClusterMetadata { version, ..ClusterMetadata::default() }, 7);
            assert!(rebuilt.version >= version + VERSION_STEP / 2, "{version} became {}", rebuilt.version);
        }
    }

    #[test]
    fn rebuilt_metadata_names_no_initial_replica() {
        let mut metadata = create_metadata(1, 1);
        metadata.nodes[0].initial_storage_id = 5;
        assert_eq!(build_rebuilt_metadata(&metadata, 7).nodes[0].initial_storage_id, 0);
    }
}
