//! The edits of access lists.

use std::cmp::Reverse;

use twinlog_proto::limits::{MAX_ACCESS_LIST_BYTES, MAX_GRANTS_PER_NAME, MAX_KEY_BYTES, MAX_WRITER_BYTES};
use twinlog_proto::v1::{AccessList, ClusterMetadata, Grant};

use crate::ClusterError;

/// Bounds the entries that removed lists leave. A node that has missed more removals merges no list from before them.
const MAX_REMOVED_LIST_COUNT: usize = 256;

/// An edit of the access list of one name.
#[derive(Clone, Debug)]
pub enum AccessChange {
    /// The first grant restricts the name to its list.
    Grant(Vec<Grant>),
    /// Also withdraws the operations from narrower prefixes. The name stays restricted after its last grant.
    Withdraw(Vec<Grant>),
    WithdrawAll,
    /// Treats the name like one that never had a list.
    Remove,
}

impl AccessChange {
    /// A change that repeats an earlier one is an edit too, so that it wins against the edits that the store has lost, and
    /// its confirmation shows that each node knows which nodes have been removed since. `unix_ms` is 0 if unknown.
    pub(crate) fn apply_to(
        &self,
        metadata: &mut ClusterMetadata,
        name: &str,
        unix_ms: u64,
    ) -> Result<(), ClusterError> {
        let require = |condition: bool, reason: String| {
            condition.then_some(()).ok_or(ClusterError::InvalidAccessChange { reason })
        };
        require((1..=MAX_WRITER_BYTES).contains(&name.len()), format!("a name has 1 to {MAX_WRITER_BYTES} bytes"))?;
        let (previous_list, version) = (metadata.find_access_list(name), metadata.version + 1);
        let removed = matches!(self, Self::Remove);
        let previous_grants = previous_list.into_iter().flat_map(AccessList::iterate_versioned_grants);
        let mut grants = Vec::from_iter(previous_grants.map(|(grant, version)| (grant.clone(), version)));
        match self {
            Self::Grant(added_grants) => grants.extend(added_grants.iter().map(|grant| (grant.clone(), version))),
            Self::Withdraw(withdrawn_grants) => {
                require(previous_list.is_some(), format!("{name:?} has no access list; grant what it may do instead"))?;
                let is_withdrawn = |grant: &Grant, withdrawn: &Grant| {
                    grant.operation == withdrawn.operation && grant.prefix.starts_with(&withdrawn.prefix)
                };
                grants.retain(|(grant, _)| !withdrawn_grants.iter().any(|withdrawn| is_withdrawn(grant, withdrawn)));
                for (withdrawn, (grant, _)) in
                    withdrawn_grants.iter().flat_map(|first| std::iter::repeat(first).zip(&grants))
                {
                    let [operation, wider_operation] =
                        [withdrawn, grant].map(|grant| grant.operation().get_short_name());
                    let reason = format!(
                        "a wider grant of {name:?}, {wider_operation} on \"{}\", allows {operation} within \"{}\"; \
                         withdraw that first",
                        grant.prefix.escape_ascii(),
                        withdrawn.prefix.escape_ascii()
                    );
                    require(!allows_any_part(grant, withdrawn), reason)?;
                }
            }
            Self::Remove if !metadata.access_lists.contains_key(name) => return Ok(()),
            Self::WithdrawAll | Self::Remove => grants.clear(),
        }
        grants.sort_by_key(|(grant, version)| (grant.prefix.clone(), grant.operation, Reverse(*version)));
        grants.dedup_by_key(|(grant, _)| grant.clone());
        let (grants, grant_versions): (Vec<_>, Vec<_>) = grants.into_iter().unzip();
        require(grants.len() <= MAX_GRANTS_PER_NAME, format!("a name has at most {MAX_GRANTS_PER_NAME} grants"))?;
        let are_prefixes_valid = grants.iter().all(|grant| grant.prefix.len() <= MAX_KEY_BYTES);
        require(are_prefixes_valid, format!("a prefix has at most {MAX_KEY_BYTES} bytes"))?;
        let previous_byte_count = metadata.count_access_list_bytes();
        let removal_unix_ms = if removed { unix_ms } else { 0 };
        let list = AccessList { grants, grant_versions, version, removed, removal_unix_ms };
        metadata.access_lists.insert(name.to_owned(), list);
        prune_removed_lists(metadata);
        let byte_count = metadata.count_access_list_bytes();
        let reason = format!(
            "the access lists would take {byte_count} bytes, above {MAX_ACCESS_LIST_BYTES}; reset the names that are no \
             longer in use"
        );
        require(byte_count <= MAX_ACCESS_LIST_BYTES.max(previous_byte_count), reason)
    }
}

/// Returns whether `grant` allows the operation of `other` on any of its keys.
fn allows_any_part(grant: &Grant, other: &Grant) -> bool {
    grant.operation().includes_operation(other.operation())
        && (grant.prefix.starts_with(&other.prefix) || other.prefix.starts_with(&grant.prefix))
}

fn prune_removed_lists(metadata: &mut ClusterMetadata) {
    let removed_lists = metadata.access_lists.values().filter(|list| list.removed);
    let mut versions = Vec::from_iter(removed_lists.map(|list| list.version));
    versions.sort_by_key(|version| Reverse(*version));
    if let Some(&version) = versions.get(MAX_REMOVED_LIST_COUNT) {
        metadata.access_lists.retain(|_, list| !list.removed || list.version > version);
        metadata.pruned_access_version = metadata.pruned_access_version.max(version);
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::AccessOperation::{Credit, Debit, Read, Write};

    use super::*;
    use crate::metadata::{rebuild::build_rebuilt_metadata, write::complete_edit};
    use crate::test_support::create_metadata;
    use crate::{CachedMetadata, merge_metadata};

    fn edit_access(previous: &ClusterMetadata, name: &str, change: AccessChange) -> Result<ClusterMetadata, String> {
        let mut metadata = previous.clone();
        change.apply_to(&mut metadata, name, 1000).map_err(|error| error.to_string())?;
        complete_edit(&mut metadata, previous);
        Ok(metadata)
    }

    #[test]
    fn withdrawal_outlasts_a_rebuild_from_older_metadata_and_yields_to_a_later_edit() {
        let grants = vec![Grant::new(Read, "a/")];
        let granted = edit_access(&create_metadata(1, 1), "team", AccessChange::Grant(grants.clone())).unwrap();
        let withdrawn = edit_access(&granted, "team", AccessChange::Withdraw(grants)).unwrap();
        let delta = withdrawn.create_delta(granted.version, withdrawn.compute_checksum());
        assert_eq!(granted.apply_delta(&delta).as_ref(), Some(&withdrawn));
        let cache = CachedMetadata { metadata: &withdrawn, node_id: 0, peer_address: &withdrawn.nodes[0].peer_address };
        let rebuilt = build_rebuilt_metadata(&granted, 7);
        assert_eq!(merge_metadata(cache, &rebuilt).unwrap().find_access_list("team").unwrap().grants, []);
        let removed = edit_access(&rebuilt, "team", AccessChange::Remove).unwrap();
        assert_eq!((removed.find_access_list("team"), merge_metadata(cache, &removed)), (None, None));
    }

    #[test]
    fn removal_has_its_time() {
        let restricted = edit_access(&create_metadata(1, 1), "team", AccessChange::WithdrawAll).unwrap();
        let removed = edit_access(&restricted, "team", AccessChange::Remove).unwrap();
        assert_eq!([restricted, removed].map(|metadata| metadata.access_lists["team"].removal_unix_ms), [0, 1000]);
    }

    #[test]
    fn withdrawal_fails_if_the_operation_would_stay_allowed() {
        let metadata =
            edit_access(&create_metadata(1, 1), "team", AccessChange::Grant(vec![Grant::new(Write, "a/")])).unwrap();
        for (name, expected_error) in [("team", "a wider grant"), ("other", "has no access list")] {
            let error =
                edit_access(&metadata, name, AccessChange::Withdraw(vec![Grant::new(Credit, "a/b")])).unwrap_err();
            assert!(error.contains(expected_error), "{error}");
        }
    }

    fn add_grants(previous: &ClusterMetadata, grants: &[Grant]) -> ClusterMetadata {
        edit_access(previous, "team", AccessChange::Grant(grants.into())).unwrap()
    }

    /// Returns `stored` after node 0 has merged `cached` into it.
    fn merge_cache(stored: &ClusterMetadata, cached: &ClusterMetadata) -> ClusterMetadata {
        let cache = CachedMetadata { metadata: cached, node_id: 0, peer_address: &cached.nodes[0].peer_address };
        merge_metadata(cache, stored).unwrap_or_else(|| stored.clone())
    }

    #[test]
    fn lost_withdrawal_outlasts_an_unrelated_grant_after_the_rebuild() {
        let [kept, withdrawn, added] = [Grant::new(Read, "a/"), Grant::new(Read, "b/"), Grant::new(Credit, "c/")];
        // Release 0.5 has stored no `grant_versions`.
        for has_grant_versions in [false, true] {
            let mut granted = add_grants(&create_metadata(1, 1), &[kept.clone(), withdrawn.clone()]);
            granted.access_lists.get_mut("team").unwrap().grant_versions.retain(|_| has_grant_versions);
            let lost = edit_access(&granted, "team", AccessChange::Withdraw(vec![withdrawn.clone()])).unwrap();
            let stored = add_grants(&build_rebuilt_metadata(&granted, 7), std::slice::from_ref(&added));
            let mut merged = merge_cache(&stored, &lost);
            assert_eq!(merged.access_lists["team"].grants, [kept.clone(), added.clone()]);
            merged.version += 1;
            for cached in [&granted, &lost, &stored] {
                assert_eq!(merge_cache(&merged, cached).access_lists, merged.access_lists);
            }
            let granted_again = add_grants(&stored, std::slice::from_ref(&withdrawn));
            assert_eq!(merge_cache(&granted_again, &lost).access_lists, granted_again.access_lists);
        }
    }

    #[test]
    fn withdrawal_after_a_rebuild_wins_against_a_lost_grant() {
        let initial = create_metadata(1, 1);
        let restricted = edit_access(&initial, "team", AccessChange::WithdrawAll).unwrap();
        let lost = add_grants(&restricted, &[Grant::new(Read, "a/")]);
        let stored = edit_access(&build_rebuilt_metadata(&restricted, 7), "team", AccessChange::WithdrawAll).unwrap();
        assert_eq!(merge_cache(&stored, &lost).access_lists["team"].grants, []);
    }

    #[test]
    fn withdrawal_covers_narrower_prefixes() {
        let grants =
            [Grant::new(Read, "a/1"), Grant::new(Debit, "a/1"), Grant::new(Debit, "b/"), Grant::new(Write, "c/")];
        let metadata = add_grants(&create_metadata(1, 1), &grants);
        let withdraw = |prefix| edit_access(&metadata, "team", AccessChange::Withdraw(vec![Grant::new(Debit, prefix)]));
        assert_eq!(withdraw("a/").unwrap().access_lists["team"].grants, [&grants[..1], &grants[2..]].concat());
        assert!(withdraw("").unwrap_err().contains("write on \"c/\""));
    }

    #[test]
    fn removed_lists_neither_block_grants_nor_accumulate_nor_return() {
        let first = add_grants(&create_metadata(1, 1), &[Grant::new(Write, "")]);
        let mut metadata = edit_access(&first, "team", AccessChange::Remove).unwrap();
        for index in 0..2 * MAX_REMOVED_LIST_COUNT {
            let (name, previous) = (format!("{index:0MAX_WRITER_BYTES$}"), metadata.clone());
            metadata = edit_access(&metadata, &name, AccessChange::Grant(vec![Grant::new(Read, "")])).unwrap();
            metadata = edit_access(&metadata, &name, AccessChange::Remove).unwrap();
            for cached in [&first, &previous] {
                assert_eq!(merge_cache(&metadata, cached).access_lists, metadata.access_lists);
            }
        }
        assert_eq!(metadata.access_lists.len(), MAX_REMOVED_LIST_COUNT);
    }

    #[test]
    fn names_without_grants_count_toward_the_size_limit() {
        let restrict_name = |metadata: ClusterMetadata, index| {
            edit_access(&metadata, &format!("{index:0MAX_WRITER_BYTES$}"), AccessChange::WithdrawAll)
        };
        let name_count = MAX_ACCESS_LIST_BYTES / MAX_WRITER_BYTES;
        let metadata = (0..name_count).try_fold(create_metadata(1, 1), restrict_name).unwrap();
        assert!(restrict_name(metadata.clone(), name_count).unwrap_err().contains("would take"));
        restrict_name(metadata, 0).unwrap();
    }
}
