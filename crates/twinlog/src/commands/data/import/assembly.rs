//! Joins the lines of an input into the appends that they came from, and limits the batches that hold those.

use anyhow::{anyhow, ensure};
use twinlog_client::limits::{MAX_APPEND_BYTES, MAX_APPEND_RECORDS};

use super::boundaries::{Boundaries, BoundaryDetector};
use super::fields::RecordLine;

/// A batch of this size takes no further append.
const TARGET_BATCH_BYTES: usize = MAX_APPEND_BYTES / 4;
pub const PARTIAL_APPEND_ADVICE: &str = "correct the input, or pass --allow-partial-appends to ignore last_in_append";

/// Which lines an input may have.
#[derive(Clone, Copy)]
pub struct InputOptions {
    /// A line that names another group is refused.
    pub required_group: Option<u32>,
    /// Treats each line as an append of its own.
    pub allow_partial_appends: bool,
}

/// The size of the records of one request.
#[derive(Clone, Copy, Default)]
pub struct BatchSize {
    pub record_count: usize,
    byte_count: usize,
}

impl BatchSize {
    pub fn measure_lines(lines: &[RecordLine]) -> Self {
        Self { record_count: lines.len(), byte_count: lines.iter().map(RecordLine::get_byte_count).sum() }
    }

    pub fn add_size(&mut self, other: Self) {
        self.record_count += other.record_count;
        self.byte_count += other.byte_count;
    }

    /// Returns whether a request can hold both.
    pub fn can_add(self, other: Self) -> bool {
        self.record_count + other.record_count <= MAX_APPEND_RECORDS
            && self.byte_count + other.byte_count <= MAX_APPEND_BYTES
    }

    pub fn is_full(self) -> bool {
        self.record_count >= MAX_APPEND_RECORDS || self.byte_count >= TARGET_BATCH_BYTES
    }
}

/// Takes the lines of one input, in order.
pub struct AppendAssembler {
    options: InputOptions,
    detector: BoundaryDetector,
    /// The append whose last line has not been read.
    open_append: Vec<RecordLine>,
    open_size: BatchSize,
}

impl AppendAssembler {
    pub fn new(options: InputOptions) -> Self {
        Self {
            options,
            detector: BoundaryDetector::default(),
            open_append: Vec::new(),
            open_size: BatchSize::default(),
        }
    }

    /// Takes a record, or `None` for the closing line of a scan. Calls `take_append` for each append that it ends.
    pub fn push_line(
        &mut self,
        line: Option<RecordLine>,
        mut take_append: impl FnMut(&mut Vec<RecordLine>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Some(line) = line else {
            // That line confirms that no record is missing.
            self.detector = BoundaryDetector::default();
            return self.close_append(take_append);
        };
        let boundaries = self.check_line(&line)?;
        if boundaries.starts_append {
            self.close_append(&mut take_append)?;
        }
        let size = BatchSize::measure_lines(std::slice::from_ref(&line));
        self.open_append.push(line);
        ensure!(
            self.open_size.can_add(size),
            "the append that starts at line {} exceeds the limit of {MAX_APPEND_RECORDS} records or \
             {MAX_APPEND_BYTES} bytes: {PARTIAL_APPEND_ADVICE}",
            self.open_append[0].end.line_count
        );
        self.open_size.add_size(size);
        if boundaries.ends_append { self.close_append(take_append) } else { Ok(()) }
    }

    /// Takes a line that an earlier run has accepted.
    pub fn skip_line(&mut self, line: &RecordLine) {
        let _accepted_earlier = self.detector.classify_line(line);
    }

    /// Fails if the input cannot end here.
    pub fn check_end(&self) -> anyhow::Result<()> {
        ensure!(
            self.open_append.is_empty(),
            "the input ends inside the append that starts at line {}: {PARTIAL_APPEND_ADVICE}",
            self.open_append[0].end.line_count
        );
        Ok(())
    }

    fn check_line(&mut self, line: &RecordLine) -> anyhow::Result<Boundaries> {
        let line_number = line.end.line_count;
        if let Some((group, required_group)) = line.group.zip(self.options.required_group) {
            ensure!(
                group == required_group,
                "line {line_number} is invalid: its group is {group}, but --group is {required_group}: pass \
                 --allow-other-groups to append the records of another group"
            );
        }
        if self.options.allow_partial_appends {
            return Ok(Boundaries { starts_append: true, ends_append: true });
        }
        let result = self.detector.classify_line(line);
        result.map_err(|error| anyhow!("before line {line_number}, {error}: {PARTIAL_APPEND_ADVICE}"))
    }

    fn close_append(
        &mut self,
        take_append: impl FnOnce(&mut Vec<RecordLine>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        if !self.open_append.is_empty() {
            take_append(&mut self.open_append)?;
            self.open_append.clear();
            self.open_size = BatchSize::default();
        }
        Ok(())
    }
}
