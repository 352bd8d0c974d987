//! The injected faults of the fault file: reply delay, reply loss and a rate limit.

use std::{
    collections::BTreeMap,
    io,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use tokio::sync::{Mutex, watch};
use twinlog_net::{FaultInjector, fault::FaultFile};
use twinlog_proto::v1::{WitnessOperations, WitnessReply};
use twinlog_witness::is_record_path;

/// The rate limit lets a request use capacity that is this old, because timers fire late.
const TIMER_TOLERANCE: Duration = Duration::from_millis(5);
/// Replies beyond this many delayed ones are lost.
const MAX_DELAYED_REPLIES: usize = 1 << 18;

/// Returns the number of operations on registers, or of those on node records if that is higher.
pub fn count_affected_operations(request: &WitnessOperations) -> usize {
    let record_count = request.operations.iter().filter(|operation| is_record_path(&operation.key)).count();
    request.operations.iter().filter(|operation| operation.is_register).count().max(record_count)
}

/// Queues operations on registers and records above `ops_per_s`, in the order of arrival.
pub struct RateLimiter {
    faults: watch::Receiver<FaultFile>,
    /// When the previous request was admitted. The mutex is fair, and its waiters are the queue.
    last_admission: Mutex<Instant>,
}

impl RateLimiter {
    pub fn new(injector: &FaultInjector) -> Self {
        Self { faults: injector.subscribe(), last_admission: Mutex::new(Instant::now()) }
    }

    pub fn is_active(&self) -> bool {
        self.faults.borrow().witness.ops_per_s.is_some()
    }

    pub async fn wait_for_capacity(&self, request: &WitnessOperations) {
        let operation_count = if self.is_active() { count_affected_operations(request) } else { 0 };
        if operation_count == 0 {
            return;
        }
        let mut last_admission = self.last_admission.lock().await;
        let start = if last_admission.elapsed() > TIMER_TOLERANCE { Instant::now() } else { *last_admission };
        let mut faults = self.faults.clone();
        loop {
            let Some(ops_per_s) = faults.borrow_and_update().witness.ops_per_s else { return };
            let admission = start + Duration::from_secs_f64(operation_count as f64 / f64::from(ops_per_s.max(1)));
            if tokio::time::timeout_at(admission.into(), faults.changed()).await.is_err() {
                *last_admission = admission;
                return;
            }
        }
    }
}

/// Selects the faults that apply to a reply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReplyClass {
    /// A reply to another process of the service: no fault.
    Internal,
    /// Any other reply to a client: `base_delay_ms`.
    Client,
    /// A reply to operations on registers or records: also `delay_ms`, `jitter_ms` and `reply_loss`.
    Register,
}

/// The bounded queue of a connection's replies.
pub type ReplyQueue = tokio::sync::mpsc::Sender<WitnessReply>;

/// Sends replies at once, late, or not at all.
pub struct ReplySender {
    faults: watch::Receiver<FaultFile>,
    /// `None` without fault injection. Delays use a thread, because Tokio's timers fire up to 2 ms
    /// late, which would double a delay of 1 ms.
    delay_thread: Option<mpsc::SyncSender<(Instant, ReplyQueue, WitnessReply)>>,
}

impl ReplySender {
    pub fn new(injector: &FaultInjector) -> io::Result<Self> {
        let mut delay_thread = None;
        if injector.is_enabled() {
            let (sender, receiver) = mpsc::sync_channel(1 << 14);
            thread::Builder::new().name("witness-delay".into()).spawn(move || send_delayed_replies(&receiver))?;
            delay_thread = Some(sender);
        }
        Ok(Self { faults: injector.subscribe(), delay_thread })
    }

    /// A reply for a full queue is lost: its client does not read from the connection.
    pub fn send_reply(&self, class: ReplyClass, queue: &ReplyQueue, reply: WitnessReply) {
        match (self.draw_delay(class), &self.delay_thread) {
            (None, _) => {}
            (Some(delay), Some(thread)) if !delay.is_zero() => {
                drop(thread.try_send((Instant::now() + delay, queue.clone(), reply)))
            }
            (Some(_), _) => drop(queue.try_send(reply)),
        }
    }

    /// Returns `None` if the reply is lost.
    fn draw_delay(&self, class: ReplyClass) -> Option<Duration> {
        let faults = self.faults.borrow().witness;
        let milliseconds = match class {
            ReplyClass::Internal => 0.0,
            ReplyClass::Client => f64::from(faults.base_delay_ms),
            ReplyClass::Register if rand::random::<f64>() < faults.reply_loss => return None,
            ReplyClass::Register => {
                f64::from(faults.base_delay_ms)
                    + f64::from(faults.delay_ms)
                    + f64::from(faults.jitter_ms) * rand::random::<f64>()
            }
        };
        Some(Duration::from_secs_f64(milliseconds / 1000.0))
    }
}

fn send_delayed_replies(receiver: &mpsc::Receiver<(Instant, ReplyQueue, WitnessReply)>) {
    let mut replies = BTreeMap::<(Instant, u64), (ReplyQueue, WitnessReply)>::new();
    for sequence in 0.. {
        let now = Instant::now();
        while let Some(entry) = replies.first_entry().filter(|entry| entry.key().0 <= now) {
            let (queue, reply) = entry.remove();
            let _lost = queue.try_send(reply);
        }
        let wait_time = replies.first_key_value().map_or(Duration::MAX, |((send_time, _), _)| *send_time - now);
        match receiver.recv_timeout(wait_time) {
            Ok((send_time, queue, reply)) if replies.len() < MAX_DELAYED_REPLIES => {
                drop(replies.insert((send_time, sequence), (queue, reply)))
            }
            Ok(_) | Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
