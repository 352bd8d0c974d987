//! The reply to a read, which the driver builds on another thread than the shard's.

use bytes::Bytes;
use twinlog_proto::v1 as api;
use twinlog_proto::v1::call_reply::Result as Reply;
use twinlog_state_machine::{IndexValue, OutboxCredit, RecordPage, ReplySize};

pub(crate) struct UnbuiltPage {
    request: api::ReadRequest,
    /// Without its records.
    reply: api::ReadReply,
    page: RecordPage,
}

impl UnbuiltPage {
    pub(super) fn new(request: api::ReadRequest, reply: api::ReadReply, page: RecordPage) -> Self {
        Self { request, reply, page }
    }

    /// Storage exceeds a limit only to complete the first append. A limit that the request sets itself cuts that append,
    /// and a default limit never does.
    pub(super) fn build_reply(self) -> api::ReadReply {
        let Self { request, mut reply, page } = self;
        let get_limit = |limit: u32| if limit == 0 { usize::MAX } else { limit as usize };
        let mut size = ReplySize::default();
        reply.records.reserve_exact(page.len());
        for record in page.iterate_records().take(get_limit(request.max_records)) {
            size.add_record(&record);
            let is_first = reply.records.is_empty();
            if record.offset >= reply.end_offset || !(is_first || size.is_within(get_limit(request.max_bytes))) {
                break;
            }
            reply.starts_inside_append |= is_first && !record.attributes.is_first_in_append;
            reply.incomplete = !record.attributes.is_last_in_append;
            reply.records.push(record.into());
        }
        for (offset, payment) in page.iterate_payments() {
            if let Ok(index) = reply.records.binary_search_by_key(&offset, |record| record.offset) {
                reply.records[index].payment = Some(payment);
            }
        }
        let first_offset = (page.get_next_offset() - page.len() as u64).min(reply.end_offset);
        reply.next_offset = reply.records.last().map_or(first_offset, |record| record.offset + 1);
        reply
    }
}

/// The reply to a call that can return many records.
pub struct UnbuiltReadReply(UnbuiltResult);

enum UnbuiltResult {
    Read(Box<UnbuiltPage>),
    Fetch(api::FetchReply, Vec<UnbuiltPage>),
    Get(api::GetReply, Vec<(Bytes, Option<IndexValue>)>),
    ListCredits(Box<api::ListCreditsReply>, Vec<OutboxCredit>),
}

impl UnbuiltReadReply {
    pub(super) fn from_page(page: UnbuiltPage) -> Self {
        Self(UnbuiltResult::Read(page.into()))
    }

    pub(super) fn from_fetch(reply: api::FetchReply, pages: Vec<UnbuiltPage>) -> Self {
        Self(UnbuiltResult::Fetch(reply, pages))
    }

    /// `values` has each key of the request with its value.
    pub(super) fn from_get(reply: api::GetReply, values: Vec<(Bytes, Option<IndexValue>)>) -> Self {
        Self(UnbuiltResult::Get(reply, values))
    }

    pub(super) fn from_credits(reply: api::ListCreditsReply, credits: Vec<OutboxCredit>) -> Self {
        Self(UnbuiltResult::ListCredits(reply.into(), credits))
    }

    pub fn build_call_reply(self, call_id: u64) -> api::CallReply {
        api::CallReply { id: call_id, result: Some(self.build_result()) }
    }

    pub fn build_result(self) -> Reply {
        match self.0 {
            UnbuiltResult::Read(page) => Reply::Read(page.build_reply()),
            UnbuiltResult::Fetch(reply, pages) => Reply::Fetch(api::FetchReply {
                pages: pages.into_iter().map(UnbuiltPage::build_reply).collect(),
                ..reply
            }),
            UnbuiltResult::Get(reply, values) => build_get_reply(reply, values),
            UnbuiltResult::ListCredits(mut reply, credits) => {
                reply.records = credits.iter().map(|credit| credit.to_record().into()).collect();
                Reply::ListCredits(reply)
            }
        }
    }
}

pub(super) fn build_get_reply(
    reply: api::GetReply,
    values: impl IntoIterator<Item = (Bytes, Option<IndexValue>)>,
) -> Reply {
    let results = values.into_iter().map(|(key, value)| api::KeyResult {
        record: value.and_then(IndexValue::into_record).map(|latest| latest.into_api_record(key)),
    });
    Reply::Get(api::GetReply { results: results.collect(), ..reply })
}
