//! Shares a consumer's concurrent reads between the leaders, so that a slow one does not delay the groups of others.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;

#[derive(Default)]
struct NodeReads {
    /// With the sequence number of their arrival.
    queued_groups: VecDeque<(u64, u32)>,
    running_count: usize,
}

/// The groups that wait for a `Read`, or have one.
#[derive(Default)]
pub(super) struct ReadQueue {
    max_running_count: usize,
    nodes: BTreeMap<u32, NodeReads>,
    /// The node of each group with a running read.
    running_groups: HashMap<u32, u32>,
    last_sequence: u64,
}

impl ReadQueue {
    pub fn new(max_running_count: usize) -> Self {
        Self { max_running_count, ..Self::default() }
    }

    pub fn queue_read(&mut self, group: u32, leader_node_id: u32) {
        self.last_sequence += 1;
        self.nodes.entry(leader_node_id).or_default().queued_groups.push_back((self.last_sequence, group));
    }

    /// Returns the next group of the node with the fewest reads. The last quarter of the reads is for nodes without one.
    pub fn start_read(&mut self) -> Option<u32> {
        let unused_count = self.max_running_count - self.running_groups.len();
        let waiting_nodes = self.nodes.iter_mut().filter(|(_, node)| !node.queued_groups.is_empty());
        let (node_id, node) = waiting_nodes.min_by_key(|(_, node)| (node.running_count, node.queued_groups[0]))?;
        let reserved_count = if node.running_count == 0 { 0 } else { self.max_running_count / 4 };
        let (_, group) = node.queued_groups.pop_front_if(|_| unused_count > reserved_count)?;
        node.running_count += 1;
        self.running_groups.insert(group, *node_id);
        Some(group)
    }

    pub fn finish_read(&mut self, group: u32) {
        if let Some(node_id) = self.running_groups.remove(&group) {
            self.nodes.entry(node_id).or_default().running_count -= 1;
        }
    }

    pub fn take_queued_groups(&mut self) -> Vec<u32> {
        self.nodes.values_mut().flat_map(|node| node.queued_groups.drain(..)).map(|(_, group)| group).collect()
    }
}
