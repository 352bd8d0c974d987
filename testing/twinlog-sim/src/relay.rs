//! The relays at the witness's site. Each runs the product's [`ProbeQueue`].

use std::time::Duration;

use rand::Rng;
use twinlog_consensus::MonotonicTime;
use twinlog_shard::Input;
use twinlog_witness::{ProbeConfig, ProbeId, ProbeQueue};

use crate::{
    Fault, Simulation, Target,
    event::{Event, ProcessKey},
};

/// So low that the simulated load makes a relay ask for a spacing.
const PROBE_CAPACITY: u32 = 200;

pub(crate) struct Relay {
    queue: ProbeQueue<NodeProbe>,
    /// A reply reaches only the run of the relay that sent its request.
    start_count: u32,
    /// The earliest pending [`RelayEvent::Timer`].
    timer: Option<Duration>,
}

pub(crate) struct NodeProbe {
    process: ProcessKey,
    probe_id: ProbeId,
    send_time: Duration,
}

pub(crate) struct StoreProbe {
    start_count: u32,
    probe_id: ProbeId,
    send_time: Duration,
}

pub(crate) enum RelayEvent {
    ReceiveProbe(NodeProbe),
    ReachStore(StoreProbe),
    ReceiveStoreReply(StoreProbe),
    Timer,
}

impl Relay {
    pub fn new(start_count: u32) -> Self {
        Self { queue: ProbeQueue::new(ProbeConfig::default(), 1, PROBE_CAPACITY), start_count, timer: None }
    }

    pub fn restart_process(&mut self) {
        *self = Self::new(self.start_count + 1);
    }
}

impl Simulation {
    /// A node mostly keeps its relay. The other probes stand for a connection that is replaced.
    pub(crate) fn send_relay_probe(&mut self, process: ProcessKey, probe_id: ProbeId) {
        let index = (process.node_id + u32::from(self.random.random_ratio(1, 20))) % self.config.relay_count;
        let event = RelayEvent::ReceiveProbe(NodeProbe { process, probe_id, send_time: self.now });
        self.send_message(Target::Node(process.node_id), Target::Relay(index), Event::Relay(index, event));
    }

    pub(crate) fn handle_relay_event(&mut self, index: u32, event: RelayEvent) {
        let (host, now) = (Target::Relay(index), MonotonicTime(0) + self.now);
        let is_killed = self.faults.values().any(|fault| *fault == Fault::KillRelay { index });
        let relay = &mut self.store.relays[index as usize];
        match event {
            _ if is_killed => return,
            RelayEvent::ReceiveProbe(probe) => relay.queue.add_probe(now, probe),
            RelayEvent::ReachStore(probe) => {
                return self.send_message(
                    Target::Witness,
                    host,
                    Event::Relay(index, RelayEvent::ReceiveStoreReply(probe)),
                );
            }
            RelayEvent::ReceiveStoreReply(reply) if reply.start_count != relay.start_count => return,
            RelayEvent::ReceiveStoreReply(reply) => {
                let spacing = Some(relay.queue.get_requested_spacing());
                for NodeProbe { process, probe_id, send_time } in relay.queue.handle_reply(now, reply.probe_id, None) {
                    self.statistics.add_count("relayed_probes", 1);
                    // The checker counts only what the store has answered, whatever the queue has concluded.
                    let request_time = send_time.min(reply.send_time);
                    let input = Input::ProbeAnswered { probe_id, spacing };
                    let event = Event::DeliverStoreReply { process, request_time, input };
                    self.send_message(host, Target::Node(process.node_id), event);
                }
            }
            RelayEvent::Timer => drop(relay.timer.take_if(|time| *time <= self.now)),
        }
        self.advance_relay(index, now);
    }

    fn advance_relay(&mut self, index: u32, now: MonotonicTime) {
        let (host, relay) = (Target::Relay(index), &mut self.store.relays[index as usize]);
        let (expired_probes, start_count) = (relay.queue.remove_expired_probes(now), relay.start_count);
        let store_probe_id = relay.queue.poll_upstream_probe(now);
        let deadline = relay.queue.get_next_deadline().map(|deadline| Duration::from_nanos(deadline.max(now).0));
        if let Some(time) = deadline.filter(|time| relay.timer.is_none_or(|timer| *time < timer)) {
            relay.timer = Some(time);
            self.events.push(time, Event::Relay(index, RelayEvent::Timer));
        }
        if let Some(probe_id) = store_probe_id {
            let event = RelayEvent::ReachStore(StoreProbe { start_count, probe_id, send_time: self.now });
            self.send_message(host, Target::Witness, Event::Relay(index, event));
        }
        for NodeProbe { process, probe_id, .. } in expired_probes {
            let event = Event::DeliverInput(process, Input::ProbeFailed { probe_id });
            self.send_message(host, Target::Node(process.node_id), event);
        }
    }
}
