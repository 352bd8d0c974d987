//! Two nodes with a replica of one group, which exchange the messages of state syncs and repairs.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use twinlog_consensus::NodeId;
use twinlog_storage::{ClusterVersion, Event, SimulatedFileSystem, StateSyncOutcome, StorageConfig};

use crate::model::ModelLog;
use crate::node::{GROUP, TestNode, find_bytes, format_value};

pub struct NodePair {
    pub disks: [SimulatedFileSystem; 2],
    pub nodes: [TestNode; 2],
    pub log: ModelLog,
    pub outcomes: Vec<StateSyncOutcome>,
    pub delivered_messages: Vec<Bytes>,
    /// The number of the variant of the messages that are not delivered.
    pub dropped_message_kind: Option<u8>,
}

impl NodePair {
    /// Node 0 has `record_count` records in segments, and node 1 an empty replica.
    pub fn new(record_count: u64, config: StorageConfig) -> Self {
        Self::new_at_version(record_count, config, ClusterVersion::NEWEST)
    }

    pub fn new_at_version(record_count: u64, config: StorageConfig, version: ClusterVersion) -> Self {
        let disks: [SimulatedFileSystem; 2] = Default::default();
        let mut nodes = [0, 1].map(|node| {
            TestNode::try_open_at_version(
                Arc::new(disks[node].clone()),
                config.clone(),
                node as u32,
                u64::MAX - 1 - node as u64,
                version,
            )
            .unwrap()
        });
        let mut log = nodes[0].create_group(GROUP);
        nodes[0].put_keys(GROUP, &mut log, 0..record_count);
        nodes[0].run_checkpoint();
        nodes[1].storage.create_replica(GROUP, Bytes::from_static(b"learner")).unwrap();
        Self { disks, nodes, log, outcomes: Vec::new(), delivered_messages: Vec::new(), dropped_message_kind: None }
    }

    /// Exchanges messages for `round_count` rounds of 10 ms, and acts on events as the shard does.
    pub fn run_rounds(&mut self, round_count: usize) {
        [0, 1].repeat(round_count).into_iter().for_each(|node| self.run_node(node));
    }

    /// Runs the half of a round that belongs to `node`.
    pub fn run_node(&mut self, node: usize) {
        self.nodes[node].run_for(Duration::from_millis(10));
        for event in std::mem::take(&mut self.nodes[node].events) {
            match event {
                // The kind follows the version and the group.
                Event::SendStateSyncMessage { message, .. } if Some(message[2]) == self.dropped_message_kind => {}
                Event::SendStateSyncMessage { message, .. } => {
                    self.delivered_messages.push(message.clone());
                    self.nodes[1 - node].storage.handle_state_sync_message(NodeId(node as u32), message).unwrap();
                }
                Event::SnapshotStaged { .. } => assert!(self.nodes[node].storage.install_snapshot(GROUP).is_ok()),
                Event::RepairNeeded { .. } => self.nodes[node].storage.start_repair(GROUP, &[NodeId(1 - node as u32)]),
                Event::StateSyncEnded { outcome, .. } => self.outcomes.push(outcome),
                _ => {}
            }
        }
    }

    /// Runs rounds until `condition` holds, for at most 20 s.
    #[track_caller]
    pub fn run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        for _ in 0..2000 {
            if condition(self) {
                return;
            }
            self.run_rounds(1);
        }
        panic!("the condition does not hold after 2000 rounds");
    }

    pub fn start_state_sync(&mut self) {
        self.nodes[0].storage.start_state_sync(GROUP, NodeId(1), Bytes::new()).unwrap();
    }

    /// Runs a whole state sync, checks the result, and returns the bytes that it took.
    pub fn sync_snapshot(&mut self) -> u64 {
        let previous_bytes = self.nodes[1].get_metric("transfer_received_bytes");
        self.start_state_sync();
        self.run_rounds(200);
        assert_eq!(self.outcomes.pop(), Some(StateSyncOutcome::Completed(self.log.get_last_index())));
        self.nodes[1].verify_group(GROUP, &self.log);
        self.nodes[1].get_metric("transfer_received_bytes") - previous_bytes
    }

    pub fn flip_bit_in(&self, node: usize, pattern: &[u8]) {
        let (name, position) = find_bytes(&self.disks[node], "data", pattern);
        self.disks[node].flip_bit(&name, position);
    }

    pub fn damage_record(&self, node: usize, offset: u64) {
        self.flip_bit_in(node, &format_value(GROUP, offset));
    }

    /// Restarts node 0 on a fixture of format version 3, in which the same writes were made.
    pub fn restart_sender_on_fixture(&mut self, fixture_name: &str, config: StorageConfig) {
        self.disks[0] = crate::migration::load_migrated_fixture(fixture_name);
        self.nodes[0] = TestNode::open_with_config(&self.disks[0], config, 0);
    }

    pub fn restart_receiver(&mut self) {
        self.disks[1].lose_power(0);
        self.nodes[1] = TestNode::open_with_config(&self.disks[1], StorageConfig::new_for_simulation(), 1);
    }
}
