//! Sends the replies to calls.

use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::GroupId;
use twinlog_proto::v1::call_reply::Result as Reply;
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_state_machine::{IndexValue, RowKey};
use twinlog_storage::{RecordPage, StorageError};

use super::ShardContext;
use crate::calls::{Call, Caller, KeyLookupResult, convert_storage_error};
use crate::interface::{AdminReply, ClientId, Output};
use crate::read_reply::{UnbuiltPage, UnbuiltReadReply, build_get_reply};

/// The shard builds the reply to a get of up to this many keys, which then shares the message of other replies.
const MAX_BUILT_GET_KEYS: usize = 4;

impl ShardContext {
    /// Returns the refusal of a call for a group of which this node has no replica.
    pub(crate) fn create_no_replica_error(&self, group_id: GroupId) -> api::Error {
        let node_id = self.get_node_id().0;
        let hint =
            self.get_placement(group_id).and_then(|placement| placement.list_node_ids().find(|id| *id != node_id));
        api::Error::not_applied(ErrorCode::NotLeader, format!("node {node_id} has no replica of group {group_id}"))
            .with_leader_hint(hint)
    }

    pub fn create_caller(&self, client_id: Option<ClientId>, call_id: u64, timeout_ms: u32) -> Caller {
        let deadline = self.now.monotonic + Duration::from_millis(timeout_ms.into());
        Caller {
            client_id,
            call_id,
            arrived_at: self.now.monotonic,
            deadline,
            charged_bytes: 0,
            record_round: self.witness.get_waits().get_next_round(),
            has_prefetched_keys: false,
            is_redirectable: false,
            credit_wait_ms: 0,
        }
    }

    pub fn send_reply(&mut self, caller: Caller, mut reply: Reply) {
        self.calls.release_memory(caller);
        if let Reply::Error(error) = &mut reply {
            error.metadata_version = self.metadata.version;
            self.counters.failed_calls += 1;
        }
        let request_id = caller.call_id;
        match (caller.client_id, reply) {
            (Some(client_id), reply) => {
                let reply = api::CallReply { id: caller.call_id, result: Some(reply) };
                self.calls.add_reply(client_id, reply);
            }
            (None, reply) => {
                self.outputs.push(Output::AdminReply { request_id, reply: reply.try_into().map(AdminReply::Read) });
            }
        }
    }

    pub fn record_key_lookup(&mut self, caller: Caller) {
        self.stages.record_key_lookup(self.now.monotonic.duration_since(caller.arrived_at));
    }

    pub fn refuse_call(&mut self, caller: Caller, error: api::Error) {
        self.send_reply(caller, Reply::Error(error));
    }

    /// Answers a get with `result`, which is exact as of the applied index.
    pub fn finish_get(
        &mut self,
        group_id: GroupId,
        call: Call<api::GetRequest>,
        header: api::ReplyHeader,
        result: KeyLookupResult,
    ) {
        let log = self.storage.get_log(group_id).ok_or(StorageError::UnknownGroup(group_id));
        let (end_offset, mut values) = match log.and_then(|log| Ok((log.get_state().get_next_offset(), result?))) {
            Ok(result) => result,
            Err(error) => return self.refuse_call(call.caller, convert_storage_error(error).with_header(header)),
        };
        let system_keys = RowKey::list_for_get(&call.request);
        let system_keys = system_keys.iter().map(|key| Bytes::copy_from_slice(key.get_record_key()));
        let bindings = values.drain(values.len() - call.request.idempotency_keys.len()..);
        let outcomes = bindings.map(|value| match value {
            Some(IndexValue::Result(binding)) => binding.result.to_request_outcome(),
            _ => api::RequestOutcome::default(),
        });
        let reply =
            api::GetReply { header: Some(header), results: Vec::new(), end_offset, outcomes: outcomes.collect() };
        let values = call.request.keys.into_iter().chain(system_keys).zip(values);
        if values.size_hint().0 <= MAX_BUILT_GET_KEYS {
            self.send_reply(call.caller, build_get_reply(reply, values));
        } else {
            self.send_unbuilt_reply(call.caller, UnbuiltReadReply::from_get(reply, values.collect()));
        }
    }

    pub fn finish_read(
        &mut self,
        Call { caller, request }: Call<api::ReadRequest>,
        reply: api::ReadReply,
        result: Result<RecordPage, StorageError>,
    ) {
        let reply = match result {
            Ok(page) => UnbuiltPage::new(request, reply, page),
            Err(error) => {
                return self.refuse_call(caller, api::Error { header: reply.header, ..convert_storage_error(error) });
            }
        };
        self.send_unbuilt_reply(caller, UnbuiltReadReply::from_page(reply));
    }

    /// Leaves the records of a client's reply to another thread.
    pub fn send_unbuilt_reply(&mut self, caller: Caller, reply: UnbuiltReadReply) {
        let Some(client_id) = caller.client_id else { return self.send_reply(caller, reply.build_result()) };
        self.calls.release_memory(caller);
        self.outputs.push(Output::ReadReply { client_id, call_id: caller.call_id, reply: reply.into() });
    }
}
