//! The validation of the requests of consumers, and the positions of pages.

use std::collections::BTreeSet;

use crate::limits::MAX_FETCH_WATCHES;
use crate::v1::{ClusterMetadata, ConsumeRequest, Error, FetchRequest, GroupPosition, ReadReply};
use crate::validation::{check_group_exists, check_limit, validate_cursor_name};

impl ConsumeRequest {
    /// Checks the request, and returns its groups in ascending order.
    pub fn validate_and_list_groups(&self, metadata: &ClusterMetadata) -> Result<BTreeSet<u32>, Error> {
        if !self.cursor.is_empty() {
            validate_cursor_name(&self.cursor)?;
            // A group that has lost the cursor in a forced recovery would silently skip records.
            if self.last_records.is_some() {
                let message = "cursor and last_records are both set: create the cursor at the first offset instead";
                return Err(Error::invalid_argument(message));
            }
        }
        self.groups.iter().try_for_each(|group| check_group_exists("groups: ", *group, metadata))?;
        // `from_iter` would sort a copy with all repeats.
        let mut groups = BTreeSet::new();
        groups.extend(&self.groups);
        if groups.is_empty() {
            groups.extend(0..metadata.get_group_count() as u32);
        }
        let mut remaining_groups = groups.clone();
        match self.positions.iter().find(|position| !remaining_groups.remove(&position.group)) {
            Some(GroupPosition { group, .. }) => Err(Error::invalid_argument(format!(
                "positions has group {group} twice, or that is not a group of the consumer"
            ))),
            None => Ok(groups),
        }
    }
}

impl FetchRequest {
    /// Checks the request against its limits.
    pub fn validate(&self, metadata: &ClusterMetadata) -> Result<(), Error> {
        check_limit("the watch count", self.watches.len(), MAX_FETCH_WATCHES)?;
        self.watches.iter().try_for_each(|watch| check_group_exists("watches: ", watch.group, metadata))
    }
}

impl ReadReply {
    /// Returns the position of the page's group after the page.
    pub fn get_next_position(&self) -> GroupPosition {
        let header = self.header.unwrap_or_default();
        GroupPosition { group: header.group, offset: self.next_offset, generation: header.generation }
    }
}
