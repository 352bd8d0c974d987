//! The point at which the cluster's part of a history ends, and the archive's begins.

use anyhow::Result;
use twinlog_client::{Client, ErrorCode, ReadRequest};

use super::index::{GroupIndex, RecordId};
use crate::catalog::Backup;

/// Retention can overtake the read of a group's first record.
const MAX_START_READ_COUNT: usize = 10;

/// Where the retained log of a group starts. The archive answers for the offsets below.
#[derive(Clone, Debug)]
pub struct LogStart {
    pub cluster_id: u64,
    pub generation: u64,
    pub offset: u64,
    /// The record at `offset`, unless the group is trimmed to its end.
    pub first_record: Option<RecordId>,
}

impl LogStart {
    /// Returns whether the cluster's log is known to have all records of `index`, which is of `backup`.
    pub(super) fn is_log_of(&self, backup: &Backup, index: &GroupIndex) -> bool {
        (backup.get_descriptor().cluster_id, index.progress.generation) == (self.cluster_id, self.generation)
    }

    /// Asks the leader of `group`.
    pub async fn fetch_from_cluster(client: &Client, group: u32) -> Result<Self> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let offset = client.get_offset_range(group).await?.start;
            let reply = match client
                .read(ReadRequest { group, from_offset: offset, max_records: 1, ..Default::default() })
                .await
            {
                Err(error) if error.code() == ErrorCode::OffsetOutOfRange && attempt_count < MAX_START_READ_COUNT => {
                    continue;
                }
                result => result?,
            };
            return Ok(Self {
                cluster_id: client.get_metadata().cluster_id,
                generation: reply.header.unwrap_or_default().generation,
                offset,
                first_record: reply.records.first().filter(|record| record.offset == offset).map(RecordId::from),
            });
        }
    }
}
