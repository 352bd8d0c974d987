//! Stores the pages of a scan, any of which can replace records of earlier ones, until its end.

use std::collections::HashMap;
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;

use anyhow::Context;
use bytes::Bytes;
use prost::Message;
use tempfile::SpooledTempFile;
use twinlog_client::{Record, ScanReply};

/// The pages move to a temporary file beyond this size.
const MAX_MEMORY_BYTES: usize = 16 << 20;

pub struct PageSpool {
    file: SpooledTempFile,
    /// The byte ranges of the pages of each group.
    page_ranges: HashMap<u32, Vec<Range<u64>>>,
}

impl PageSpool {
    pub fn new() -> Self {
        Self { file: SpooledTempFile::new(MAX_MEMORY_BYTES), page_ranges: HashMap::new() }
    }

    pub fn write_page(&mut self, group: u32, records: Vec<Record>) -> anyhow::Result<()> {
        let bytes = ScanReply { records, ..ScanReply::default() }.encode_to_vec();
        let start = self.file.seek(SeekFrom::End(0))?;
        self.page_ranges.entry(group).or_default().push(start..start + bytes.len() as u64);
        let describe_failure =
            || format!("cannot write a temporary file in {}: set TMPDIR", std::env::temp_dir().display());
        self.file.write_all(&bytes).with_context(describe_failure)
    }

    /// Removes the pages of `group`, and returns them in order.
    pub fn take_pages(&mut self, group: u32) -> impl Iterator<Item = anyhow::Result<Vec<Record>>> {
        self.page_ranges.remove(&group).into_iter().flatten().map(|range| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            self.file.seek(SeekFrom::Start(range.start))?;
            self.file.read_exact(&mut bytes).context("cannot read a temporary file")?;
            Ok(ScanReply::decode(Bytes::from(bytes))?.records)
        })
    }
}
