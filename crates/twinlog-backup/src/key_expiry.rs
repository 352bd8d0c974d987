//! Finds the idempotency keys that have expired in a snapshot. A restore must know them before it loads their entries.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_core::StoredVersion;
use twinlog_state_machine::{AppliedState, Command};

use crate::catalog::{Backup, CONCURRENT_FILE_COUNT};
use crate::item::{Item, Payload};
use crate::plan::{GroupPlan, PartitionPlan, RestorePlan};

impl Backup {
    /// Returns `plan` with the `idempotency_start_index` of each group.
    pub(crate) async fn add_key_expiries(&self, plan: RestorePlan) -> Result<RestorePlan> {
        let partitions = stream::iter(plan.partitions).map(|partition| self.add_partition_expiries(partition));
        Ok(RestorePlan { partitions: partitions.buffered(CONCURRENT_FILE_COUNT).try_collect().await?, ..plan })
    }

    /// Reads the files backward, until the last expiry of each group is known.
    async fn add_partition_expiries(&self, mut plan: PartitionPlan) -> Result<PartitionPlan> {
        // Only the key of a trimmed entry expires. The log of a restored group can lack the command of its trim.
        let may_be_trimmed =
            |plan: &GroupPlan| plan.series.start_offset > 0 || plan.series.min_snapshot_time > 0 || plan.base.is_some();
        let trimmed_groups = plan.groups.iter().filter(|(_, group)| may_be_trimmed(group));
        let mut searches = BTreeMap::from_iter(trimmed_groups.map(|(group, _)| (*group, ExpirySearch::default())));
        let mut files = plan.files.clone();
        while !searches.is_empty()
            && let Some(file_id) = files.pop()
        {
            for (group, items) in self.read_planned_file(&plan, file_id).await? {
                let Some(search) = searches.get_mut(&group) else { continue };
                items.iter().rev().try_for_each(|item| search.add_earlier_item(item))?;
                let source = plan.groups.get_mut(&group).expect("the items belong to the plan");
                source.idempotency_start_index = search.expiry.map_or(0, |expiry| expiry.start_index);
                // The state of a base can be later than the first entries of the log files.
                let is_last = |expiry: Expiry| source.base.is_none_or(|base| base.state_index <= expiry.index);
                if search.undated_expiry.is_none() && search.expiry.is_some_and(is_last) {
                    searches.remove(&group);
                }
            }
        }
        Ok(plan)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Expiry {
    /// All idempotency keys of lower indexes have expired.
    start_index: u64,
    /// That of the command or the state.
    index: u64,
}

/// Finds the last expiry of one group that is known to precede the snapshot.
///
/// Release 0.5 logs an expiry without a seal, so it has the logical time of an entry that can be far older. A later release
/// logs two equal seals first, which 0.5 never does. Any other expiry counts only if the snapshot has a later timestamp: a key
/// that is kept in doubt soon expires again, while a dropped one pays twice.
#[derive(Default)]
struct ExpirySearch {
    expiry: Option<Expiry>,
    /// It has no later timestamp, and the search has not passed the two entries before it.
    undated_expiry: Option<Expiry>,
    /// Set if the last item was a seal.
    seal_time: Option<u64>,
    has_later_timestamp: bool,
}

impl ExpirySearch {
    fn add_earlier_item(&mut self, item: &Item) -> Result<()> {
        let create_expiry = |start_index| Some(Expiry { start_index, index: item.index });
        let (undated_expiry, later_seal_time) = (self.undated_expiry.take(), self.seal_time.take());
        match &item.payload {
            Payload::State(bytes) => {
                let state = AppliedState::decode(bytes)?;
                // Compaction can have dropped the seals.
                let dated_expiry = undated_expiry.filter(|_| state.get_format_version() >= StoredVersion::V6);
                self.expiry =
                    self.expiry.max(dated_expiry).max(create_expiry(state.get_trim_point().idempotency_start_index.0));
                (self.undated_expiry, self.seal_time) = (undated_expiry, later_seal_time);
            }
            Payload::Command(bytes) => match Command::parse(bytes)? {
                Command::ExpireIdempotencyKeys { before_index } => {
                    let last = if self.has_later_timestamp { &mut self.expiry } else { &mut self.undated_expiry };
                    *last = (*last).max(create_expiry(before_index.0.min(item.index)));
                }
                Command::Seal { logical_time } if later_seal_time.is_none() => {
                    (self.undated_expiry, self.seal_time) = (undated_expiry, Some(logical_time));
                }
                Command::Seal { logical_time } => {
                    self.expiry = self.expiry.max(undated_expiry.filter(|_| later_seal_time == Some(logical_time)));
                }
                Command::TimeMark(_) => self.has_later_timestamp = true,
                command => self.has_later_timestamp |= command.get_header().is_some(),
            },
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use twinlog_state_machine::{CommandEncoder, CommandHeader, TimeMarkCommand, TrimPoint};

    use super::*;

    #[test]
    fn expiry_of_release_0_5_counts_only_before_a_timestamp() {
        let encoder = &mut CommandEncoder::default();
        let mark = TimeMarkCommand { timestamp_ms: 1, elapsed_ms: 0, confirmed_unix_ms: None, clock_reading: None };
        let mark = encoder.encode_time_mark(mark);
        let [first_expiry, last_expiry] = [3, 5].map(|index| {
            let mut before_index = TrimPoint::default().idempotency_start_index;
            before_index.0 = index;
            encoder.encode_idempotency_key_expiry(before_index)
        });
        let append = encoder.encode_sparse_append(CommandHeader::new(StoredVersion::V2, 1), 0..0, std::iter::empty());
        let [earlier_seal, seal] = [1, 2].map(|logical_time| encoder.encode_seal(logical_time));
        let cases = [
            (vec![&first_expiry, &append, &earlier_seal, &seal, &last_expiry, &seal], 3),
            (vec![&mark, &first_expiry, &last_expiry], 0),
            (vec![&seal, &seal, &first_expiry, &last_expiry], 3),
            (vec![&last_expiry, &append], 5),
            (vec![&last_expiry, &mark], 5),
            (vec![&first_expiry, &append, &seal, &seal, &last_expiry, &seal], 5),
        ];
        for (case_index, (commands, expected_start_index)) in cases.into_iter().enumerate() {
            let mut search = ExpirySearch::default();
            for (position, command) in commands.into_iter().enumerate().rev() {
                let payload = Payload::Command(command.clone());
                search.add_earlier_item(&Item { index: 10 + position as u64, logical_time: 2, payload }).unwrap();
            }
            assert_eq!(search.expiry.map_or(0, |expiry| expiry.start_index), expected_start_index, "case {case_index}");
        }
    }
}
