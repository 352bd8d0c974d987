//! The relays at the witness's site, which run the product's [`BatchQueue`], and the nodes' use of them.

use std::time::Duration;

use rand::Rng;
use twinlog_consensus::{CounterCallId, MonotonicTime, RecordKey, RecordReading, RecordRequest};
use twinlog_shard::Input;
use twinlog_witness::{BatchQueue, RelayCheck, RelayedRead, WitnessConfig};

use crate::{
    Fault, Simulation, Target,
    event::{Event, ProcessKey},
    store::{Store, StoreCall},
    store_capacity::StoreWork,
};

/// As in the product's relay client, which also waits that long after the store's reply.
const OVERTAKING_MARGIN: Duration = Duration::from_millis(30);
/// Stands for the back-off and the test with which a node selects its next relay.
const SELECTION_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct Relay {
    min_spacing: Duration,
    queue: BatchQueue<NodeRead>,
    /// A reply reaches only the run of the relay that sent its request.
    start_count: u32,
    /// The earliest pending [`RelayEvent::Timer`].
    timer: Option<Duration>,
}

/// What a node knows about the relays.
#[derive(Default)]
pub(crate) struct RelayClient {
    check: RelayCheck,
    /// The reads that a relay has not answered, with their send times.
    pending_reads: Vec<(CounterCallId, Duration)>,
    /// The relays that the node has left.
    failure_count: u32,
    next_selection_time: Duration,
}

pub(crate) struct NodeRead {
    process: ProcessKey,
    call_id: CounterCallId,
    read: RelayedRead,
    arrival_time: Duration,
}

pub(crate) struct ReadBatch {
    start_count: u32,
    start_time: Duration,
    loss_count: u32,
    reads: Vec<NodeRead>,
}

pub(crate) enum RelayEvent {
    ReceiveRead(NodeRead),
    ReachStore(ReadBatch),
    ExecuteBatch(ReadBatch),
    ReceiveReadings(ReadBatch, Vec<RecordReading>),
    /// Happens at the node. The time is that at which the relay has sent its read to the store.
    DeliverReading(NodeRead, Duration, RecordReading),
    /// Happens at the node, which gives up the reads that it has sent up to this time.
    LeaveRelay(ProcessKey, Duration),
    Timer,
}

impl Relay {
    /// It leaves `min_spacing` between two reads of the store.
    fn new(min_spacing: Duration) -> Self {
        Self { min_spacing, queue: BatchQueue::new(min_spacing), start_count: 0, timer: None }
    }

    pub fn restart_process(&mut self) {
        *self = Self { start_count: self.start_count + 1, ..Self::new(self.min_spacing) };
    }
}

impl Store {
    fn get_relay_client(&mut self, process: ProcessKey) -> &mut RelayClient {
        self.relay_clients.entry((process.node_id, process.start_count)).or_default()
    }
}

impl RelayClient {
    fn leave_relay(&mut self, now: Duration) {
        (self.failure_count, self.next_selection_time) = (self.failure_count + 1, now + SELECTION_DELAY);
    }
}

impl Simulation {
    pub(crate) fn start_relays(&mut self) {
        let witness = self.machines.as_ref().map(|machines| machines.witness.clone()).unwrap_or_default();
        let config = WitnessConfig { relays: vec![String::new(); self.config.relay_count as usize], ..witness };
        self.store.relays = config.relays.iter().map(|_| Relay::new(config.get_relay_spacing())).collect();
    }

    /// Sends `call` to a relay and returns true, or records that it goes to the store.
    pub(crate) fn try_relay_call(&mut self, process: ProcessKey, call: &StoreCall) -> bool {
        let (StoreCall::Record(call_id, request), 1..) = (call, self.config.relay_count) else { return false };
        let client = self.store.get_relay_client(process);
        let may_use_relay = call_id.may_use_relay() && self.now >= client.next_selection_time;
        let Some(read) = client.check.start_read().filter(|read| may_use_relay && read.key == call_id.key) else {
            client.check.record_store_call(call_id.key, request);
            return false;
        };
        client.pending_reads.push((*call_id, self.now));
        // Both racks use every relay.
        let index = (process.node_id / 2 + client.failure_count) % self.config.relay_count;
        let event = RelayEvent::ReceiveRead(NodeRead { process, call_id: *call_id, read, arrival_time: self.now });
        self.send_message(Target::Node(process.node_id), Target::Relay(index), Event::Relay(index, event));
        true
    }

    /// Reports a reading from the store itself, whose call was sent at `request_time`.
    pub(crate) fn record_direct_reading(
        &mut self,
        process: ProcessKey,
        request_time: Duration,
        key: RecordKey,
        reading: &RecordReading,
    ) {
        let client = self.store.get_relay_client(process);
        client.check.record_store_reading(key, reading);
        let max_send_time = request_time.saturating_sub(OVERTAKING_MARGIN);
        if client.pending_reads.iter().any(|(_, send_time)| *send_time <= max_send_time) {
            self.schedule(OVERTAKING_MARGIN, Event::Relay(0, RelayEvent::LeaveRelay(process, max_send_time)));
        }
    }

    fn fail_overtaken_reads(&mut self, process: ProcessKey, max_send_time: Duration) {
        let client = self.store.get_relay_client(process);
        let overtaken_reads = Vec::from_iter(client.pending_reads.extract_if(.., |(_, time)| *time <= max_send_time));
        if !overtaken_reads.is_empty() {
            client.leave_relay(self.now);
        }
        for (call_id, _) in overtaken_reads {
            self.schedule(
                Duration::ZERO,
                Event::DeliverInput(process, Input::RecordCallCompleted { call_id, reading: None }),
            );
        }
    }

    pub(crate) fn handle_relay_event(&mut self, index: u32, event: RelayEvent) {
        let (host, now) = (Target::Relay(index), MonotonicTime(0) + self.now);
        let is_killed = self.faults.values().any(|fault| *fault == Fault::KillRelay { index });
        let relay = &mut self.store.relays[index as usize];
        match event {
            RelayEvent::DeliverReading(read, batch_time, reading) => {
                return self.deliver_relayed_reading(read, batch_time, reading);
            }
            RelayEvent::LeaveRelay(process, max_send_time) => return self.fail_overtaken_reads(process, max_send_time),
            _ if is_killed => return,
            RelayEvent::ReceiveRead(read) => relay.queue.add_request(NodeRead { arrival_time: self.now, ..read }),
            RelayEvent::ReachStore(batch) => return self.queue_relay_batch(index, batch),
            RelayEvent::ExecuteBatch(batch) => return self.execute_relay_batch(index, batch),
            RelayEvent::ReceiveReadings(batch, _) if batch.start_count != relay.start_count => return,
            RelayEvent::ReceiveReadings(batch, readings) => {
                relay.queue.complete_batch(now, MonotonicTime(0) + batch.start_time);
                for (read, reading) in batch.reads.into_iter().zip(readings) {
                    let reading =
                        RecordReading { service_time: self.now - read.arrival_time, is_relayed: true, ..reading };
                    let receiver = Target::Node(read.process.node_id);
                    let event = RelayEvent::DeliverReading(read, batch.start_time, reading);
                    self.send_message(host, receiver, Event::Relay(index, event));
                }
            }
            RelayEvent::Timer => drop(relay.timer.take_if(|time| *time <= self.now)),
        }
        self.advance_relay(index, now);
    }

    fn advance_relay(&mut self, index: u32, now: MonotonicTime) {
        let relay = &mut self.store.relays[index as usize];
        let (reads, start_count) = (relay.queue.poll_batch(now), relay.start_count);
        let deadline = relay.queue.get_next_deadline().map(|deadline| Duration::from_nanos(deadline.0));
        if let Some(time) = deadline.filter(|time| relay.timer.is_none_or(|timer| *time < timer)) {
            relay.timer = Some(time);
            self.events.push(time, Event::Relay(index, RelayEvent::Timer));
        }
        if let Some(reads) = reads {
            let batch = ReadBatch { start_count, start_time: self.now, loss_count: self.store.loss_count, reads };
            self.send_message(
                Target::Relay(index),
                Target::Witness,
                Event::Relay(index, RelayEvent::ReachStore(batch)),
            );
        }
    }

    fn queue_relay_batch(&mut self, index: u32, batch: ReadBatch) {
        self.add_store_count(None, "record reads", 1);
        let work = StoreWork { key_read_count: batch.reads.len() as u32 + 1, ..StoreWork::default() };
        let execution_time = self.reserve_store_capacity(None, work).unwrap_or(self.now);
        self.events.push(execution_time, Event::Relay(index, RelayEvent::ExecuteBatch(batch)));
    }

    fn execute_relay_batch(&mut self, index: u32, batch: ReadBatch) {
        let (delay, reply_loss) = self.find_reply_fault().unwrap_or_default();
        if batch.loss_count != self.store.loss_count || self.random.random_bool(reply_loss) {
            return;
        }
        let readings =
            batch.reads.iter().map(|read| self.store.contents.records.read_record(read.call_id.key)).collect();
        let (host, event) = (Target::Relay(index), Event::Relay(index, RelayEvent::ReceiveReadings(batch, readings)));
        if delay.is_zero() || self.is_cut(Target::Witness, host) {
            self.send_message(Target::Witness, host, event);
        } else {
            self.schedule(delay, event);
        }
    }

    fn deliver_relayed_reading(&mut self, read: NodeRead, batch_time: Duration, reading: RecordReading) {
        let (NodeRead { process, call_id, read, .. }, client) = (&read, self.store.get_relay_client(read.process));
        let Some((_, send_time)) = client.pending_reads.extract_if(.., |pending| pending.0 == *call_id).next() else {
            return;
        };
        if !client.check.accept_reading(*read, &reading) {
            client.leave_relay(self.now);
            if self.find_process(*process).is_some() {
                self.send_store_call(*process, StoreCall::Record(*call_id, RecordRequest::Read));
            }
            return;
        }
        self.statistics.add_count("relayed_reads", 1);
        // The checker counts only what the store has answered, whatever the queue has concluded.
        let input = Input::RecordCallCompleted { call_id: *call_id, reading: Some(reading) };
        self.deliver_contact(*process, send_time.min(batch_time), input);
    }
}
