//! Scans that change their node between pages, pause, and continue with a subscription.

use std::time::Duration;

use rand::prelude::*;

use super::{Group, Load, choose_timeout};
use crate::api::{ScanRequest, SubscribeRequest, call::Request as WireRequest, call_reply::Result as WireReply};
use crate::conversion::{convert_reply, convert_status};
use crate::history::{Attempt, Body, ErrorCode, Event, Request};

const MAX_FAILED_PAGES: u32 = 30;

impl Load {
    /// Records each failed page, and the whole scan as one attempt. Returns `None` if the scan did not end.
    pub async fn run_scan(&self, group: &Group, rng: &mut StdRng) -> Option<()> {
        let prefix = match *["", "", "plain", "expiring", "cold1", "unused"].choose(rng).unwrap() {
            "" if self.is_exclusive => String::new(),
            kind => format!("{}/{kind}", self.run_id),
        };
        let mut request = ScanRequest { group: group.id, prefix: prefix.clone().into_bytes(), ..Default::default() };
        let start_us = self.client.recorder.get_time_us();
        let (mut records, mut first_generation, mut failed_page_count) = (Vec::new(), 0, 0);
        while failed_page_count < MAX_FAILED_PAGES {
            let route = self.choose_route(group, rng);
            request.no_forward = route.no_forward;
            request.max_records = *[0, 2, 10, 40].choose(rng).unwrap();
            request.max_bytes = *[0, 0, 0, 1, 5000].choose(rng).unwrap();
            let result = self.client.send_message(route, WireRequest::Scan(request.clone()), choose_timeout(rng)).await;
            if let Ok(WireReply::Scan(page)) = &result {
                request.cursor = page.next_cursor;
            }
            let mut attempt = Attempt {
                group: group.id,
                generation: first_generation,
                route,
                start_us,
                end_us: self.client.recorder.get_time_us(),
                request: Request::Scan { prefix: prefix.clone() },
                reply: result.map_err(|status| convert_status(&status)).and_then(convert_reply),
            };
            if first_generation == 0 {
                first_generation = attempt.get_generation();
            }
            let Ok(Body::Scan(page)) = attempt.reply.as_mut().map(|success| &mut success.body) else {
                let code = attempt.get_error_code();
                self.client.recorder.record_event(Event::Attempt(attempt));
                if matches!(code, Some(ErrorCode::GenerationMismatch | ErrorCode::OffsetOutOfRange)) {
                    return None;
                }
                failed_page_count += 1;
                continue;
            };
            records.append(&mut page.records);
            if request.cursor.is_none() {
                let (from_offset, generation) = (page.end_offset, first_generation);
                page.records = records;
                self.client.recorder.record_event(Event::Attempt(attempt));
                let subscription = SubscribeRequest { group: group.id, from_offset, generation, ..Default::default() };
                self.read_first_stream_reply(self.choose_route(group, rng), subscription).await;
                return Some(());
            }
            if !self.is_stopping() {
                tokio::time::sleep(Duration::from_millis(*[0, 0, 0, 5, 20, 300].choose(rng).unwrap())).await;
            }
        }
        None
    }
}
