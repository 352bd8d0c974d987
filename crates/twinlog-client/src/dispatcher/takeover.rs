//! Following a rack that takes over all groups (journal/clients/takeover-notices.md).
//!
//! Each node of that rack sends a notice on its stream. The first one moves every group to its replica in that rack: at
//! once if the group has calls, and otherwise with its next call. A wrong notice costs each group one refusal, because a
//! group follows each notice only once.

use std::collections::BTreeMap;

use foldhash::HashMap;
use twinlog_proto::v1::NodeDescriptor;

use super::Dispatcher;
use super::link::Link;

/// A client connects to no follower before this time, so that its first calls do not compete with those handshakes.
const STANDBY_DELAY_MS: u64 = 1000;
/// The interval at which a group with appends replaces the failed connections to its replicas.
const STANDBY_CHECK_INTERVAL_MS: u64 = 10_000;

/// Numbers the notices in the order of their arrival, from 1.
type NoticeNumber = u64;

/// The notices that their nodes have not withdrawn.
#[derive(Default)]
pub struct Takeovers {
    last_number: NoticeNumber,
    /// The racks with at least one notice, by name.
    racks: BTreeMap<String, RackTakeover>,
}

struct RackTakeover {
    first_number: NoticeNumber,
    /// By node ID.
    numbers: HashMap<u32, NoticeNumber>,
}

/// What a group has done to follow a takeover.
pub struct TakeoverState {
    /// The notices up to this one no longer move the group.
    followed_number: NoticeNumber,
    /// When the connections to the group's replicas are next checked.
    standby_time_ms: u64,
}

impl Default for TakeoverState {
    fn default() -> Self {
        Self { followed_number: 0, standby_time_ms: STANDBY_DELAY_MS }
    }
}

impl Takeovers {
    fn add_notice(&mut self, node: &NodeDescriptor) {
        self.last_number += 1;
        let create_takeover = || RackTakeover { first_number: self.last_number, numbers: HashMap::default() };
        let takeover = self.racks.entry(node.rack.clone()).or_insert_with(create_takeover);
        takeover.numbers.insert(node.node_id, self.last_number);
    }

    pub fn remove_notice(&mut self, node_id: u32) {
        self.racks.retain(|_, takeover| {
            takeover.numbers.remove(&node_id);
            !takeover.numbers.is_empty()
        });
    }

    /// Returns the latest notice that speaks for `node`, or 0. Its own notice counts again, because a node that had not
    /// yet detected the cut has refused the calls that the first one sent to it.
    fn get_notice_number(&self, node: &NodeDescriptor) -> NoticeNumber {
        let takeover = self.racks.get(&node.rack);
        takeover.map_or(0, |takeover| takeover.numbers.get(&node.node_id).copied().unwrap_or(takeover.first_number))
    }
}

impl Dispatcher {
    pub(super) fn handle_takeover_notice(&mut self, node_id: u32, is_taking_over: bool) {
        // The rack of a gateway is unknown.
        let Some(node) = self.metadata.find_node(node_id).filter(|_| is_taking_over) else {
            return self.takeovers.remove_notice(node_id);
        };
        self.takeovers.add_notice(node);
        let mut has_redirected = false;
        for group in self.list_busy_groups() {
            if self.follow_takeover(group) {
                has_redirected = true;
                self.send_waiting_calls(group);
            }
        }
        if has_redirected {
            self.links.values_mut().for_each(Link::sort_queue_by_age);
        }
    }

    /// Applies the notices that `group` has not followed. Returns whether it has a new target.
    pub(super) fn follow_takeover(&mut self, group: u32) -> bool {
        let state = &mut self.groups[group as usize];
        let followed_number = std::mem::replace(&mut state.takeover.followed_number, self.takeovers.last_number);
        if followed_number == self.takeovers.last_number {
            return false;
        }
        let target = self.metadata.find_node(state.target_node_id);
        // If both racks have notices, the earlier one is probably from a winner that has failed since.
        let min_number = followed_number.max(target.map_or(0, |node| self.takeovers.get_notice_number(node)));
        let replicas = self.metadata.list_placed_nodes(group).filter_map(|node_id| self.metadata.find_node(node_id));
        let successor = replicas
            .filter(|node| target.is_some_and(|target| target.rack != node.rack))
            .find(|node| self.takeovers.get_notice_number(node) > min_number)
            .map(|node| node.node_id);
        let successor = successor.filter(|&node_id| self.check_reachable(node_id));
        successor.map(|node_id| self.redirect_group(group, node_id)).is_some()
    }

    /// Keeps a stream to every replica of a group with appends. If one rack has all leaders, the client would otherwise
    /// get no notice from the other, and its failover would wait for a handshake with each node there.
    pub(super) fn connect_to_replicas(&mut self, group: u32) {
        let state = &mut self.groups[group as usize].takeover;
        if self.now_ms >= state.standby_time_ms {
            state.standby_time_ms = self.now_ms + STANDBY_CHECK_INTERVAL_MS;
            for node_id in self.metadata.list_placed_nodes(group) {
                self.check_reachable(node_id);
            }
        }
    }
}
