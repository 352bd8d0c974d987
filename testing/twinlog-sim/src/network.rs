//! The reachability and the latency between nodes, clients and the store.

use std::time::Duration;

use rand::Rng;

use crate::{Fault, Simulation, event::Event};

/// The lower bound of Linux on the timeout of a retransmission.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// One or more hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Node(u32),
    /// Rack 0 holds the even node IDs, and rack 1 the odd ones.
    Rack(u32),
    AllNodes,
    /// The store and the relays. As a single host, the store.
    Witness,
    Store,
    Relay(u32),
    Clients,
}

impl Target {
    /// Returns whether this target includes `host`, which is one node, the witness or the clients.
    pub(crate) fn contains(self, host: Self) -> bool {
        match (self, host) {
            (Self::Rack(rack), Self::Node(node_id)) => node_id % 2 == rack,
            (Self::AllNodes, Self::Node(_)) | (Self::Witness, Self::Relay(_)) | (Self::Store, Self::Witness) => true,
            _ => self == host,
        }
    }
}

fn is_between([first, second]: [Target; 2], sender: Target, receiver: Target) -> bool {
    (first.contains(sender) && second.contains(receiver)) || (second.contains(sender) && first.contains(receiver))
}

impl Simulation {
    /// Returns whether traffic from `sender` to `receiver` is dropped.
    pub(crate) fn is_cut(&self, sender: Target, receiver: Target) -> bool {
        self.faults.values().any(|fault| match *fault {
            Fault::Cut { from, to } | Fault::RejectingCut { from, to } => is_between([from, to], sender, receiver),
            Fault::OneWayCut { from, to } => from.contains(sender) && to.contains(receiver),
            _ => false,
        })
    }

    /// Returns whether traffic from `sender` to `receiver` is answered with a reset.
    pub(crate) fn is_rejected(&self, sender: Target, receiver: Target) -> bool {
        let is_rejecting = |fault: &Fault| matches!(*fault, Fault::RejectingCut { from, to } if is_between([from, to], sender, receiver));
        self.faults.values().any(is_rejecting)
    }

    /// Returns whether a request and its reply can travel between two hosts.
    pub(crate) fn is_connected(&self, first: Target, second: Target) -> bool {
        !self.is_cut(first, second) && !self.is_cut(second, first)
    }

    pub(crate) fn draw_network_latency(&mut self, sender: Target, receiver: Target) -> Duration {
        let get_delay = |fault: &Fault| match *fault {
            Fault::Delay { from, to, delay } if from.contains(sender) && to.contains(receiver) => delay,
            _ => Duration::ZERO,
        };
        let delay: Duration = self.faults.values().map(get_delay).sum();
        let leaves_witness_site = Target::Witness.contains(sender) != Target::Witness.contains(receiver);
        let machines = self.machines.as_ref().filter(|_| leaves_witness_site);
        let distance = machines.map_or(Duration::ZERO, |machines| machines.witness_distance);
        distance + delay + self.draw_duration(delay / 2) + self.draw_latency(self.config.network_latency)
    }

    /// Returns whether a [`Fault::PacketLoss`] takes the next packet from `sender` to `receiver`.
    pub(crate) fn draw_packet_loss(&mut self, sender: Target, receiver: Target) -> bool {
        let get_percent = |fault: &Fault| match *fault {
            Fault::PacketLoss { node_id, percent } if [sender, receiver].contains(&Target::Node(node_id)) => {
                Some(percent)
            }
            _ => None,
        };
        self.faults.values().find_map(get_percent).is_some_and(|percent| self.random.random_ratio(percent, 100))
    }

    /// Returns by how much losses delay a packet that no other follows. The timeout doubles with each loss.
    pub(crate) fn draw_loss_delay(&mut self, sender: Target, receiver: Target) -> Duration {
        let loss_count = (0..5).take_while(|_| self.draw_packet_loss(sender, receiver)).count();
        MIN_RETRANSMISSION_TIMEOUT * ((1 << loss_count) - 1)
    }

    /// Sends a request or a reply. Across a cut it is lost, or arrives after the cut has ended.
    pub(crate) fn send_message(&mut self, sender: Target, receiver: Target, event: Event) {
        if !self.is_cut(sender, receiver) || self.random.random() {
            self.send_reliable_message(sender, receiver, event);
        }
    }

    /// Sends a message on a connection. Across a cut it arrives after the cut has ended.
    pub(crate) fn send_reliable_message(&mut self, sender: Target, receiver: Target, event: Event) {
        if self.is_cut(sender, receiver) {
            self.stalled_messages.push((sender, receiver, event));
        } else {
            let latency = self.draw_network_latency(sender, receiver) + self.draw_loss_delay(sender, receiver);
            self.schedule(latency, event);
        }
    }

    /// Lets the traffic flow that only an ended cut held back.
    pub(crate) fn resume_traffic(&mut self) {
        for (sender, receiver, event) in std::mem::take(&mut self.stalled_messages) {
            if self.is_cut(sender, receiver) {
                self.stalled_messages.push((sender, receiver, event));
            } else {
                let delay = self.draw_retransmission_delay();
                self.schedule(delay, event);
            }
        }
        self.resume_connections();
    }

    pub(crate) fn draw_retransmission_delay(&mut self) -> Duration {
        let limit_ms = if self.random.random_ratio(1, 4) { 800 } else { 20 };
        self.draw_duration(Duration::from_millis(limit_ms))
    }
}
