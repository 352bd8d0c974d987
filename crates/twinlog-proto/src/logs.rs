//! Named logs: their lookup in the cluster metadata, and the conversion between their groups and group IDs.
//!
//! A request numbers the groups of its log from 0. Nodes and the store use *group IDs*, which are unique in the cluster.
//! The IDs of a log are consecutive, and the first one is also the log's ID.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::format::FormatVersion;
use crate::limits::MAX_LOG_NAME_BYTES;
use crate::routing::{find_even_range, get_routing_tag, hash_key};
use crate::v1::{
    Access, AccessList, ClusterMetadata, Error, ErrorCode, GroupPlacement, HashRangeMap, LogDescriptor, LogRouting,
    LogState, RetentionPolicy, SelectedLog,
};

/// The log of a request that names none.
pub const DEFAULT_LOG_NAME: &str = "default";
/// In an access list, this stands for every certificate.
pub const ANY_CERTIFICATE: &str = "*";
/// Separates the name and the log ID in a pinned name.
const LOG_ID_SEPARATOR: char = '@';

/// One log of a [`ClusterMetadata`], the default one or a named one.
#[derive(Clone, Copy, Debug)]
pub struct LogView<'a> {
    pub name: &'a str,
    pub log_id: u32,
    pub routing: LogRouting,
    /// Indexed by group.
    pub placements: &'a [GroupPlacement],
    pub retention: RetentionPolicy,
    /// Equals `log_id`, except in metadata that is reduced to this log.
    first_group_id: u32,
    hash_ranges: Option<&'a HashRangeMap>,
    /// `None` admits every certificate.
    access_list: Option<&'a AccessList>,
}

impl LogView<'_> {
    /// Returns the number of groups.
    pub fn get_group_count(&self) -> u32 {
        self.placements.len() as u32
    }

    /// Returns the IDs of the groups.
    pub fn get_group_ids(&self) -> Range<u32> {
        self.first_group_id..self.first_group_id + self.get_group_count()
    }

    /// Returns the ID of `group`, or `UNKNOWN_GROUP`.
    #[inline]
    pub fn get_group_id(&self, group: u32) -> Result<u32, Error> {
        let group_count = self.get_group_count();
        if group < group_count {
            return Ok(self.first_group_id + group);
        }
        let owner = if self.log_id == 0 { "the cluster".to_owned() } else { format!("log {}", self.name) };
        let message = format!("group {group} does not exist: {owner} has {group_count} groups, numbered from 0");
        Err(Error::not_applied(ErrorCode::UnknownGroup, message))
    }

    /// Returns the group that `key` selects, or `None` if keys select no group.
    #[inline]
    pub fn find_group(&self, key: &[u8]) -> Option<u32> {
        match self.routing {
            LogRouting::KeyOrGroup => self.hash_ranges?.find_group(key),
            LogRouting::Key => Some(find_even_range(hash_key(get_routing_tag(key)), self.placements.len()) as u32),
            LogRouting::Group => None,
        }
    }

    /// Returns the value of a request's `log` that selects this log, and never a later one of the same name.
    pub fn get_pinned_name(&self) -> String {
        match self.log_id {
            0 => String::new(),
            log_id => format!("{}{LOG_ID_SEPARATOR}{log_id}", self.name),
        }
    }

    /// Returns whether the access list grants at least `access` to the certificate `certificate_name`.
    #[inline]
    pub fn grants_access(&self, certificate_name: Option<&str>, access: Access) -> bool {
        let Some(access_list) = self.access_list else { return true };
        let has_grant = |name| access_list.grants.get(name).is_some_and(|granted| *granted >= access.into());
        certificate_name.is_some_and(has_grant) || has_grant(ANY_CERTIFICATE)
    }

    /// Returns the access list. That of a default log which was never restricted lets every certificate write.
    pub fn get_access_list(&self) -> AccessList {
        let create_open_list = || AccessList { grants: [(ANY_CERTIFICATE.to_owned(), Access::Write.into())].into() };
        self.access_list.cloned().unwrap_or_else(create_open_list)
    }
}

impl LogDescriptor {
    /// Returns the view of this log, in whichever state it is.
    pub fn get_view(&self) -> LogView<'_> {
        static CLOSED_LIST: AccessList = AccessList { grants: BTreeMap::new() };
        LogView {
            name: &self.name,
            log_id: self.log_id,
            routing: self.routing(),
            placements: &self.groups,
            retention: self.retention.unwrap_or_default(),
            first_group_id: self.log_id,
            hash_ranges: None,
            access_list: Some(self.access_list.as_ref().unwrap_or(&CLOSED_LIST)),
        }
    }

    fn has_replicas(&self) -> bool {
        matches!(self.state(), LogState::Starting | LogState::Active)
    }
}

impl Access {
    /// Returns the name that the CLI uses.
    pub fn get_short_name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Read => "read",
            Self::Write => "write",
        }
    }
}

/// Fails unless `name` can be the name of a log. Such a name is safe in a path, a URL and a metric's label.
pub fn validate_log_name(name: &str) -> Result<(), Error> {
    let is_valid = name.len() <= MAX_LOG_NAME_BYTES
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    if is_valid {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the log name {:?} is invalid: use 1 to {MAX_LOG_NAME_BYTES} characters of A-Z, a-z, 0-9, '.', '_' and '-', \
         starting with a letter or a digit",
        &name[..name.floor_char_boundary(2 * MAX_LOG_NAME_BYTES)]
    )))
}

/// Returns the name in a request's `log`, and the log ID if it is pinned.
pub fn parse_log_selector(selector: &str) -> (&str, Option<u32>) {
    if selector.is_empty() {
        return (DEFAULT_LOG_NAME, None);
    }
    let pinned = selector.split_once(LOG_ID_SEPARATOR).and_then(|(name, log_id)| Some((name, log_id.parse().ok()?)));
    pinned.map_or((selector, None), |(name, log_id)| (name, Some(log_id)))
}

impl ClusterMetadata {
    /// Returns the log that the top-level fields describe: the default log, or else `selected_log`.
    #[inline]
    pub fn get_default_log(&self) -> LogView<'_> {
        let selected = self.selected_log.as_ref();
        LogView {
            name: selected.map_or(DEFAULT_LOG_NAME, |log| &log.name),
            log_id: selected.map_or(0, |log| log.log_id),
            routing: selected.map_or(LogRouting::KeyOrGroup, SelectedLog::routing),
            placements: &self.groups,
            retention: self.retention.unwrap_or_default(),
            first_group_id: 0,
            hash_ranges: self.hash_ranges.as_ref(),
            access_list: self.access_list.as_ref(),
        }
    }

    /// Returns the active log that `selector`, the `log` of a request, selects. Allocates only on failure.
    #[inline]
    pub fn find_log(&self, selector: &str) -> Result<LogView<'_>, Error> {
        if selector.is_empty() { Ok(self.get_default_log()) } else { self.find_log_by_name(selector) }
    }

    fn find_log_by_name(&self, selector: &str) -> Result<LogView<'_>, Error> {
        let (name, log_id) = parse_log_selector(selector);
        let default_log = self.get_default_log();
        if name == default_log.name && log_id.is_none_or(|log_id| log_id == default_log.log_id) {
            return Ok(default_log);
        }
        let is_selected = |log: &&LogDescriptor| log.name == name && log.state() == LogState::Active;
        let log = match log_id {
            Some(log_id) => self.find_log_descriptor(log_id).filter(is_selected),
            None => self.logs.iter().find(is_selected),
        };
        log.map(LogDescriptor::get_view).ok_or_else(|| self.explain_missing_log(name, log_id))
    }

    fn explain_missing_log(&self, name: &str, log_id: Option<u32>) -> Error {
        if let Err(error) = validate_log_name(name) {
            return error;
        }
        let is_being_created = |log: &LogDescriptor| log.name == name && log.state() < LogState::Active;
        let message = match log_id {
            // The caller has the ID from newer metadata.
            Some(id) if id >= self.next_group_id || self.find_log_descriptor(id).is_some_and(is_being_created) => {
                let message = format!("metadata version {} does not have log {name} with ID {id} yet", self.version);
                return Error::not_applied(ErrorCode::Unavailable, message);
            }
            Some(id) => format!("log {name} with ID {id} has been deleted; a later log of that name is another log"),
            None if !self.allows_format_version(FormatVersion::V3) => {
                return Error::upgrade_not_finalized(&format!("log {name}"), FormatVersion::V3);
            }
            None if self.logs.iter().any(is_being_created) => {
                format!("the creation of log {name} has not finished; if it was interrupted, repeat it")
            }
            None => format!("log {name} does not exist; `twinlog log list` prints the logs"),
        };
        Error::not_applied(ErrorCode::UnknownLog, message)
    }

    /// Returns the named log `log_id`, in whichever state it is.
    pub fn find_log_descriptor(&self, log_id: u32) -> Option<&LogDescriptor> {
        self.logs.binary_search_by_key(&log_id, |log| log.log_id).ok().map(|index| &self.logs[index])
    }

    /// Like [`Self::find_log_descriptor`], for a change.
    pub fn find_log_descriptor_mut(&mut self, log_id: u32) -> Option<&mut LogDescriptor> {
        self.logs.binary_search_by_key(&log_id, |log| log.log_id).ok().map(|index| &mut self.logs[index])
    }

    /// Returns the logs that have replicas, in the order of their IDs.
    pub fn list_logs(&self) -> impl Iterator<Item = LogView<'_>> {
        let named_logs = self.logs.iter().filter(|log| log.has_replicas()).map(LogDescriptor::get_view);
        std::iter::once(self.get_default_log()).chain(named_logs)
    }

    /// Returns the log that has replicas of the group `group_id`.
    #[inline]
    pub fn find_log_of_group(&self, group_id: u32) -> Option<LogView<'_>> {
        if (group_id as usize) < self.groups.len() {
            return Some(self.get_default_log());
        }
        let log = self.logs[..self.logs.partition_point(|log| log.log_id <= group_id)].last()?;
        Some(log.get_view()).filter(|view| log.has_replicas() && view.get_group_ids().contains(&group_id))
    }

    /// Returns whether `group_id` has been allocated, and no node may have a replica of it.
    pub fn is_deleted_group(&self, group_id: u32) -> bool {
        group_id < self.next_group_id && self.find_log_of_group(group_id).is_none()
    }

    /// Returns how a client knows the group `group_id`, such as "group 3 of log orders".
    pub fn describe_group(&self, group_id: u32) -> String {
        match self.find_log_of_group(group_id) {
            Some(log) if log.log_id != 0 => format!("group {} of log {}", group_id - log.first_group_id, log.name),
            None if self.is_deleted_group(group_id) => "a group of a deleted log".to_owned(),
            _ => format!("group {group_id}"),
        }
    }

    /// Returns the placement of the group `group_id` of any log.
    #[inline]
    pub fn get_placement(&self, group_id: u32) -> Option<GroupPlacement> {
        let log = self.find_log_of_group(group_id)?;
        log.placements.get((group_id - log.first_group_id) as usize).copied()
    }

    /// Replaces the placement of the group `group_id`, if it has one.
    pub fn set_placement(&mut self, group_id: u32, placement: GroupPlacement) {
        let Some(first_group_id) = self.find_log_of_group(group_id).map(|log| log.first_group_id) else { return };
        let placements = match self.find_log_descriptor_mut(first_group_id) {
            Some(log) => &mut log.groups,
            None => &mut self.groups,
        };
        placements[(group_id - first_group_id) as usize] = placement;
    }

    /// Returns the ID and the placement of each group of each log, in ascending order. The IDs can have gaps.
    pub fn list_placements(&self) -> impl Iterator<Item = (u32, GroupPlacement)> {
        self.list_logs().flat_map(|log| log.get_group_ids().zip(log.placements.iter().copied()))
    }

    /// Returns the storage ID of `node_id` in the initial registers of the log `log_id`. A named log has none once it
    /// is active.
    pub fn get_initial_storage_id(&self, log_id: u32, node_id: u32) -> Option<u64> {
        match log_id {
            0 => Some(self.find_node(node_id)?.initial_storage_id),
            _ => self.find_log_descriptor(log_id)?.initial_storage_ids.get(&node_id).copied(),
        }
    }

    /// Returns the number of groups of all logs.
    pub fn count_groups(&self) -> usize {
        self.list_logs().map(|log| log.placements.len()).sum()
    }

    /// Returns the retention policy of the log of the group `group_id`.
    pub fn get_retention(&self, group_id: u32) -> RetentionPolicy {
        self.find_log_of_group(group_id).map(|log| log.retention).unwrap_or_default()
    }

    /// Returns this metadata reduced to the log `selector`, which its top-level fields then describe.
    pub fn select_log(&self, selector: &str) -> Result<Self, Error> {
        let log = self.find_log(selector)?;
        let hash_ranges = match log.routing {
            LogRouting::Key => Some(HashRangeMap::create_even(log.get_group_count())),
            LogRouting::KeyOrGroup | LogRouting::Group => log.hash_ranges.cloned(),
        };
        let generations = self.generations.range(log.get_group_ids());
        Ok(Self {
            nodes: self.nodes.clone(),
            groups: log.placements.to_vec(),
            hash_ranges,
            retention: Some(log.retention),
            generations: generations.map(|(id, generation)| (id - log.first_group_id, *generation)).collect(),
            access_list: log.access_list.cloned(),
            logs: Vec::new(),
            selected_log: Some(SelectedLog { name: log.name.into(), log_id: log.log_id, routing: log.routing.into() }),
            ..*self
        })
    }

    /// Copies what `predecessor` knows about logs and this metadata has lost, and returns whether there was any. No
    /// edit frees a group ID, returns a log to an earlier state or unsets the default log's access list.
    pub(crate) fn restore_dropped_logs(&mut self, predecessor: &Self) -> bool {
        let mut has_changed = self.next_group_id < predecessor.next_group_id;
        for known_log in &predecessor.logs {
            if known_log.log_id >= self.next_group_id {
                self.logs.push(known_log.clone());
            } else if let Some(log) = self.find_log_descriptor_mut(known_log.log_id)
                && log.state() < known_log.state()
            {
                log.clone_from(known_log);
                has_changed = true;
            }
        }
        self.next_group_id = self.next_group_id.max(predecessor.next_group_id);
        if self.access_list.is_none() && predecessor.access_list.is_some() {
            self.access_list.clone_from(&predecessor.access_list);
            has_changed = true;
        }
        has_changed
    }
}
