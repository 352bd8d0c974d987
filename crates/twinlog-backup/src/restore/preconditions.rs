//! What a cluster must have before a backup is restored into it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use twinlog_proto::v1::{ClusterMetadata, DiskSpace, RetentionPolicy};

use super::target::Target;
use crate::key_count::KeyCounts;
use crate::settings::has_access_list;
use crate::{Catalog, Descriptor, GroupPlan, RestorePlan, format_logical_time, format_time_ranges};

/// Segments and the rows of idempotency keys add up to this percentage to the commands of payments.
const STORAGE_OVERHEAD_PERCENT: u64 = 50;
/// The row of a key with a balance, and its share of the filters.
const KEY_INDEX_BYTES: u64 = 48;
/// With the default settings, the WAL and the reserve file of an empty node grow by up to this size.
const MAX_WAL_BYTES: u64 = 290 << 20;

pub(super) fn check_identity(metadata: &ClusterMetadata, backup: &Descriptor) -> Result<()> {
    ensure!(
        metadata.cluster_id != backup.cluster_id,
        "this is the cluster whose data the backup has. Restore into a new cluster"
    );
    let (group_count, expected_count) = (metadata.groups.len(), backup.group_count);
    ensure!(
        group_count == expected_count as usize,
        "the cluster has {group_count} groups, but the backup has {expected_count}. Create it with --groups {expected_count}"
    );
    Ok(())
}

/// Fails if the snapshot at the restorable `logical_time` lacks changes that the cluster had at that real time.
pub(super) fn check_requested_time(catalog: &Catalog, logical_time: u64) -> Result<()> {
    let times = catalog.get_selectable_times();
    ensure!(
        times.iter().any(|range| range.contains(&logical_time)),
        "the backup has no snapshot at {}: a wrong clock or a seal had moved the logical time ahead, or release 0.5.0 \
         has logged a trim or a cursor without a time. It can restore {}",
        format_logical_time(logical_time),
        format_time_ranges(&times)
    );
    Ok(())
}

/// Fails if one of `groups` would answer for keys that the backed-up cluster reported as damaged.
pub(super) fn check_lost_keys<'a>(groups: impl IntoIterator<Item = (&'a u32, &'a GroupPlan)>) -> Result<()> {
    let groups = Vec::from_iter(groups.into_iter().filter(|(_, plan)| plan.has_lost_keys).map(|(group, _)| group));
    ensure!(
        groups.is_empty(),
        "damage had destroyed entries of the groups {groups:?} before the backup had them. Their keys can be absent or \
         outdated, and a repeat of their requests applies again. Choose an earlier time, or pass --allow-lost-keys"
    );
    Ok(())
}

/// Fails if the cluster would route keys differently, or delete restored records or idempotency keys early.
pub(super) fn check_settings(metadata: &ClusterMetadata, backed_up: &ClusterMetadata) -> Result<()> {
    let (version, expected_version) = (metadata.format_version, backed_up.format_version);
    ensure!(
        version >= expected_version,
        "the cluster has format version {version}, but the backup has {expected_version}. Run `twinlog cluster finalize-upgrade`"
    );
    ensure!(metadata.hash_ranges == backed_up.hash_ranges, "the cluster maps keys to other groups than the backup");
    let options = list_missing_retention_options(metadata.get_retention(), backed_up.get_retention()).join(" ");
    ensure!(
        options.is_empty(),
        "the cluster's retention would delete data that the backed-up cluster kept. Run `twinlog cluster retention \
         {options}`, and lower the limits after the restore"
    );
    Ok(())
}

/// Fails if a name that the backed-up cluster restricted would have all rights of its role.
pub(super) fn check_access_lists(metadata: &ClusterMetadata, backed_up: &ClusterMetadata) -> Result<()> {
    let quote_argument = |bytes: &[u8]| format!("$'{}'", bytes.escape_ascii());
    let mut commands = Vec::new();
    for (name, list) in &backed_up.access_lists {
        if list.removed || has_access_list(metadata, name) {
            continue;
        }
        // Without `--`, a name that starts with a hyphen is parsed as an option.
        let name = format!("{}{}", if name.starts_with('-') { "-- " } else { "" }, quote_argument(name.as_bytes()));
        // A list from before format version 6 allowed any ID. Only the operator knows which ones the name uses.
        commands.extend(list.lacks_id_grant().then(|| {
            format!("# For idempotency keys and holds, also: twinlog cluster access grant --prefix=PREFIX {name} id")
        }));
        commands.extend(list.grants.is_empty().then(|| format!("twinlog cluster access withdraw-all {name}")));
        commands.extend(list.grants.iter().map(|grant| {
            let (operation, prefix) = (grant.operation().get_short_name(), quote_argument(&grant.prefix));
            format!("twinlog cluster access grant --prefix={prefix} {name} {operation}")
        }));
    }
    ensure!(
        commands.is_empty(),
        "the cluster lacks access lists that the backed-up one may have had since the snapshot. After the restore, \
         `twinlog cluster access reset NAME` removes one that is obsolete. Run in bash:\n{}",
        commands.join("\n")
    );
    Ok(())
}

fn list_missing_retention_options(actual: RetentionPolicy, expected: RetentionPolicy) -> Vec<String> {
    let is_lower = |limit: u64, expected: u64| limit != 0 && (expected == 0 || limit < expected);
    let (age, window) = (Duration::from_millis(expected.max_age_ms), expected.get_idempotency_window());
    let options = [
        (is_lower(actual.max_age_ms, expected.max_age_ms), format!("--retention-age {}", format_argument(age))),
        (is_lower(actual.max_bytes, expected.max_bytes), format!("--retention-size {}B", expected.max_bytes)),
        (actual.get_idempotency_window() < window, format!("--idempotency-window {}", format_argument(window))),
    ];
    options.into_iter().filter_map(|(is_needed, option)| is_needed.then_some(option)).collect()
}

fn format_argument(duration: Duration) -> String {
    let milliseconds = duration.as_millis();
    let units = [(86_400_000, "d"), (3_600_000, "h"), (1000, "s")];
    let (size, unit) = units.into_iter().find(|(size, _)| milliseconds.is_multiple_of(*size)).unwrap_or((1, "ms"));
    format!("{}{unit}", milliseconds / size)
}

/// Returns the disk space that a node needs for `groups`, each with the size of its commands.
fn estimate_node_bytes(groups: &[(u32, u64)], key_counts: &KeyCounts) -> u64 {
    let command_bytes: u64 = groups.iter().map(|(_, byte_count)| byte_count).sum();
    let key_count: u64 = groups.iter().map(|(group, _)| key_counts.estimate_key_count(*group)).sum();
    command_bytes * (100 + STORAGE_OVERHEAD_PERCENT) / 100
        + key_count.saturating_mul(KEY_INDEX_BYTES)
        + MAX_WAL_BYTES.min(3 * command_bytes)
}

pub(super) async fn check_disk_space(target: &Target, plan: &RestorePlan, key_counts: &KeyCounts) -> Result<()> {
    let (metadata, mut groups_by_node) = (target.client.get_metadata(), BTreeMap::<u32, Vec<_>>::new());
    for (&group, plan) in plan.partitions.iter().flat_map(|partition| &partition.groups) {
        for node_id in metadata.groups[group as usize].list_node_ids() {
            groups_by_node.entry(node_id).or_default().push((group, plan.byte_count));
        }
    }
    let statuses = target.collect_statuses(&metadata, groups_by_node.keys().copied().collect()).await?;
    let mut bytes_by_file_system = BTreeMap::<_, u64>::new();
    for (node_id, groups) in groups_by_node {
        let DiskSpace { spare_bytes, file_system_id, .. } = statuses[&node_id].disk_space.unwrap_or_default();
        let needed_bytes =
            bytes_by_file_system.entry((file_system_id, (file_system_id == 0).then_some(node_id))).or_default();
        let subject = if *needed_bytes > 0 { "the groups of the nodes on its file system" } else { "its groups" };
        *needed_bytes += estimate_node_bytes(&groups, key_counts);
        let spare_bytes = spare_bytes.max(0) as u64;
        ensure!(
            *needed_bytes <= spare_bytes,
            "node {node_id} has too little disk space: {subject} need up to {} MB, and {} MB are free. Use larger \
             disks or more nodes. If trims in the backup free the difference, pass --skip-disk-check",
            needed_bytes.div_ceil(1_000_000),
            spare_bytes / 1_000_000
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_access_list_is_rejected_with_its_commands() {
        use twinlog_proto::v1::{AccessList, AccessOperation, Grant};
        let list = AccessList { grants: vec![Grant::new(AccessOperation::Credit, "it's/")], ..Default::default() };
        let access_lists = [("*".into(), AccessList::default()), ("-points".into(), list)].into();
        let backed_up = ClusterMetadata { access_lists, ..Default::default() };
        let message = check_access_lists(&ClusterMetadata::default(), &backed_up).unwrap_err().to_string();
        let expected_commands = "withdraw-all $'*'\n# For idempotency keys and holds, also: twinlog cluster access grant --prefix=PREFIX -- $'-points' id\n\
             twinlog cluster access grant --prefix=$'it\\'s/' -- $'-points' credit";
        assert!(message.ends_with(expected_commands), "{message}");
        check_access_lists(&backed_up, &backed_up).unwrap();
        let mut reset = backed_up.clone();
        reset.access_lists.values_mut().for_each(|list| *list = AccessList { removed: true, ..Default::default() });
        assert_eq!(check_access_lists(&reset, &backed_up).unwrap_err().to_string(), message);
    }

    #[test]
    fn estimate_covers_the_key_index_and_the_wal_of_small_records() {
        // A node that has opened 4,000,000 accounts with 19 bytes each has 268 MB of data files.
        let (key_count, data_bytes) = (40_000, 2_680_000);
        let command_bytes = u64::from(key_count) * 19;
        let estimate = estimate_node_bytes(&[(0, command_bytes)], &crate::key_count::tests::count_keys(0..key_count));
        assert!((data_bytes + command_bytes..2 * data_bytes).contains(&estimate), "{estimate}");
    }

    #[test]
    fn group_with_lost_keys_is_rejected() {
        let plan =
            GroupPlan::select_base(crate::manifest::Series { logical_time: 2, ..Default::default() }, &[], 1).unwrap();
        check_lost_keys([(&0, &plan)]).unwrap();
        let error = check_lost_keys([(&0, &plan), (&7, &GroupPlan { has_lost_keys: true, ..plan })]).unwrap_err();
        assert!(error.to_string().contains("the groups [7]"), "{error}");
    }

    #[test]
    fn only_lower_retention_limits_are_rejected() {
        let limited = RetentionPolicy { max_age_ms: 90 * 86_400_000, max_bytes: 5000, idempotency_window_ms: 1500 };
        let lower = RetentionPolicy { max_age_ms: 1, max_bytes: 1, idempotency_window_ms: 1 };
        let cases = [
            (RetentionPolicy::default(), limited, ""),
            (limited, limited, ""),
            (lower, limited, "--retention-age 90d --retention-size 5000B --idempotency-window 1500ms"),
            (limited, RetentionPolicy::default(), "--retention-age 0d --retention-size 0B --idempotency-window 7d"),
        ];
        for (actual, backed_up, expected) in cases {
            assert_eq!(list_missing_retention_options(actual, backed_up).join(" "), expected);
        }
    }
}
