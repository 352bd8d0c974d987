//! Finds the real times that have no snapshot, because a wrong clock or a seal has moved a group's logical time ahead.

use std::ops::Range;

use anyhow::Result;

use crate::chain::{Chain, ChainState};
use crate::item::{GroupItems, Item};
use crate::manifest::Manifest;
use crate::plan::search_files;

/// The file after `previous`, before it is stored.
pub(super) struct NextFile<'a> {
    pub chain: &'a Chain,
    pub previous: &'a ChainState,
    pub manifest: &'a mut Manifest,
    pub items: &'a GroupItems,
}

impl NextFile<'_> {
    /// Records that `group` had a change with the logical time `lead.end` at the real time `lead.start`. It can have
    /// made that change at any time after its last entry that was not ahead.
    pub async fn record_lead(&mut self, group: u32, lead: Range<u64>) -> Result<()> {
        // This saves the search in each round while the lead lasts.
        let is_known = self.manifest.extension.iterate_skipped_times().any(|times| times.contains(&lead.start));
        let start = if is_known { lead.start } else { self.find_last_logical_time(group, lead.start).await? + 1 };
        self.manifest.extension.add_skipped_times(start..lead.end);
        Ok(())
    }

    /// Returns the highest logical time below `end_time` among the entries of `group`, or 0 if its file is pruned.
    async fn find_last_logical_time(&self, group: u32, end_time: u64) -> Result<u64> {
        let get_time = |manifest: &Manifest| {
            let series = manifest.get_group(group).and_then(|stored| stored.series.last());
            series.map_or(0, |series| series.logical_time)
        };
        let search_items = |items: &GroupItems| {
            let times = items.get(&group).into_iter().flatten().map(|item: &Item| item.logical_time);
            times.filter(|time| *time < end_time).max()
        };
        let stored_time = get_time(&self.previous.manifest);
        if stored_time < end_time {
            return Ok(search_items(self.items).unwrap_or(stored_time));
        }
        let first_number = self.chain.read_first_needed_file().await?;
        let numbers = first_number..=self.previous.get_file_number();
        let number = search_files(self.chain, numbers, |manifest| get_time(manifest) >= end_time).await?;
        match search_items(&self.chain.read_items(number).await?.1) {
            None if number > first_number => Ok(get_time(&self.chain.read_file(number - 1).await?.manifest)),
            time => Ok(time.unwrap_or(0)),
        }
    }
}
