//! Handles the frames that peers send.

use bytes::Bytes;
use twinlog_consensus::{GroupId, Message, MessageBody, NodeId, ProcessId};

use super::frame::{Frame, FrameError, Item};
use crate::prefetch::PREFETCH_BATCH_SIZE;
use crate::{Lane, LinkId, Output, Shard};

impl Shard {
    pub(crate) fn handle_frame(&mut self, link_id: LinkId, frame: Bytes) {
        let Some(&(node_id, lane)) = self.host.peers.links.get(&link_id) else { return };
        if lane == Lane::Bulk
            && let Some(peer) = self.host.peers.nodes.get_mut(&node_id)
        {
            peer.bulk_activity_at = self.host.now.monotonic;
        }
        let result = match lane {
            Lane::Replication => self.handle_replication_frame(node_id, &frame).map_err(|error| error.to_string()),
            Lane::Bulk => self.host.storage.handle_transfer_message(node_id, frame).map_err(|error| error.to_string()),
        };
        if let Err(error) = result {
            tracing::warn!(peer = node_id.0, ?lane, error, "closing a connection after a malformed frame");
            self.host.counters.malformed_frames += 1;
            self.close_link(link_id);
        }
    }

    fn handle_replication_frame(&mut self, node_id: NodeId, bytes: &[u8]) -> Result<(), FrameError> {
        let mut frame = Frame::open(bytes)?;
        // A frame of a newer version proves that the cluster has it, although this node's metadata may not say so yet.
        self.host.storage.raise_format_version(frame.version);
        let (report, item_length) = (frame.report, frame.items.len());
        let Some(sender) = self.host.peers.get_link(node_id).map(|link| link.remote) else { return Ok(()) };
        self.host.clock.record_report(self.host.now, node_id, &report);
        let mut batch = Vec::new();
        while !frame.items.is_empty() {
            batch.reserve(PREFETCH_BATCH_SIZE);
            while !frame.items.is_empty() && batch.len() < PREFETCH_BATCH_SIZE {
                batch.push(frame.decode_item()?);
            }
            self.prefetch_for_messages(batch.iter().filter_map(|item| match item {
                Item::Consensus { group_id, .. } => Some(*group_id),
                _ => None,
            }));
            batch.drain(..).for_each(|item| self.handle_item(sender, item));
        }
        let host = &mut self.host;
        if let Some(peer) = host.peers.nodes.get_mut(&node_id) {
            if report.metadata_version > host.metadata.version.max(peer.detector.get_report().metadata_version) {
                host.outputs.push(Output::RefreshMetadata);
            }
            peer.detector.record_frame(host.now.monotonic, &host.config, report);
            if let Some(link) = &mut peer.link {
                link.record_frame(report, item_length, host.storage.get_last_sequence());
            }
        }
        Ok(())
    }

    fn handle_item(&mut self, sender: ProcessId, item: Item) {
        match item {
            Item::Consensus { group_id, message } => self.handle_message(sender, group_id, message),
            Item::DamageReport { group_id, first_offset } => {
                self.handle_damage_report(sender.replica_id.node_id, group_id, first_offset)
            }
            Item::RemovalQuery { group_id } => self.answer_removal_query(sender.replica_id.node_id, group_id),
            Item::RemovalApproval { group_id, generation, epoch } => {
                self.handle_removal_approval(group_id, generation, epoch)
            }
        }
    }

    fn handle_message(&mut self, sender: ProcessId, group_id: GroupId, message: Message) {
        if matches!(message.body, MessageBody::Synchronize { .. }) && self.host.is_placed_here(group_id) {
            self.prepare_learner(group_id, message.generation);
        }
        let is_unavailable = matches!(message.body, MessageBody::Unavailable);
        if let Some(group) = self.groups.get_mut(group_id) {
            if is_unavailable {
                group.handle_unavailable_replica(&mut self.host);
            }
            group.step_replica(&mut self.host, |replica, context| replica.handle_message(context, sender, message));
        } else if !is_unavailable {
            let message = Message { body: MessageBody::Unavailable, ..message };
            self.host.peers.send_to_replica(sender.replica_id, &Item::Consensus { group_id, message });
        }
    }
}
