//! Serves gets and reads once the leader has proven that it is current (R8).

use std::time::Duration;

use smallvec::SmallVec;
use twinlog_consensus::{ReadRound, ReadStatus};
use twinlog_proto::limits::{DEFAULT_READ_BYTES, DEFAULT_READ_RECORDS, MAX_REPLY_BYTES};
use twinlog_proto::v1::call::Request;
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_state_machine::{IndexKey, IndexQuery, RowKey};
use twinlog_storage::{Lookup, ReadLimits, RecordLimits, StartTime, StorageError};

use crate::background::BackgroundTask;
use crate::calls::{Call, Caller, DiskRead, LongPoll, UnconfirmedRead, convert_storage_error};
use crate::context::ShardContext;
use crate::group::Group;

/// A long poll is never cut below this duration, so that an overloaded node does not get each one again at every tick.
const MIN_LONG_POLL_DURATION: Duration = Duration::from_secs(1);
/// The CPU time of a reply to a long poll, most of which is its send.
const LONG_POLL_REPLY_TIME: Duration = Duration::from_micros(20);
const LONG_POLLS_PER_TURN: usize = 8;

impl Group {
    pub(super) fn start_read(&mut self, context: &mut ShardContext, call: Call) {
        let read_round = self.start_leadership_proof(context, call.caller);
        self.calls.queue_for_confirmation(UnconfirmedRead { read_round, call });
    }

    pub(super) fn start_leadership_proof(&mut self, context: &mut ShardContext, caller: Caller) -> ReadRound {
        if self.is_solo() && !self.relies_on_echoes(context) {
            context.witness.get_waits_mut().require_round(self.id, caller.record_round);
        }
        self.replica.start_read().expect("only a leader serves calls")
    }

    /// Returns whether the leader was current after the call of `caller` arrived, and otherwise requests that proof.
    pub(super) fn check_leadership_proof(&self, context: &mut ShardContext, caller: &Caller, round: ReadRound) -> bool {
        self.replica.get_read_status(round) == ReadStatus::Confirmed
            && (!self.is_solo()
                || self.replica.is_read_echoed(round)
                || (!self.relies_on_echoes(context)
                    && context.witness.get_waits_mut().require_round(self.id, caller.record_round)))
    }

    /// Serves the reads that have their proof, and the long polls whose record has committed.
    pub(super) fn serve_confirmed_reads(&mut self, context: &mut ShardContext) {
        while let Some(read) = self.calls.get_oldest_unconfirmed_read()
            && self.check_leadership_proof(context, &read.call.caller, read.read_round)
            && let Some(Call { caller, request }) = self.calls.pop_unconfirmed_read()
        {
            match request {
                _ if self.is_locked_for_restore() && !request.is_leader_query() => {
                    self.reject_during_restore(context, caller)
                }
                Request::Get(request) => self.serve_get(context, Call { caller, request }),
                Request::Read(request) if request.wait_ms > 0 => {
                    let start_offset = (request.from_time == 0).then_some(request.from_offset);
                    let call = Call { caller, request };
                    self.calls.add_long_poll(LongPoll::new(call, context.now.monotonic, start_offset));
                }
                Request::Read(request) => self.serve_read(context, Call { caller, request }),
                Request::ReadEntries(request) => self.serve_entry_page(context, Call { caller, request }),
                Request::Scan(request) => self.serve_scan(context, Call { caller, request }),
                Request::History(request) => self.serve_history(context, Call { caller, request }),
                Request::ListCredits(request) => {
                    let reply = self.list_credits(context, request);
                    context.send_unbuilt_reply(caller, reply);
                }
                Request::ListCursors(request) => self.serve_cursor_list(context, Call { caller, request }),
                Request::Ledgers(_) => {
                    let reply =
                        context.get_log(self.id).get_state().get_ledgers().to_reply(self.create_header(context));
                    context.send_reply(caller, api::call_reply::Result::Ledgers(reply.into()));
                }
                Request::GetLeader(_) => {
                    let reply = api::GetLeaderReply { header: Some(self.create_header(context)) };
                    context.send_reply(caller, api::call_reply::Result::GetLeader(reply));
                }
                _ => unreachable!("a write is never started as a read"),
            }
        }
        if self.calls.has_long_polls() {
            self.serve_due_long_polls(context);
        }
    }

    /// Answers the long polls that have something to report or whose time is over, as far as the background budget allows.
    pub fn serve_due_long_polls(&mut self, context: &mut ShardContext) {
        let (now, next_offset) = (context.now.monotonic, context.get_log(self.id).get_state().get_next_offset());
        let two_copy_offset = self.get_two_copy_offset(context);
        let is_due = |poll: &LongPoll| poll.is_due(next_offset, two_copy_offset) || poll.has_ended();
        while self.calls.has_due_long_poll(is_due)
            && context.background.request_turn(now, BackgroundTask::LongPolls(self.id))
        {
            for poll in self.calls.take_long_polls(LONG_POLLS_PER_TURN, is_due) {
                context.background.record_work(now, LONG_POLL_REPLY_TIME);
                self.serve_read(context, poll.call);
            }
        }
    }

    /// Ends the long polls whose time is over. Only those that cannot wait skip the turns.
    pub(super) fn expire_long_polls(&mut self, context: &mut ShardContext) {
        let (now, is_serving) = (context.now.monotonic, context.lifecycle.is_serving());
        // The shard does not learn of a cancellation, and abandoned polls must not exclude writes for a minute.
        let is_memory_short = context.calls.get_pending_bytes() > context.config.max_pending_call_bytes / 2;
        self.serve_long_polls(context, |poll| {
            let may_end_early = now.duration_since(poll.call.caller.arrived_at) >= MIN_LONG_POLL_DURATION;
            poll.call.caller.deadline <= now || !is_serving || (is_memory_short && may_end_early)
        });
        if self.calls.end_long_polls(now) {
            self.serve_due_long_polls(context);
        }
    }

    /// Answers the selected polls, even without a record.
    pub(super) fn serve_long_polls(&mut self, context: &mut ShardContext, is_due: impl Fn(&LongPoll) -> bool) {
        for mut poll in self.calls.take_long_polls(usize::MAX, is_due) {
            poll.call.request.wait_ms = 0;
            self.serve_read(context, poll.call);
        }
    }

    fn serve_get(&self, context: &mut ShardContext, call: Call<api::GetRequest>) {
        let header = self.create_header(context);
        let system_keys = RowKey::list_for_get(&call.request);
        let queries = call.request.keys.iter().map(|key| IndexQuery::new(IndexKey::Record(key), true));
        let bindings =
            call.request.idempotency_keys.iter().map(|key| IndexQuery::new(IndexKey::Idempotency(key), true));
        let queries: SmallVec<[_; 2]> =
            queries.chain(system_keys.iter().map(RowKey::to_query)).chain(bindings).collect();
        let lookup = context.storage.read_index(self.id, &queries, MAX_REPLY_BYTES);
        drop(queries);
        match lookup {
            Ok(Lookup::Pending(read_id)) => {
                context.calls.add_disk_read(read_id, self.id, DiskRead::Get { call, header });
            }
            Ok(Lookup::Ready(records)) => context.finish_get(self.id, call, header, Ok(records)),
            Err(error) => context.finish_get(self.id, call, header, Err(error)),
        }
    }

    /// Returns the `from_time` of `request`.
    pub fn get_start_time(&api::ReadRequest { from_time, by_logical_time, .. }: &api::ReadRequest) -> StartTime {
        if by_logical_time { StartTime::LogicalTime(from_time) } else { StartTime::TimestampMs(from_time) }
    }

    /// Continues a read whose `from_time` corresponds to `offset`. If that is the end of the log, its wait continues.
    pub fn serve_read_from_time(
        &mut self,
        context: &mut ShardContext,
        Call { caller, request }: Call<api::ReadRequest>,
        offset: Result<u64, StorageError>,
    ) {
        let state = context.get_log(self.id).get_state();
        let (start_offset, next_offset) = (state.get_start_offset(), state.get_next_offset());
        let error = match offset.map(|offset| offset.max(request.from_offset)) {
            Ok(from_offset) if from_offset >= start_offset => {
                let poll = LongPoll::new(Call { caller, request }, caller.arrived_at, Some(from_offset));
                if request.wait_ms > 0
                    && self.replica.is_leader()
                    && !poll.is_due(next_offset, self.get_two_copy_offset(context))
                {
                    self.calls.add_long_poll(poll);
                    return self.track_waiting_calls(context);
                }
                return self
                    .read_records(context, Call { caller, request: api::ReadRequest { from_offset, ..request } });
            }
            Ok(_) => {
                let from_time = request.from_time;
                let message = format!(
                    "the records from from_time {from_time} may be trimmed: the log starts at offset {start_offset}"
                );
                api::Error::not_applied(ErrorCode::OffsetOutOfRange, message)
            }
            Err(error) => convert_storage_error(error),
        };
        context.refuse_call(caller, error.with_header(self.create_header(context)));
    }

    pub fn serve_read(&mut self, context: &mut ShardContext, Call { caller, request }: Call<api::ReadRequest>) {
        if let Err(error) =
            self.check_generation(context, Some(request.generation).filter(|generation| *generation != 0))
        {
            return context.refuse_call(caller, error);
        }
        if request.from_time != 0 {
            let (call, header) = (Call { caller, request }, self.create_header(context));
            return match context.storage.find_offset_at_time(self.id, Self::get_start_time(&request)) {
                Ok(Lookup::Pending(read_id)) => {
                    context.calls.add_disk_read(read_id, self.id, DiskRead::Offset { call, header })
                }
                Ok(Lookup::Ready(offset)) => self.serve_read_from_time(context, call, Ok(offset)),
                Err(error) => self.serve_read_from_time(context, call, Err(error)),
            };
        }
        self.read_records(context, Call { caller, request });
    }

    /// Reads from the `from_offset` of `request`, whose `from_time` is resolved.
    fn read_records(&self, context: &mut ShardContext, Call { caller, request }: Call<api::ReadRequest>) {
        let (log, header) = (context.get_log(self.id), self.create_header(context));
        let (start_offset, end_offset) = (log.get_state().get_start_offset(), log.get_state().get_next_offset());
        if !(start_offset..=end_offset).contains(&request.from_offset) {
            let from_offset = request.from_offset;
            let message =
                format!("from_offset {from_offset} is outside the retained range {start_offset}..={end_offset}");
            return context.refuse_call(
                caller,
                api::Error::not_applied(ErrorCode::OffsetOutOfRange, message).with_header(header),
            );
        }
        let two_copy_offset = self.get_two_copy_offset(context);
        let reply =
            api::ReadReply { header: Some(header), end_offset, two_copy_offset, start_offset, ..Default::default() };
        let limits = create_read_limits(request.max_records, request.max_bytes);
        // A reply is cut at the request's own limit, so storage need not build the rest of a large append.
        let limits = RecordLimits { limits, may_cut_append: request.max_records != 0 };
        match context.storage.read_records(self.id, request.from_offset, limits) {
            Ok(Lookup::Pending(read_id)) => {
                context.calls.add_disk_read(
                    read_id,
                    self.id,
                    DiskRead::Records { call: Call { caller, request }, reply },
                );
            }
            Ok(Lookup::Ready(records)) => context.finish_read(Call { caller, request }, reply, Ok(records)),
            Err(error) => context.finish_read(Call { caller, request }, reply, Err(error)),
        }
    }
}

/// Returns the limits of a request, in which 0 selects the default.
pub(super) fn create_read_limits(max_records: u32, max_bytes: u32) -> ReadLimits {
    let apply_default = |limit: u32, default: usize| if limit == 0 { default } else { limit as usize };
    ReadLimits {
        max_records: apply_default(max_records, DEFAULT_READ_RECORDS),
        max_bytes: apply_default(max_bytes, DEFAULT_READ_BYTES),
    }
}
