//! One subscriber per group, which records the whole log as it is committed.

use std::time::Duration;

use rand::prelude::*;
use tonic::Status;

use super::{Group, Load};
use crate::api::{SubscribeRequest, call_reply::Result as WireReply};
use crate::client::limit_duration;
use crate::conversion::{convert_reply, convert_status};
use crate::history::{Attempt, Event, ReadSource, Request, Route};

/// A subscriber tries another node after this much silence. It is long enough for a stream to span a failover.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

impl Load {
    pub(super) async fn run_subscriber(&self, group: &Group, mut rng: StdRng) {
        let mut request = SubscribeRequest { group: group.id, ..Default::default() };
        loop {
            {
                let hints = group.lock_hints();
                if hints.generation != request.generation {
                    (request.generation, request.from_offset) = (hints.generation, hints.recorded_offset);
                }
            }
            let route = Route { uses_batch: false, ..self.choose_route(group, &mut rng) };
            request.no_forward = route.no_forward;
            let start_us = self.client.recorder.get_time_us();
            let Err(status) = self.follow_stream(group, route, &mut request, start_us).await;
            self.record_stream_reply(route, &request, start_us, Err(status));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// Records the first reply of a subscription.
    pub(super) async fn read_first_stream_reply(&self, route: Route, request: SubscribeRequest) {
        let route = Route { uses_batch: false, ..route };
        let request = SubscribeRequest { no_forward: route.no_forward, ..request };
        let start_us = self.client.recorder.get_time_us();
        let read_reply = async {
            let mut stream = self.client.create_log_stub(route.node_id).subscribe(request).await?.into_inner();
            stream.message().await?.ok_or_else(|| Status::unavailable("the Subscribe stream ended"))
        };
        let result = limit_duration(SILENCE_TIMEOUT, read_reply).await;
        self.record_stream_reply(route, &request, start_us, result.map(WireReply::Read));
    }

    /// Records replies and advances `request.from_offset` until the stream fails.
    async fn follow_stream(
        &self,
        group: &Group,
        route: Route,
        request: &mut SubscribeRequest,
        start_us: u64,
    ) -> Result<std::convert::Infallible, Status> {
        let mut log = self.client.create_log_stub(route.node_id);
        let mut stream = limit_duration(SILENCE_TIMEOUT, log.subscribe(*request)).await?.into_inner();
        let mut is_first_reply = true;
        loop {
            let reply = limit_duration(SILENCE_TIMEOUT, stream.message()).await?;
            let reply = reply.ok_or_else(|| Status::unavailable("the Subscribe stream ended"))?;
            let (record_count, two_copy_offset) = (reply.records.len() as u64, reply.two_copy_offset);
            self.record_stream_reply(route, request, start_us, Ok(WireReply::Read(reply)));
            request.from_offset += record_count;
            let mut hints = group.lock_hints();
            if hints.generation == request.generation {
                hints.recorded_offset = hints.recorded_offset.max(request.from_offset.min(two_copy_offset));
            }
            if !is_first_reply && record_count == 0 && two_copy_offset >= hints.end_offset.max(request.from_offset) {
                hints.idle_reply_us = self.client.recorder.get_time_us();
            }
            is_first_reply = false;
        }
    }

    fn record_stream_reply(
        &self,
        route: Route,
        request: &SubscribeRequest,
        start_us: u64,
        result: Result<WireReply, Status>,
    ) {
        self.client.recorder.record_event(Event::Attempt(Attempt {
            group: request.group,
            generation: request.generation,
            route,
            start_us,
            end_us: self.client.recorder.get_time_us(),
            request: Request::Read {
                source: ReadSource::Subscribe,
                from_offset: request.from_offset,
                max_records: u32::MAX,
                max_bytes: 0,
            },
            reply: result.map_err(|status| convert_status(&status)).and_then(convert_reply),
        }));
    }
}
