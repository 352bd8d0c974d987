//! Selects the group of each imported append.
//!
//! An application finds a key either by its hash or in a group that it names. If the log has other groups than the
//! exported one, those differ, and the wrong choice would hide a balance. So an input that allows both is refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use twinlog_client::ClusterMetadata;

use super::assembly::PARTIAL_APPEND_ADVICE;
use super::fields::RecordLine;

const ROUTING_ADVICE: &str = "pass --routing group to keep the groups of the input, or --routing key to ignore them";

/// What selects the group of a record.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Routing {
    /// Its key, if it has one
    Key,
    /// Its field `group`, if it has one
    Group,
}

pub struct Router {
    metadata: Arc<ClusterMetadata>,
    routing: Option<Routing>,
    /// A line whose key has selected another group than in the exported log.
    moved_line_number: Option<u64>,
    /// A line whose key did not select its group in the exported log.
    pinned_line_number: Option<u64>,
}

impl Router {
    pub fn new(metadata: Arc<ClusterMetadata>, routing: Option<Routing>) -> Self {
        Self { metadata, routing, moved_line_number: None, pinned_line_number: None }
    }

    /// Calls `take_part` with each group of `append` and its lines. Only an exported append can have several groups,
    /// which happens if the log has other groups than the exported one.
    pub fn route_append(
        &mut self,
        append: &mut Vec<RecordLine>,
        mut take_part: impl FnMut(u32, &mut Vec<RecordLine>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let has_key = |line: &RecordLine| !line.record.key.is_empty();
        let mut select_group = |line: &RecordLine| {
            self.route_line(line).with_context(|| format!("line {} is invalid", line.end.line_count))
        };
        // The records without a key follow the first one that has one.
        let first_group = select_group(append.iter().find(|line| has_key(line)).unwrap_or(&append[0]))?;
        if append.len() == 1 {
            return take_part(first_group, append);
        }
        let mut parts = BTreeMap::<u32, Vec<RecordLine>>::new();
        for line in append.drain(..) {
            let group = if has_key(&line) { select_group(&line)? } else { first_group };
            ensure!(
                group == first_group || line.offset.is_some(),
                "line {} is invalid: its append has records for the groups {first_group} and {group}: {PARTIAL_APPEND_ADVICE}",
                line.end.line_count
            );
            parts.entry(group).or_default().push(line);
        }
        parts.iter_mut().try_for_each(|(group, lines)| take_part(*group, lines))
    }

    fn route_line(&mut self, line: &RecordLine) -> anyhow::Result<u32> {
        let key = &line.record.key;
        let key_group = if key.is_empty() { None } else { self.metadata.find_group(key) };
        let (key_group, named_group) = match (key_group, line.group) {
            (Some(key_group), Some(named_group)) => (key_group, named_group),
            (Some(group), None) | (None, Some(group)) => return Ok(group),
            (None, None) if key.is_empty() => bail!("it has neither a key nor a group"),
            (None, None) => bail!("it has no group, and the log is routed by group"),
        };
        let routing = match (self.routing, line.is_routed_by_key) {
            (Some(routing), _) => routing,
            (None, Some(false)) => {
                self.pinned_line_number = Some(line.end.line_count);
                Routing::Group
            }
            (None, _) if key_group == named_group => Routing::Key,
            (None, Some(true)) => {
                self.moved_line_number = Some(line.end.line_count);
                Routing::Key
            }
            (None, None) => {
                bail!("its group is {named_group}, but its key selects group {key_group}: {ROUTING_ADVICE}")
            }
        };
        if let Some((moved_line_number, pinned_line_number)) = self.moved_line_number.zip(self.pinned_line_number) {
            bail!(
                "the key of line {moved_line_number} selects another group than in the exported log, and that log had \
                 the key of line {pinned_line_number} in a group that its writer chose: {ROUTING_ADVICE}"
            );
        }
        Ok(if routing == Routing::Key { key_group } else { named_group })
    }
}
