//! The connections between nodes. Each is a FIFO stream in both directions, as TCP is.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use rand::Rng;
use twinlog_consensus::NodeId;
use twinlog_shard::{ConnectionKind, Input, LinkId};

use crate::{
    Fault, Simulation, Target,
    event::{Event, ProcessKey},
};

/// The pause after a failed connection attempt.
const REDIAL_DELAY: Duration = Duration::from_millis(100);
/// The pause of a connection attempt while either process waits for its first reading of its record.
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Both ends of a connection use its ID as their link ID.
pub(crate) type ConnectionId = LinkId;

/// Every connection that at least one process holds open.
#[derive(Default)]
pub(crate) struct Links {
    connections: BTreeMap<ConnectionId, Connection>,
    connection_count: u64,
    /// For the frames of each rack, when the last one leaves the queue of a [`Fault::RackBandwidth`].
    rack_link_idle_times: [Duration; 2],
}

struct Connection {
    kind: ConnectionKind,
    sides: [Side; 2],
}

struct Side {
    process: ProcessKey,
    is_open: bool,
    /// The frames on their way to this side, with their arrival times. `None` ends the stream.
    incoming_packets: VecDeque<(Duration, Option<Bytes>)>,
    /// The arrival of the last retransmission after a [`Fault::PacketLoss`].
    loss_repaired_at: Duration,
}

impl Connection {
    fn get_side_index(&self, node_id: u32) -> usize {
        usize::from(self.sides[1].process.node_id == node_id)
    }

    /// Returns the sender and the receiver of the packets for `receiver_side`.
    fn get_route(&self, receiver_side: usize) -> (Target, Target) {
        let get_host = |side: usize| Target::Node(self.sides[side].process.node_id);
        (get_host(1 - receiver_side), get_host(receiver_side))
    }
}

impl Simulation {
    /// Starts to connect `process` with `peer_id`, unless an attempt is under way.
    pub(crate) fn schedule_dial(&mut self, process: ProcessKey, peer_id: u32, kind: ConnectionKind, delay: Duration) {
        if self.find_process(process).is_some_and(|running| running.pending_dials.insert((peer_id, kind))) {
            let (host, peer) = (Target::Node(process.node_id), Target::Node(peer_id));
            let round_trip = self.draw_network_latency(host, peer) + self.draw_network_latency(peer, host);
            self.schedule(delay + round_trip, Event::Dial { process, peer_id, kind });
        }
    }

    pub(crate) fn dial_peer(&mut self, process: ProcessKey, peer_id: u32, kind: ConnectionKind) {
        let Some(dialer) = self.find_process(process) else { return };
        dialer.pending_dials.remove(&(peer_id, kind));
        if !dialer.peer_ids.contains(&NodeId(peer_id)) || dialer.connection_ids.contains_key(&(peer_id, kind)) {
            return;
        }
        let is_checking = |node_id| self.get_process(node_id).is_some_and(|running| !running.are_links_open);
        if is_checking(process.node_id) || is_checking(peer_id) {
            return self.schedule_dial(process, peer_id, kind, STARTUP_POLL_INTERVAL);
        }
        let peer = &self.nodes[peer_id as usize];
        let is_reachable = peer.is_powered
            && !self.is_paused(process.node_id)
            && self.is_connected(Target::Node(process.node_id), Target::Node(peer_id));
        let refusal = Input::ConnectionRefused { node_id: NodeId(peer_id) };
        match peer.process.as_ref().map(|running| running.key) {
            Some(peer_process) if is_reachable && !self.is_paused(peer_id) => {
                return self.establish_connection([process, peer_process], kind);
            }
            _ if self.is_rejected(Target::Node(process.node_id), Target::Node(peer_id)) => {
                self.deliver_input(process, refusal)
            }
            None if is_reachable => self.deliver_input(process, refusal),
            _ => {}
        }
        self.schedule_dial(process, peer_id, kind, REDIAL_DELAY);
    }

    fn establish_connection(&mut self, processes: [ProcessKey; 2], kind: ConnectionKind) {
        self.links.connection_count += 1;
        let link_id = LinkId(self.links.connection_count);
        let sides = processes.map(|process| Side {
            process,
            is_open: true,
            incoming_packets: VecDeque::new(),
            loss_repaired_at: Duration::ZERO,
        });
        self.links.connections.insert(link_id, Connection { kind, sides });
        for [process, peer] in [processes, [processes[1], processes[0]]] {
            let Some(remote) = self.find_process(peer).map(|running| running.process_id) else { continue };
            let Some(running) = self.find_process(process) else { continue };
            if let Some(replaced_id) = running.connection_ids.insert((peer.node_id, kind), link_id) {
                self.close_connection(process.node_id, replaced_id);
            }
            let (node_id, storage_id) = (remote.replica_id.node_id, remote.replica_id.storage_id);
            self.deliver_input(
                process,
                Input::LinkEstablished { link_id, node_id, kind, storage_id, boot_id: remote.boot_id },
            );
        }
    }

    pub(crate) fn send_frame(&mut self, node_id: u32, connection_id: ConnectionId, frame: Bytes) {
        self.digest.update(&self.now.as_nanos().to_le_bytes());
        self.digest.update(&frame);
        self.statistics.add_count("frames", 1);
        let Some(connection) = self.links.connections.get(&connection_id) else { return };
        let side = connection.get_side_index(node_id);
        if connection.sides[side].is_open {
            self.send_packet(connection_id, 1 - side, Some(frame));
        }
    }

    fn send_packet(&mut self, connection_id: ConnectionId, receiver_side: usize, packet: Option<Bytes>) {
        let Some(connection) = self.links.connections.get(&connection_id) else { return };
        let (sender, receiver) = connection.get_route(receiver_side);
        let is_loss_pending = connection.sides[receiver_side].loss_repaired_at > self.now;
        let departure_time = self.queue_on_rack_link(sender, receiver, packet.as_ref().map_or(0, Bytes::len));
        let (latency, loss_delay) =
            (self.draw_network_latency(sender, receiver), self.draw_loss_delay(sender, receiver));
        let arrival_time = departure_time + latency + loss_delay;
        // The acknowledgement of this packet shows the earlier losses, unless that or their retransmission is lost too.
        let is_loss_repaired =
            is_loss_pending && loss_delay.is_zero() && (0..2).all(|_| !self.draw_packet_loss(sender, receiver));
        let Some(connection) = self.links.connections.get_mut(&connection_id) else { return };
        let Side { incoming_packets: packets, loss_repaired_at, .. } = &mut connection.sides[receiver_side];
        if is_loss_repaired {
            *loss_repaired_at = arrival_time + latency * 2;
            packets.iter_mut().for_each(|(time, _)| *time = (*time).min(*loss_repaired_at));
        } else if !loss_delay.is_zero() {
            *loss_repaired_at = arrival_time.max(*loss_repaired_at);
        }
        packets.push_back((arrival_time, packet));
        if packets.len() == 1 || is_loss_repaired {
            self.events.push(packets[0].0.max(self.now), Event::DeliverPacket { connection_id, receiver_side });
        }
    }

    /// Returns when the last of `byte_count` bytes leaves the queue of the rack link, or the present time without a limit.
    fn queue_on_rack_link(&mut self, sender: Target, receiver: Target, byte_count: usize) -> Duration {
        let rack = u32::from(Target::Rack(1).contains(sender));
        let limits = self.faults.values().filter_map(|fault| match fault {
            Fault::RackBandwidth { bytes_per_second } => Some(*bytes_per_second),
            _ => None,
        });
        let crosses_link = |_: &u64| !Target::Rack(rack).contains(receiver) && !self.is_cut(sender, receiver);
        let Some(bytes_per_second) = limits.min().filter(crosses_link) else { return self.now };
        self.statistics.add_count(["rack_0_link_bytes", "rack_1_link_bytes"][rack as usize], byte_count as u64);
        let idle_time = &mut self.links.rack_link_idle_times[rack as usize];
        *idle_time = self.now.max(*idle_time) + Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
        *idle_time
    }

    /// Returns how long a frame from `rack` would now wait in the queue of a [`Fault::RackBandwidth`].
    pub fn get_rack_link_delay(&self, rack: u32) -> Duration {
        self.links.rack_link_idle_times[rack as usize].saturating_sub(self.now)
    }

    /// Delivers the packets that are due. Across a cut they stay queued.
    pub(crate) fn deliver_packets(&mut self, connection_id: ConnectionId, receiver_side: usize) {
        let Some(connection) = self.links.connections.get(&connection_id) else { return };
        let (sender, receiver) = connection.get_route(receiver_side);
        let sender_side = &connection.sides[1 - receiver_side];
        if sender_side.is_open && self.is_rejected(sender, receiver) {
            let process = sender_side.process;
            self.close_connection(process.node_id, connection_id);
            return self.deliver_input(process, Input::LinkClosed { link_id: connection_id });
        }
        if self.is_cut(sender, receiver) {
            return;
        }
        while let Some(connection) = self.links.connections.get_mut(&connection_id) {
            let side = &mut connection.sides[receiver_side];
            let (process, is_open) = (side.process, side.is_open);
            match side.incoming_packets.pop_front_if(|(arrival_time, _)| *arrival_time <= self.now) {
                Some((_, Some(frame))) if is_open => {
                    self.deliver_input(process, Input::Frame { link_id: connection_id, frame });
                }
                Some((_, None)) if is_open => {
                    self.close_connection(process.node_id, connection_id);
                    self.deliver_input(process, Input::LinkClosed { link_id: connection_id });
                }
                // A host that has forgotten the connection answers with a reset.
                Some(_) if self.nodes[process.node_id as usize].is_powered => {
                    self.send_packet(connection_id, 1 - receiver_side, None);
                }
                Some(_) => {}
                None => {
                    if let Some((arrival_time, _)) = side.incoming_packets.front() {
                        self.events.push(*arrival_time, Event::DeliverPacket { connection_id, receiver_side });
                    }
                    return;
                }
            }
        }
    }

    /// Closes the side of `node_id`, which loses any suffix of its unsent frames, and dials again.
    pub(crate) fn close_connection(&mut self, node_id: u32, connection_id: ConnectionId) {
        let Some(connection) = self.links.connections.get_mut(&connection_id) else { return };
        let (side, kind) = (connection.get_side_index(node_id), connection.kind);
        if !std::mem::replace(&mut connection.sides[side].is_open, false) {
            return;
        }
        let (process, peer) = (connection.sides[side].process, &mut connection.sides[1 - side]);
        let peer_id = peer.process.node_id;
        peer.incoming_packets.truncate(self.random.random_range(0..=peer.incoming_packets.len()));
        if !peer.is_open {
            self.links.connections.remove(&connection_id);
        } else if self.nodes[node_id as usize].is_powered {
            self.send_packet(connection_id, 1 - side, None);
        }
        if let Some(running) = self.find_process(process)
            && running.connection_ids.get(&(peer_id, kind)) == Some(&connection_id)
        {
            running.connection_ids.remove(&(peer_id, kind));
            self.schedule_dial(process, peer_id, kind, Duration::ZERO);
        }
    }

    /// Ends each connection of `node_id` with a reset, as a firewall would.
    pub(crate) fn reset_connections(&mut self, node_id: u32) {
        let Some(running) = &self.nodes[node_id as usize].process else { return };
        let process = running.key;
        for link_id in running.connection_ids.values().copied().collect::<Vec<_>>() {
            self.close_connection(node_id, link_id);
            self.deliver_input(process, Input::LinkClosed { link_id });
        }
    }

    /// Retransmits the packets that are overdue.
    pub(crate) fn resume_connections(&mut self) {
        let mut stalled_sides = Vec::new();
        for (&connection_id, connection) in &self.links.connections {
            for (receiver_side, side) in connection.sides.iter().enumerate() {
                if side.incoming_packets.front().is_some_and(|(arrival_time, _)| *arrival_time <= self.now) {
                    stalled_sides.push(Event::DeliverPacket { connection_id, receiver_side });
                }
            }
        }
        for event in stalled_sides {
            let delay = self.draw_retransmission_delay();
            self.schedule(delay, event);
        }
    }
}
