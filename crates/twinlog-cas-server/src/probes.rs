//! Answers probes in batches, each after one request that was sent after they arrived.
//!
//! In a relay that request goes to the store. In a process of the service it is a ping to both other processes: one
//! that only remembered a recent majority would answer for a while after it is cut off, and a read would fail in
//! every election.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout},
};
use twinlog_consensus::MonotonicTime;
use twinlog_proto::v1::{WitnessAcknowledgement, WitnessReply, witness_reply::Kind as Reply};
use twinlog_witness::{PROBE_WAIT_TIMEOUT, ProbeConfig, ProbeQueue};

use crate::faults::{ReplyClass, ReplyQueue, ReplySender};

/// Probes have their own limit, so that other requests cannot crowd them out.
const MAX_WAITING_PROBES: usize = 1 << 17;

/// Holds probes in one queue instead of a task each.
pub struct ProbeConfirmer {
    queue: Mutex<ProbeQueue<WaitingProbe>>,
    deadline_changed: Notify,
    origin: Instant,
    upstream_probe_count: AtomicU64,
}

struct WaitingProbe {
    id: u64,
    replies: ReplyQueue,
}

impl ProbeConfirmer {
    /// See [`ProbeQueue::new`].
    pub fn new(config: ProbeConfig, process_count: usize, capacity: u32) -> Self {
        Self {
            queue: Mutex::new(ProbeQueue::new(config, process_count, capacity)),
            deadline_changed: Notify::new(),
            origin: Instant::now(),
            upstream_probe_count: AtomicU64::new(0),
        }
    }

    fn lock_queue(&self) -> MutexGuard<'_, ProbeQueue<WaitingProbe>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn read_time(&self) -> MonotonicTime {
        MonotonicTime(0) + self.origin.elapsed()
    }

    pub fn get_requested_spacing(&self) -> Duration {
        let mut queue = self.lock_queue();
        queue.update_spacing(self.read_time());
        queue.get_requested_spacing()
    }

    pub fn get_upstream_probe_count(&self) -> u64 {
        self.upstream_probe_count.load(Ordering::Relaxed)
    }

    /// Answers the probe `id` once an upstream probe that is sent after this call has succeeded.
    pub fn add_probe(&self, id: u64, replies: &ReplyQueue) -> Result<(), String> {
        let mut queue = self.lock_queue();
        if queue.get_waiting_count() >= MAX_WAITING_PROBES {
            return Err(format!("{MAX_WAITING_PROBES} probes already wait"));
        }
        let (now, previous_deadline) = (self.read_time(), queue.get_next_deadline());
        queue.add_probe(now, WaitingProbe { id, replies: replies.clone() });
        // A deadline that has passed is reported too, because the timer fires up to 2 ms late.
        let deadline = queue.get_next_deadline();
        if deadline != previous_deadline || deadline <= Some(now) {
            self.deadline_changed.notify_one();
        }
        Ok(())
    }

    /// Answers the probes, for ever. Calls of `probe_upstream` overlap, and return the spacing that they are asked for.
    /// `process_index` is `None` in a relay.
    pub async fn answer_probes<F, E>(
        &self,
        sender: &ReplySender,
        process_index: Option<u64>,
        probe_upstream: impl Fn() -> F,
    ) -> Infallible
    where
        F: Future<Output = Result<Option<Duration>, E>>,
    {
        let send_replies = |probes: Vec<WaitingProbe>, reply: Reply| {
            for WaitingProbe { id, replies } in probes {
                sender.send_reply(ReplyClass::Client, &replies, WitnessReply { id, kind: Some(reply.clone()) });
            }
        };
        let mut upstream_probes = FuturesUnordered::new();
        let mut timer = pin!(sleep_until(self.origin));
        loop {
            let now = self.read_time();
            let expired_probes = self.lock_queue().remove_expired_probes(now);
            if !expired_probes.is_empty() {
                let reason = format!("no majority of the store's processes has answered within {PROBE_WAIT_TIMEOUT:?}");
                send_replies(expired_probes, Reply::Unavailable(reason));
            }
            if let Some(id) = self.lock_queue().poll_upstream_probe(now) {
                self.upstream_probe_count.fetch_add(1, Ordering::Relaxed);
                let probe = timeout(PROBE_WAIT_TIMEOUT, probe_upstream());
                upstream_probes.push(async move { (id, probe.await.ok().and_then(Result::ok)) });
            }
            let deadline = self.lock_queue().get_next_deadline();
            if let Some(deadline) = deadline {
                timer.as_mut().reset(self.origin + Duration::from_nanos(deadline.0));
            }
            tokio::select! {
                biased;
                Some((id, reply)) = upstream_probes.next() => match reply {
                    Some(spacing) => {
                        let probes = self.lock_queue().handle_reply(self.read_time(), id, spacing);
                        send_replies(probes, create_acknowledgement(self.get_requested_spacing(), process_index));
                    }
                    None => self.lock_queue().handle_failure(self.read_time(), id),
                },
                () = self.deadline_changed.notified() => {}
                () = &mut timer, if deadline.is_some() => {}
            }
        }
    }
}

fn create_acknowledgement(spacing: Duration, process_index: Option<u64>) -> Reply {
    Reply::Acknowledgement(WitnessAcknowledgement { probe_spacing_us: Some(spacing.as_micros() as u32), process_index })
}
