//! Reads of records that never wait for the disk.

use twinlog_state_machine::RecordPage;

use super::group_log::GroupLog;
use crate::ReadLimits;
use crate::collector::RecordCollector;

impl GroupLog {
    /// Returns the applied records from `offset`, or `None` unless that offset is retained and in memory.
    pub fn read_recent_records(&self, offset: u64, limits: ReadLimits) -> Option<RecordPage> {
        let is_retained = (self.get_readable_offset(offset)..self.get_state().get_next_offset()).contains(&offset);
        let mut collector = RecordCollector::new(offset, limits);
        (is_retained && self.collect_records(&mut collector)).then_some(collector.records)
    }
}
