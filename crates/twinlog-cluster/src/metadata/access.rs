//! The edits of access lists, and their merge. Each list is a last-writer-wins register.

use twinlog_proto::format::ClusterVersion;
use twinlog_proto::limits::{MAX_ACCESS_LIST_BYTES, MAX_GRANTS_PER_NAME, MAX_KEY_BYTES, MAX_WRITER_BYTES};
use twinlog_proto::v1::{AccessList, ClusterMetadata, Grant};

use crate::ClusterError;

/// An edit of the access list of one name.
#[derive(Clone, Debug)]
pub enum AccessChange {
    /// The first grant restricts the name to its list.
    Grant(Vec<Grant>),
    /// The name stays restricted after its last grant.
    Withdraw(Vec<Grant>),
    WithdrawAll,
    /// Treats the name like one that never had a list.
    Remove,
}

impl AccessChange {
    pub(crate) fn apply_to(&self, metadata: &mut ClusterMetadata, name: &str) -> Result<(), ClusterError> {
        let require = |condition: bool, reason: String| {
            condition.then_some(()).ok_or(ClusterError::InvalidAccessChange { reason })
        };
        require(
            metadata.allows_format_version(ClusterVersion::V5),
            "access lists need format version 5; run `twinlog cluster finalize-upgrade`".into(),
        )?;
        require((1..=MAX_WRITER_BYTES).contains(&name.len()), format!("a name has 1 to {MAX_WRITER_BYTES} bytes"))?;
        let previous_list = metadata.find_access_list(name);
        let mut grants = previous_list.map(|list| list.grants.clone()).unwrap_or_default();
        match self {
            Self::Grant(added_grants) => grants.extend_from_slice(added_grants),
            Self::Withdraw(withdrawn_grants) => {
                require(previous_list.is_some(), format!("{name:?} has no access list; grant what it may do instead"))?;
                grants.retain(|grant| !withdrawn_grants.contains(grant));
            }
            Self::Remove if previous_list.is_none() => return Ok(()),
            Self::WithdrawAll | Self::Remove => grants.clear(),
        }
        grants.sort_by_key(|grant| (grant.prefix.clone(), grant.operation));
        grants.dedup();
        require(grants.len() <= MAX_GRANTS_PER_NAME, format!("a name has at most {MAX_GRANTS_PER_NAME} grants"))?;
        let are_prefixes_valid = grants.iter().all(|grant| grant.prefix.len() <= MAX_KEY_BYTES);
        require(are_prefixes_valid, format!("a prefix has at most {MAX_KEY_BYTES} bytes"))?;
        let list = metadata.access_lists.entry(name.to_owned()).or_default();
        *list = AccessList { grants, removed: matches!(self, Self::Remove), version: list.version };
        match self {
            Self::Withdraw(withdrawn_grants) => withdrawn_grants.iter().try_for_each(|grant| {
                let (operation, prefix) = (grant.operation().get_short_name(), grant.prefix.escape_ascii());
                let reason =
                    format!("a wider grant of {name:?} allows {operation} on \"{prefix}\"; withdraw that first");
                require(!list.allows_operation(grant.operation(), &grant.prefix), reason)
            }),
            Self::Grant(_) => {
                let byte_count = metadata.count_access_list_bytes();
                let reason = format!("the access lists would take {byte_count} bytes, above {MAX_ACCESS_LIST_BYTES}");
                require(byte_count <= MAX_ACCESS_LIST_BYTES, reason)
            }
            Self::WithdrawAll | Self::Remove => Ok(()),
        }
    }
}

/// Gives the version of `metadata` to each list that differs from `predecessor`.
pub(super) fn record_access_edits(metadata: &mut ClusterMetadata, predecessor: &ClusterMetadata) {
    for (name, list) in &mut metadata.access_lists {
        if predecessor.access_lists.get(name) != Some(list) {
            list.version = metadata.version;
        }
    }
}

/// Gives `merged` each list of `cached` whose edit it lacks, so that a loss in the store undoes no withdrawal.
pub(super) fn merge_access_lists(merged: &mut ClusterMetadata, cached: &ClusterMetadata) {
    for (name, cached_list) in &cached.access_lists {
        if merged.access_lists.get(name).is_none_or(|list| list.version < cached_list.version) {
            merged.access_lists.insert(name.clone(), cached_list.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::AccessOperation::{Credit, Read, Write};

    use super::*;
    use crate::metadata::{rebuild::build_rebuilt_metadata, write::complete_edit};
    use crate::test_support::create_metadata;
    use crate::{CachedMetadata, merge_metadata};

    fn edit_access(previous: &ClusterMetadata, name: &str, change: AccessChange) -> Result<ClusterMetadata, String> {
        let mut metadata = ClusterMetadata { format_version: 5, ..previous.clone() };
        change.apply_to(&mut metadata, name).map_err(|error| error.to_string())?;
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
    fn withdrawal_fails_if_the_operation_would_stay_allowed() {
        let metadata =
            edit_access(&create_metadata(1, 1), "team", AccessChange::Grant(vec![Grant::new(Write, "a/")])).unwrap();
        for (name, expected_error) in [("team", "a wider grant"), ("other", "has no access list")] {
            let error =
                edit_access(&metadata, name, AccessChange::Withdraw(vec![Grant::new(Credit, "a/b")])).unwrap_err();
            assert!(error.contains(expected_error), "{error}");
        }
    }
}
