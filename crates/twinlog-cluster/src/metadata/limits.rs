//! The history of the retention limits, and their merge. A merge never lowers a limit, because that deletes records.

use twinlog_proto::format::StoredVersion;
use twinlog_proto::v1::{ClusterMetadata, EditHistory, FormerRetention, RetentionPolicy, RetentionVersions};

use super::rebuild::get_rebuild_version;

/// A cache that has missed this many edits of one limit counts as concurrent with them.
const MAX_EDIT_ID_COUNT: usize = 64;
const MAX_FORMER_RETENTION_COUNT: usize = 16;

/// One limit of the retention policy, with its history.
#[derive(Clone, PartialEq, Eq)]
struct Limit {
    value: u64,
    version: u64,
    /// `None` before format version 5. The last one has set `value`.
    edit_ids: Option<Vec<u64>>,
}

impl Limit {
    /// Returns whether the history of this limit is known to contain the edit that has set `other`.
    fn descends_from(&self, other: &Self) -> bool {
        let Some((edit_ids, other_ids)) = self.edit_ids.as_ref().zip(other.edit_ids.as_ref()) else { return false };
        other_ids.last().is_none_or(|edit_id| edit_ids.contains(edit_id))
    }

    fn append_edit_ids(&mut self, new_ids: &[u64]) {
        if let Some(edit_ids) = &mut self.edit_ids {
            edit_ids.retain(|edit_id| !new_ids.contains(edit_id));
            edit_ids.extend(new_ids);
            edit_ids.drain(..edit_ids.len().saturating_sub(MAX_EDIT_ID_COUNT));
        }
    }
}

fn list_values(policy: RetentionPolicy) -> [u64; 3] {
    [policy.max_age_ms, policy.max_bytes, policy.idempotency_window_ms]
}

fn get_limits(metadata: &ClusterMetadata) -> [Limit; 3] {
    let [max_age_ms, max_bytes, window_ms] = list_values(metadata.get_retention());
    let versions = metadata.retention_versions.unwrap_or_default();
    let create_limit = |value, version, get_edit_ids: fn(&EditHistory) -> &Vec<u64>| Limit {
        value,
        version,
        edit_ids: metadata.edit_history.as_ref().map(get_edit_ids).cloned(),
    };
    [
        create_limit(max_age_ms, versions.max_age, |history| &history.max_age_edit_ids),
        create_limit(max_bytes, versions.max_bytes, |history| &history.max_bytes_edit_ids),
        create_limit(window_ms, versions.idempotency_window, |history| &history.idempotency_window_edit_ids),
    ]
}

fn set_limits(metadata: &mut ClusterMetadata, limits: [Limit; 3]) {
    // An absent field and a default one have different encodings.
    if limits == get_limits(metadata) {
        return;
    }
    let [age, size, window] = limits;
    metadata.retention =
        Some(RetentionPolicy { max_age_ms: age.value, max_bytes: size.value, idempotency_window_ms: window.value });
    metadata.retention_versions =
        Some(RetentionVersions { max_age: age.version, max_bytes: size.version, idempotency_window: window.version });
    if let Some(history) = &mut metadata.edit_history {
        [history.max_age_edit_ids, history.max_bytes_edit_ids, history.idempotency_window_edit_ids] =
            [age, size, window].map(|limit| limit.edit_ids.unwrap_or_default());
    }
}

/// Records an edit of each limit that differs from `predecessor`. The edit that introduces versions or edit IDs
/// records them for all limits, in place of the earlier edits.
pub(super) fn record_limit_edits(metadata: &mut ClusterMetadata, predecessor: &ClusterMetadata) {
    let mut limits = get_limits(metadata);
    for (limit, previous) in limits.iter_mut().zip(get_limits(predecessor)) {
        let is_edited = limit.value != previous.value;
        if is_edited || predecessor.format_version < StoredVersion::V4.get_number() {
            limit.version = metadata.version;
        }
        if is_edited || previous.edit_ids.is_none() {
            limit.append_edit_ids(&[rand::random()]);
        }
    }
    set_limits(metadata, limits);
    record_former_retention(metadata, predecessor.get_retention());
}

/// Keeps the replaced `policy` for a backup, which may not run before the next edit.
fn record_former_retention(metadata: &mut ClusterMetadata, policy: RetentionPolicy) {
    let is_replaced = metadata.get_retention() != policy;
    let Some(EditHistory { former_retentions, .. }) = metadata.edit_history.as_mut().filter(|_| is_replaced) else {
        return;
    };
    former_retentions.push(FormerRetention { end_version: metadata.version, policy: Some(policy) });
    if former_retentions.len() > MAX_FORMER_RETENTION_COUNT {
        let [oldest, next] = [former_retentions.remove(0).policy, former_retentions[0].policy];
        former_retentions[0].policy = Some(select_higher_limits(next.unwrap_or_default(), oldest.unwrap_or_default()));
    }
}

/// Gives `merged` each limit of `cached`, the copy of node `node_id`, that keeps more and whose edit it may lack.
pub(super) fn merge_limits(merged: &mut ClusterMetadata, cached: &ClusterMetadata, node_id: u32) {
    // Only a command of release 0.1 unsets the window. It can edit a migrated cluster until a later release has done so.
    let cached_window_ms = cached.get_retention().idempotency_window_ms;
    if merged.get_retention().idempotency_window_ms == 0 && cached_window_ms != 0 {
        merged.retention.get_or_insert_default().idempotency_window_ms = cached_window_ms;
    }
    // For histories that have diverged, or have no edit IDs.
    let is_later_edit = |version: u64, cached_version: u64| {
        if merged.store_id == cached.store_id {
            // One version with two values was used again after a restore.
            return version > cached_version || cached_version == 0;
        }
        // A restored store repeats versions, so those before a rebuild are weak evidence. It suffices against a removed node.
        version > get_rebuild_version(merged) || (version > cached_version && merged.find_node(node_id).is_none())
    };
    let higher_values = list_values(select_higher_limits(merged.get_retention(), cached.get_retention()));
    let mut limits = get_limits(merged);
    for ((limit, cached_limit), higher_value) in limits.iter_mut().zip(get_limits(cached)).zip(higher_values) {
        if limit.value != higher_value
            && !limit.descends_from(&cached_limit)
            && !is_later_edit(limit.version, cached_limit.version)
        {
            // This is no new edit, so that a node with a later lost one still restores that.
            (limit.value, limit.version) = (cached_limit.value, cached_limit.version);
            limit.append_edit_ids(&cached_limit.edit_ids.unwrap_or_default());
        }
    }
    set_limits(merged, limits);
}

/// Returns `policy` with each limit of `other` that keeps more.
pub(crate) fn select_higher_limits(policy: RetentionPolicy, other: RetentionPolicy) -> RetentionPolicy {
    // 0 is no limit.
    let select_higher = |first: u64, second: u64| if first == 0 || second == 0 { 0 } else { first.max(second) };
    let has_longer_window = other.get_idempotency_window() > policy.get_idempotency_window();
    RetentionPolicy {
        max_age_ms: select_higher(policy.max_age_ms, other.max_age_ms),
        max_bytes: select_higher(policy.max_bytes, other.max_bytes),
        ..if has_longer_window { other } else { policy }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_former_retention_keeps_the_longest_limits() {
        let mut metadata =
            ClusterMetadata { format_version: 6, edit_history: Some(EditHistory::default()), ..Default::default() };
        metadata.retention = Some(RetentionPolicy { max_age_ms: 90, ..Default::default() });
        for version in 1..=20 {
            let (predecessor, retention) =
                (metadata.clone(), Some(RetentionPolicy { max_age_ms: version, ..Default::default() }));
            metadata = ClusterMetadata { version, retention, ..metadata };
            record_limit_edits(&mut metadata, &predecessor);
        }
        let entries = metadata.edit_history.unwrap().former_retentions.into_iter();
        let entries = Vec::from_iter(entries.map(|former| (former.end_version, former.policy.unwrap().max_age_ms)));
        assert_eq!((entries.len(), &entries[..2], entries[15]), (16, &[(5, 90), (6, 5)][..], (20, 19)));
    }
}
