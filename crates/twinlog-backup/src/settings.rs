//! The settings of the backed-up cluster, and which of them the restore of a snapshot needs.

use std::collections::BTreeMap;

use anyhow::Result;
use prost::Message;
use twinlog_proto::v1::{AccessList, ClusterMetadata, RetentionPolicy};

use crate::manifest::Manifest;
use crate::manifest_extension::FormerSettings;

impl Manifest {
    /// Stores the settings of `metadata`, unless they are stored or older. Any change precedes `logical_time`.
    pub(crate) fn update_settings(&mut self, metadata: &ClusterMetadata, logical_time: u64) -> Result<()> {
        let stored = ClusterMetadata::decode(&self.settings[..])?;
        let settings = ClusterMetadata {
            version: stored.version,
            hash_ranges: metadata.hash_ranges.clone(),
            retention: metadata.retention,
            access_lists: metadata.access_lists.clone(),
            ..Default::default()
        };
        // No round has seen a policy or a list that was replaced again before it.
        let former_retentions = metadata.edit_history.iter().flat_map(|history| &history.former_retentions);
        let unseen_policies = former_retentions.filter(|former| former.end_version > stored.version);
        let unseen_policy = unseen_policies.filter_map(|former| former.policy).reduce(select_longer_limits);
        // A node can answer from an outdated cache.
        if (settings == stored && unseen_policy.is_none()) || metadata.version < stored.version {
            return Ok(());
        }
        let removed_lists =
            metadata.access_lists.iter().filter(|(_, list)| list.removed && list.version > stored.version);
        let (mut dated_lists, undated_lists): (Vec<_>, Vec<_>) = removed_lists.partition(|(name, list)| {
            (1..logical_time).contains(&list.removal_unix_ms) && !has_access_list(&stored, name)
        });
        dated_lists.sort_by_key(|(_, list)| list.removal_unix_ms);
        for (name, list) in dated_lists {
            let access_lists = [(name.clone(), AccessList::default())].into();
            let settings = ClusterMetadata { retention: metadata.retention, access_lists, ..Default::default() };
            self.add_former_settings(settings, list.removal_unix_ms);
        }
        let mut access_lists =
            BTreeMap::from_iter(undated_lists.into_iter().map(|(name, _)| (name.clone(), AccessList::default())));
        let stored_policy = (!self.settings.is_empty()).then(|| stored.get_retention());
        let policy = stored_policy.into_iter().chain(unseen_policy).reduce(select_longer_limits);
        access_lists.extend(
            stored.access_lists.into_iter().filter(|(name, list)| !list.removed && !has_access_list(metadata, name)),
        );
        if policy.is_some() || !access_lists.is_empty() {
            let settings =
                ClusterMetadata { retention: policy.or(metadata.retention), access_lists, ..Default::default() };
            self.add_former_settings(settings, logical_time);
        }
        self.settings = ClusterMetadata { version: metadata.version, ..settings }.encode_to_vec();
        Ok(())
    }

    fn add_former_settings(&mut self, settings: ClusterMetadata, end_time: u64) {
        let end_time = end_time.max(self.get_settings_time());
        self.extension.former_settings.push(FormerSettings { end_time, settings });
    }

    /// Returns the time of the earliest snapshot that needs only the latest settings.
    pub(crate) fn get_settings_time(&self) -> u64 {
        self.extension.former_settings.last().map_or(0, |former| former.end_time)
    }

    /// Returns the hash ranges, and the longest limits and all access lists that have applied since `logical_time`.
    pub(crate) fn get_required_settings(&self, logical_time: u64) -> Result<ClusterMetadata> {
        let mut required = ClusterMetadata::decode(&self.settings[..])?;
        // Of several lists of a name, that of the snapshot comes last.
        for former in self.extension.former_settings.iter().rev().take_while(|former| former.end_time > logical_time) {
            required.retention = Some(select_longer_limits(required.get_retention(), former.settings.get_retention()));
            required.access_lists.extend(former.settings.access_lists.clone());
        }
        Ok(required)
    }
}

/// Returns whether a list of its own restricts `name`.
pub(crate) fn has_access_list(metadata: &ClusterMetadata, name: &str) -> bool {
    metadata.access_lists.get(name).is_some_and(|list| !list.removed)
}

fn select_longer_limits(left: RetentionPolicy, right: RetentionPolicy) -> RetentionPolicy {
    // 0 is no limit.
    let select_limit = |left: u64, right: u64| if left.min(right) == 0 { 0 } else { left.max(right) };
    RetentionPolicy {
        max_age_ms: select_limit(left.max_age_ms, right.max_age_ms),
        max_bytes: select_limit(left.max_bytes, right.max_bytes),
        idempotency_window_ms: left.get_idempotency_window().max(right.get_idempotency_window()).as_millis() as u64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::{ChainKind, FileId};

    fn create_manifest() -> Manifest {
        Manifest {
            backup_id: String::new(),
            file_id: FileId { kind: ChainKind::Log, partition: 0, number: 1 },
            previous_checksum: String::new(),
            settings: Vec::new(),
            first_group: 0,
            groups: Vec::new(),
            extension: Default::default(),
        }
    }

    #[test]
    fn retention_that_no_round_has_seen_is_required_until_that_round() {
        use twinlog_proto::v1::{EditHistory, FormerRetention};
        let create_policy = |max_age_ms| Some(RetentionPolicy { max_age_ms, ..Default::default() });
        let (mut manifest, mut history) = (create_manifest(), EditHistory::default());
        for (version, former_ages_ms, logical_time) in [(1, &[][..], 100), (3, &[1, 9], 200), (3, &[], 300)] {
            let create_entry =
                |(end_version, age_ms): (u64, &u64)| FormerRetention { end_version, policy: create_policy(*age_ms) };
            history.former_retentions.extend((2..).zip(former_ages_ms).map(create_entry));
            let (retention, edit_history) = (create_policy(1), Some(history.clone()));
            let metadata = ClusterMetadata { version, retention, edit_history, ..Default::default() };
            manifest.update_settings(&metadata, logical_time).unwrap();
        }
        let get_age_ms = |time| manifest.get_required_settings(time).unwrap().get_retention().max_age_ms;
        assert_eq!([199, 200].map(get_age_ms), [9, 1]);
    }

    #[test]
    fn access_list_that_no_round_has_seen_is_required_until_its_removal() {
        let mut manifest = create_manifest();
        manifest.update_settings(&ClusterMetadata { version: 1, ..Default::default() }, 100).unwrap();
        let access_lists = [("points".into(), AccessList { removed: true, version: 3, ..Default::default() })].into();
        manifest.update_settings(&ClusterMetadata { version: 3, access_lists, ..Default::default() }, 200).unwrap();
        let is_required = |time| has_access_list(&manifest.get_required_settings(time).unwrap(), "points");
        assert_eq!([199, 200].map(is_required), [true, false]);
    }

    #[test]
    fn access_list_that_precedes_the_first_round_is_required_until_its_removal() {
        let create_list = |(name, removal_unix_ms): (&str, u64)| {
            (name.to_owned(), AccessList { removed: true, version: 3, removal_unix_ms, ..Default::default() })
        };
        let access_lists = [("a", 120), ("b", 50), ("undated", 0)].map(create_list).into();
        let mut manifest = create_manifest();
        manifest.update_settings(&ClusterMetadata { version: 3, access_lists, ..Default::default() }, 200).unwrap();
        let count_required_lists = |time| {
            let settings = manifest.get_required_settings(time).unwrap();
            settings.access_lists.values().filter(|list| !list.removed).count()
        };
        assert_eq!([49, 50, 119, 120, 199, 200].map(count_required_lists), [3, 2, 2, 1, 1, 0]);
    }

    #[test]
    fn access_list_is_required_until_its_removal() {
        let mut manifest = create_manifest();
        // The last metadata comes from an outdated node.
        for (version, removed, logical_time) in [(1, false, 100), (2, true, 200), (1, false, 300)] {
            let access_lists = [("points".into(), AccessList { removed, ..Default::default() })].into();
            let metadata = ClusterMetadata { version, access_lists, ..Default::default() };
            manifest.update_settings(&metadata, logical_time).unwrap();
        }
        let is_required = |time| has_access_list(&manifest.get_required_settings(time).unwrap(), "points");
        assert_eq!([199, 200, 300].map(is_required), [true, false, false]);
    }
}
