//! The changes of an account for a statement whose time range the cluster has trimmed.

use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, ready};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use twinlog_client::{AccountChanges, ChangeSource, GetRequest, require_balance, undo_change};
use twinlog_proto::v1::{Change, Error, ErrorCode, Record};

use super::archived_log::{ArchivedLog, check_generation};
use super::index::TimeRange;
use super::reader::ArchiveReader;
use super::search::TrimmedArchiveError;

type Pages = BoxStream<'static, Result<Vec<Change>>>;

impl ChangeSource for ArchivedLog {
    fn read_changes<'a>(
        &'a self,
        group: u32,
        key: &'a Bytes,
        times: Range<u64>,
    ) -> BoxFuture<'a, Result<AccountChanges, Error>> {
        async move {
            match self.client.read_changes(group, key, times.clone()).await {
                Err(error) if error.code() == ErrorCode::OffsetOutOfRange && self.has_backups() => {
                    self.read_trimmed_changes(group, key, times).await.map_err(convert_error)
                }
                result => result,
            }
        }
        .boxed()
    }
}

impl ArchivedLog {
    async fn read_trimmed_changes(&self, group: u32, key: &Bytes, times: Range<u64>) -> Result<AccountChanges> {
        // Retention could overtake a read of the cluster that starts at its first record.
        let reader = self.open_reader(group).await?.extend_to_last_record().await?;
        let mut pages = self.read_pages(&reader, key, times.clone()).await?;
        let first_page = find_next_page(&mut pages).await?;
        let opening_balance = match get_first_record(&first_page) {
            Some(record) if record.delta.is_some() => undo_change(record)?,
            _ => self.read_balance_before(&reader, key, times.start).await?,
        };
        let pages = stream::once(ready(Ok(first_page))).chain(pages.map_err(convert_error)).boxed();
        Ok(AccountChanges { opening_balance, pages })
    }

    /// Returns the changes in `times`, oldest first: those of `reader`, and then those of the cluster.
    async fn read_pages(&self, reader: &ArchiveReader, key: &Bytes, times: Range<u64>) -> Result<Pages> {
        let min_offset = reader.log_start.offset;
        let (generation, later_pages) =
            self.client.read_changes_from_offset(reader.group, key, times.clone(), min_offset).await?;
        check_generation(reader, generation)?;
        let earlier_pages = reader.read_oldest_first(key.clone(), TimeRange::LogicalTimes(times)).await?;
        Ok(earlier_pages.chain(later_pages.err_into()).boxed())
    }

    /// The cluster must have no change of `key` before `time` that `reader` lacks.
    async fn read_balance_before(&self, reader: &ArchiveReader, key: &Bytes, time: u64) -> Result<Option<i64>> {
        // This spares a dormant account the files since its last change.
        let mut reply =
            self.client.get(GetRequest { group: Some(reader.group), ..GetRequest::new([key.clone()]) }).await?;
        check_generation(reader, reply.header.unwrap_or_default().generation)?;
        let latest_record = reply.results.pop().and_then(|result| result.record);
        if let Some(record) = latest_record.filter(|record| record.logical_time < time) {
            return Ok(require_balance(&record)?);
        }
        let mut earlier_pages = reader.read_newest_first(key.clone(), TimeRange::LogicalTimes(0..time));
        let trim_error = match find_next_page(&mut earlier_pages).await {
            Ok(page) => return Ok(get_first_record(&page).map_or(Ok(None), require_balance)?),
            Err(error) if error.is::<TrimmedArchiveError>() => error,
            Err(error) => return Err(error),
        };
        match get_first_record(&find_next_page(&mut self.read_pages(reader, key, time..u64::MAX).await?).await?) {
            None => Ok(None),
            Some(record) if record.delta.is_some() => Ok(undo_change(record)?),
            Some(_) => Err(trim_error),
        }
    }
}

/// Returns the next page with a change, or an empty one at the end.
async fn find_next_page(pages: &mut Pages) -> Result<Vec<Change>> {
    Ok(pages.try_filter(|page| ready(!page.is_empty())).try_next().await?.unwrap_or_default())
}

fn get_first_record(page: &[Change]) -> Option<&Record> {
    page.first()?.record.as_ref()
}

/// An archive that cannot supply the trimmed records leaves the range as unreadable as it is in the cluster.
fn convert_error(error: anyhow::Error) -> Error {
    error.downcast().unwrap_or_else(|error| Error::not_applied(ErrorCode::OffsetOutOfRange, format!("{error:#}")))
}
