//! Carries the channel messages of transfers between nodes. The shard repeats what is lost, so nothing here waits or
//! retries.

use std::sync::Arc;

use bytes::Bytes;
use twinlog_proto::v1::{ClusterMetadata, DeliverRequest};

use super::forwarding::{Forwarder, Link, LinkKind, LinkState};
use crate::metadata::MetadataCache;

pub(crate) struct ChannelTransport {
    metadata: Arc<MetadataCache>,
    forwarder: Arc<Forwarder>,
}

impl ChannelTransport {
    pub(super) fn new(metadata: Arc<MetadataCache>, forwarder: Arc<Forwarder>) -> Self {
        Self { metadata, forwarder }
    }

    /// Sends a message of this node's shard to that of `node_id`.
    pub fn send_message(&self, node_id: u32, message: Bytes) {
        self.route_request(DeliverRequest { message, node_id, hop_count: 0 });
    }

    /// Sends `request` one hop toward its node, or drops it.
    pub(super) fn route_request(&self, request: DeliverRequest) {
        if let Some(metadata) = self.metadata.get_current()
            && let Some(link) = self.select_link(&metadata, &request)
        {
            link.send_one_way(&DeliverRequest { hop_count: request.hop_count.saturating_add(1), ..request }.into());
        }
    }

    /// Returns the first link of the route that answers. Without one, that is the first that may yet answer.
    fn select_link(&self, metadata: &ClusterMetadata, request: &DeliverRequest) -> Option<Arc<Link>> {
        let mut silent_link = None;
        for node_id in self.forwarder.list_next_hops(metadata, request.node_id, request.hop_count) {
            let Some(link) = self.forwarder.get_link(metadata, node_id, LinkKind::Credits) else { continue };
            match link.get_state() {
                LinkState::Responsive => return Some(link),
                LinkState::Silent => silent_link = silent_link.or(Some(link)),
                LinkState::Failed(_) => {}
            }
        }
        silent_link
    }
}
