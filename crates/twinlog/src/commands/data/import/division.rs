//! Divides an input among the groups, for an import without `--group`. It checks every line before any is appended.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::sync::Arc;

use anyhow::{Context, ensure};
use twinlog_client::ClusterMetadata;

use super::destination::Destination;
use super::input::check_line;
use super::lines::LineReader;
use super::open_amounts::check_open_amounts;
use crate::commands::data::record_format::{InputLine, parse_json_line};

/// The only field of the closing line of a scan that the division needs.
#[derive(serde::Deserialize)]
struct ScanEndGroup {
    group: u64,
}

struct Router {
    /// That of the last line.
    destination: Destination,
    allow_partial_appends: bool,
    /// True if the last line does not end its append.
    is_inside_append: bool,
}

impl Router {
    fn route_line(&mut self, text: &[u8]) -> anyhow::Result<u32> {
        let (line, metadata) = (parse_json_line(text)?, &self.destination.metadata);
        let group = match &line {
            InputLine::Record(line) => {
                let find_group = || metadata.find_group(&line.record.key).filter(|_| !line.record.key.is_empty());
                line.group
                    .or_else(|| find_group().map(u64::from))
                    .context("it has neither group nor key: pass --group")?
            }
            InputLine::ScanEnd { .. } => serde_json::from_slice::<ScanEndGroup>(text)?.group,
        };
        let group_count = metadata.get_group_count() as u64;
        ensure!(group < group_count, "its group is {group}, but this cluster has {group_count} groups");
        let previous_group = std::mem::replace(&mut self.destination.group, group as u32);
        let was_inside_append = std::mem::take(&mut self.is_inside_append);
        if let InputLine::Record(line) = &line {
            // The lines of an export keep their groups, so each group checks their appends itself.
            self.is_inside_append = line.group.is_none() && line.last_in_append == Some(false);
            ensure!(
                !was_inside_append || previous_group == self.destination.group || self.allow_partial_appends,
                "its key maps to group {group}, but its append has started in group {previous_group}: pass \
                 --allow-partial-appends to divide that append"
            );
            check_line(line, Some(&self.destination))?;
        }
        Ok(self.destination.group)
    }
}

/// Returns a temporary file for each group that `input` has lines for, in ascending order of group.
pub fn divide_input(
    input: File,
    metadata: Arc<ClusterMetadata>,
    source_group_count: Option<u64>,
    allow_partial_appends: bool,
) -> anyhow::Result<Vec<(u32, File)>> {
    let describe_failure =
        || format!("cannot write a temporary file in {}: set TMPDIR", std::env::temp_dir().display());
    let destination = Destination { group: 0, metadata, source_group_count };
    let mut router = Router { destination, allow_partial_appends, is_inside_append: false };
    let (mut lines, mut writers) = (LineReader::new(input), BTreeMap::new());
    while lines.peek_line()?.is_some() {
        let line_number = lines.get_line_count() + 1;
        let text = lines.consume_line();
        if text.is_empty() {
            continue;
        }
        let group = router.route_line(text);
        let writer = match writers
            .entry(group.with_context(|| format!("no line is appended: line {line_number} is invalid"))?)
        {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(BufWriter::new(tempfile::tempfile().with_context(describe_failure)?)),
        };
        writer.write_all(text).and_then(|()| writer.write_all(b"\n")).with_context(describe_failure)?;
    }
    let finish_file = |(group, writer): (u32, BufWriter<File>)| {
        let mut file = writer.into_inner().with_context(describe_failure)?;
        file.rewind()?;
        check_open_amounts(&file).with_context(|| format!("among the lines for group {group}"))?;
        Ok((group, file))
    };
    writers.into_iter().map(finish_file).collect()
}
