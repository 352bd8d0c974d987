//! Estimates the number of distinct keys of each group, which determines the size of its key index.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use twinlog_state_machine::Command;
use xxhash_rust::xxh3::xxh3_64;

use crate::item::{GroupItems, Payload};

/// The count is exact below this number, and has a standard error of about 4% above it.
const SAMPLE_SIZE: usize = 512;

/// The lowest hashes of the keys of each group.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeyCounts(BTreeMap<u32, BTreeSet<u64>>);

impl KeyCounts {
    pub(crate) fn from_items(items: &GroupItems) -> Self {
        let mut counts = Self::default();
        for (&group, items) in items {
            let records = items.iter().filter_map(|item| match &item.payload {
                Payload::Command(bytes) => match Command::parse(bytes) {
                    Ok(Command::Append { records, .. }) => Some(records),
                    _ => None,
                },
                Payload::State(_) => None,
            });
            let keys = records.flatten().map(|(_, record)| record.key).filter(|key| !key.is_empty());
            counts.add_hashes(group, keys.map(xxh3_64));
        }
        counts
    }

    pub(crate) fn merge_counts(&mut self, other: Self) {
        other.0.into_iter().for_each(|(group, hashes)| self.add_hashes(group, hashes));
    }

    /// Gives each of `groups` the count of a checked one, as an estimate for the other parts of a restore.
    pub(crate) fn extrapolate_counts(&mut self, checked_groups: Range<u32>, groups: impl Iterator<Item = u32>) {
        for (group, source_group) in
            groups.filter(|group| !checked_groups.contains(group)).zip(checked_groups.clone().cycle())
        {
            self.0.insert(group, self.0.get(&source_group).cloned().unwrap_or_default());
        }
    }

    fn add_hashes(&mut self, group: u32, hashes: impl IntoIterator<Item = u64>) {
        let (sample, mut max_hash) = (self.0.entry(group).or_default(), u64::MAX);
        for hash in hashes {
            if hash < max_hash && sample.insert(hash) && sample.len() > SAMPLE_SIZE {
                max_hash = sample.pop_last().unwrap_or(max_hash);
            }
        }
    }

    pub(crate) fn estimate_key_count(&self, group: u32) -> u64 {
        let Some(sample) = self.0.get(&group) else { return 0 };
        match sample.last() {
            Some(max_hash) if sample.len() == SAMPLE_SIZE => {
                (SAMPLE_SIZE as f64 * u64::MAX as f64 / *max_hash as f64) as u64
            }
            _ => sample.len() as u64,
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use twinlog_core::StoredVersion;
    use twinlog_state_machine::{CommandEncoder, CommandHeader, RecordRef};

    use super::*;
    use crate::item::Item;

    /// Returns the counts of one append to group 0, whose keys are `key_numbers`.
    pub fn count_keys(key_numbers: Range<u32>) -> KeyCounts {
        let keys = Vec::from_iter(key_numbers.map(u32::to_le_bytes));
        let records = keys.iter().map(|key| RecordRef { key, ..RecordRef::default() });
        let command = CommandEncoder::default().encode_append(CommandHeader::new(StoredVersion::V2, 1), 0, records);
        KeyCounts::from_items(
            &[(0, vec![Item { index: 1, logical_time: 1, payload: Payload::Command(command) }])].into(),
        )
    }

    #[test]
    fn key_that_several_files_have_counts_once() {
        for key_count in [100, 100_000] {
            let mut counts = count_keys(0..key_count / 4 * 3);
            counts.merge_counts(count_keys(key_count / 4..key_count));
            let estimate = counts.estimate_key_count(0);
            assert!(
                estimate.abs_diff(key_count.into()) <= u64::from(key_count / 1000 * 120),
                "{estimate} of {key_count}"
            );
            assert_eq!(counts.estimate_key_count(1), 0);
        }
    }
}
