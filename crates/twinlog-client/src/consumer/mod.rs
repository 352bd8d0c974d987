//! One stream of the records of many groups.

mod feed;
mod merger;
mod position;
mod reads;

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::{self, StreamExt};
use prost::Message;
use twinlog_proto::limits::MAX_REPLY_BYTES;

use self::merger::Merger;
use crate::{Client, CommitCursorRequest, ConsumeRequest, ConsumedPage, Error, GroupPosition};

const MAX_CONCURRENT_COMMITS: usize = 4096;

/// The committed records of a set of groups. Those of one group come in offset order, without gaps or repeats.
///
/// Leaders push their commits, as far as the consumer is polled. It waits through any outage, and an unavailable group
/// does not delay the others. It ends with a permanent error, such as `OFFSET_OUT_OF_RANGE` or `GENERATION_MISMATCH`.
///
/// ```no_run
/// # use twinlog_client::*;
/// # async fn run_example(client: Client) -> Result<(), Error> {
/// let mut consumer = client.consume(ConsumeRequest { cursor: "billing".into(), ..ConsumeRequest::default() })?;
/// loop {
///     for page in consumer.receive_records().await? {
///         println!("group {}: {} records", page.get_next_position().group, page.records.len());
///     }
///     consumer.commit_cursor().await?;
/// }
/// # }
/// ```
pub struct Consumer {
    client: Client,
    cursor_name: String,
    merger: Result<Merger, Error>,
    /// By group, the positions after the pages that were returned since the last commit.
    uncommitted_positions: foldhash::HashMap<u32, GroupPosition>,
}

impl Consumer {
    pub(crate) fn new(client: Client, mut request: ConsumeRequest) -> Result<Self, Error> {
        let metadata = client.get_metadata();
        let log = metadata.find_log(&request.log).ok().filter(|log| log.log_id == client.get_log_id());
        let log = log.ok_or_else(|| {
            let (requested_log, own_log) = (&request.log, client.get_log_name());
            Error::invalid_argument(format!("log is {requested_log:?}, but this client uses log {own_log}"))
        })?;
        if request.from_time > 0 && request.last_records.is_some() {
            return Err(Error::invalid_argument("from_time and last_records are both set: use one of them"));
        }
        let mut groups = BTreeSet::new();
        if let Some(position) = request.positions.iter().find(|position| !groups.insert(position.group)) {
            return Err(Error::invalid_argument(format!("positions has group {} more than once", position.group)));
        }
        groups.extend(&request.groups);
        if groups.is_empty() {
            groups.extend(0..log.get_group_count());
        }
        log.get_group_id(groups.last().copied().unwrap_or(0))?;
        request.groups = groups.into_iter().collect();
        Ok(Self {
            cursor_name: request.cursor.clone(),
            merger: Ok(Merger::new(client.clone(), request)),
            client,
            uncommitted_positions: Default::default(),
        })
    }

    /// Waits for the next pages. The first one of each group has no records, and tells where the group starts. Every other
    /// one ends with a whole append. If this future is dropped, the next call continues without a gap.
    pub async fn receive_records(&mut self) -> Result<Vec<ConsumedPage>, Error> {
        self.receive_records_up_to(usize::MAX).await
    }

    /// Like [`Self::receive_records`], but returns at most `max_records`, and so can end inside an append.
    pub async fn receive_records_up_to(&mut self, max_records: usize) -> Result<Vec<ConsumedPage>, Error> {
        let merger = self.merger.as_mut().map_err(|error| error.clone())?;
        let queue = match merger.wait_for_pages().await {
            Ok(queue) => queue,
            Err(error) => {
                self.merger = Err(error.clone());
                return Err(error);
            }
        };
        let mut pages = Vec::with_capacity(queue.len());
        let (mut remaining_count, mut byte_count) = (max_records, 0);
        while remaining_count > 0
            && let Some(mut page) = queue.pop_front()
        {
            // The pages must fit into one gRPC message.
            byte_count += page.encoded_len();
            if byte_count > MAX_REPLY_BYTES && !pages.is_empty() {
                queue.push_front(page);
                break;
            }
            if page.records.len() > remaining_count {
                let records = page.records.split_off(remaining_count);
                let starts_inside_append = !page.records[remaining_count - 1].last_in_append;
                let rest = ConsumedPage { records, starts_inside_append, ..page };
                page.next_offset = rest.records[0].offset;
                queue.push_front(rest);
            }
            remaining_count -= page.records.len();
            let position = page.get_next_position();
            self.uncommitted_positions.insert(position.group, position);
            pages.push(page);
        }
        Ok(pages)
    }

    /// Moves the request's `cursor` past every page that this consumer has returned. That is one write in each group whose
    /// position has changed. After an error, the next call repeats those that have failed.
    pub async fn commit_cursor(&mut self) -> Result<(), Error> {
        if self.cursor_name.is_empty() {
            return Err(Error::invalid_argument("the consumer's request has no cursor"));
        }
        let (client, name) = (&self.client, &self.cursor_name);
        let positions: Vec<_> = self.uncommitted_positions.values().copied().collect();
        let commits = stream::iter(positions).map(|GroupPosition { group, offset, generation }| async move {
            let request = CommitCursorRequest { group, name: name.clone(), offset, generation, ..Default::default() };
            client.commit_cursor(request).await.map(|_| group)
        });
        let mut results = commits.buffer_unordered(MAX_CONCURRENT_COMMITS);
        let mut first_error = None;
        while let Some(result) = results.next().await {
            match result {
                Ok(group) => drop(self.uncommitted_positions.remove(&group)),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        first_error.map_or(Ok(()), Err)
    }

    /// Returns the groups whose leader has not answered within the client's timeout, with the cause.
    pub fn list_stalled_groups(&self) -> BTreeMap<u32, &Error> {
        self.merger.iter().flat_map(Merger::list_failures).collect()
    }

    /// Returns about how much memory the consumer takes while it is behind.
    pub fn estimate_memory_bytes(&self) -> usize {
        self.merger.as_ref().map_or(0, Merger::estimate_memory_bytes)
    }
}
