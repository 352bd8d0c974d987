//! Executes a call on this node's shard before its deadline.

use std::time::Instant;

use twinlog_proto::v1::call::Request;
use twinlog_proto::v1::call_reply::Result as CallResult;
use twinlog_proto::v1::{Call, Error, ErrorCode};

use crate::context::NodeContext;
use crate::shard_queue::estimate_work_units;

#[derive(Clone, Copy)]
pub(super) struct CallTimes {
    pub arrival_time: Instant,
    pub deadline: Instant,
}

impl CallTimes {
    /// Returns the `timeout_ms` that is left at `now`, or the refusal of a call that has expired in a queue.
    pub fn get_remaining_ms(self, now: Instant) -> Result<u32, Error> {
        match self.deadline.saturating_duration_since(now).as_micros().div_ceil(1000) {
            0 => {
                let message = format!("the timeout of {:?} ended in a queue", self.deadline - self.arrival_time);
                Err(Error::not_applied(ErrorCode::DeadlineExceeded, message))
            }
            remaining_ms => Ok(remaining_ms as u32),
        }
    }
}

pub(super) async fn execute_on_shard(context: &NodeContext, request: Request, times: CallTimes) -> CallResult {
    let queue = &context.shard_queue;
    let permit = queue.acquire_single_permit(estimate_work_units(request.estimate_memory_bytes())).await;
    let submission = permit.and_then(|permit| {
        let timeout_ms = times.get_remaining_ms(Instant::now())?;
        Ok(queue.submit_call(Call { id: 0, timeout_ms, request: Some(request) }, permit))
    });
    let mut result = match submission {
        Ok(result) => result.await,
        Err(error) => return CallResult::Error(error),
    };
    context.complete_result(&mut result, times.arrival_time.elapsed());
    result
}
