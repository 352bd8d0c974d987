//! Answers for a key from the cluster, and from the archive as far as the cluster has trimmed its records.

use std::sync::Arc;

use anyhow::Result;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_client::Client;
use twinlog_proto::v1::{Change, Error, ErrorCode, HistoryReply, HistoryRequest, ReplyHeader};

use super::index::TimeRange;
use super::log_start::LogStart;
use super::reader::ArchiveReader;
use super::search::TrimmedArchiveError;
use crate::catalog::Backup;

/// A cluster with the archives of its backups. It reads those only for records that are trimmed.
#[derive(Clone)]
pub struct ArchivedLog {
    pub(super) client: Client,
    backups: Arc<[Backup]>,
}

impl ArchivedLog {
    /// `backups` are ordered from new to old. Without any, the answers are those of `client`.
    pub fn new(client: Client, backups: Vec<Backup>) -> Self {
        Self { client, backups: backups.into() }
    }

    pub(super) fn has_backups(&self) -> bool {
        !self.backups.is_empty()
    }

    pub(super) async fn open_reader(&self, group: u32) -> Result<ArchiveReader> {
        let log_start = LogStart::fetch_from_cluster(&self.client, group).await?;
        ArchiveReader::open(self.backups.clone(), group, log_start).await
    }

    /// Returns the pages of a history, newest first. The last one is `trimmed` if the time range starts before the archives.
    pub fn read_history(&self, request: HistoryRequest) -> BoxStream<'static, Result<HistoryReply>> {
        let read_page = async |state: Option<(Self, HistoryRequest, u64)>| {
            let Some((log, request, end_offset)) = state else { return anyhow::Ok(None) };
            let mut page = log.client.get_history(request.clone()).await?;
            let end_offset = page.changes.last().map_or(end_offset, get_offset);
            if page.trimmed && log.has_backups() {
                page.trimmed = false;
                let archived_pages =
                    stream::once(log.read_archived_history(request, page.header.unwrap_or_default(), end_offset));
                return Ok(Some((stream::iter([Ok(page)]).chain(archived_pages.try_flatten()).boxed(), None)));
            }
            let state =
                page.next_cursor.map(|cursor| (log, HistoryRequest { cursor: Some(cursor), ..request }, end_offset));
            Ok(Some((stream::iter([Ok(page)]).boxed(), state)))
        };
        stream::try_unfold(Some((self.clone(), request, u64::MAX)), read_page).try_flatten().boxed()
    }

    /// Returns the pages after the cluster's last one, which has `header`. Those have the changes from `end_offset` on.
    async fn read_archived_history(
        self,
        HistoryRequest { key, from_time, to_time, .. }: HistoryRequest,
        header: ReplyHeader,
        end_offset: u64,
    ) -> Result<BoxStream<'static, Result<HistoryReply>>> {
        let reader = self.open_reader(header.group).await?;
        check_generation(&reader, header.generation)?;
        let times = TimeRange::Timestamps(from_time..if to_time == 0 { u64::MAX } else { to_time });
        let create_page = move |result: Result<Vec<Change>>| {
            let page = HistoryReply { header: Some(header), ..HistoryReply::default() };
            match result {
                Ok(mut changes) => {
                    // A further trim can have passed changes of the cluster's pages.
                    changes.retain(|change| get_offset(change) < end_offset);
                    Ok(HistoryReply { changes, ..page })
                }
                Err(error) if error.is::<TrimmedArchiveError>() => Ok(HistoryReply { trimmed: true, ..page }),
                Err(error) => Err(error),
            }
        };
        Ok(reader.read_newest_first(key, times).map(create_page).boxed())
    }
}

fn get_offset(change: &Change) -> u64 {
    change.record.as_ref().map_or(0, |record| record.offset)
}

/// Fails unless `reader` continues the log of `generation`.
pub(super) fn check_generation(reader: &ArchiveReader, generation: u64) -> Result<(), Error> {
    if reader.log_start.generation == generation {
        return Ok(());
    }
    let message = format!("group {} has had a forced recovery during this read: start again", reader.group);
    Err(Error::not_applied(ErrorCode::GenerationMismatch, message))
}
