//! The replies to `GetMetadata` and `GetMetadataDelta`, which all clients request together after a deployment.
//!
//! Each version is encoded once, and the replies take turns with all other work of their thread.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::Mutex;
use twinlog_net::ConnectionInfo;
use twinlog_proto::v1::{ClusterMetadata, Error, GetMetadataDeltaRequest, GetMetadataRequest};

use super::framing::encode_with_prefix;
use crate::{access::VisibleMetadata, metadata::MetadataCache};

/// After replies of this many bytes, the next one waits until every other runnable task has run.
const TURN_BYTES: usize = 256 << 10;
/// A reply counts as at least this many bytes, for its system calls.
const MIN_REPLY_BYTES: usize = 16 << 10;

pub(super) trait MetadataRequest {
    /// Returns `None` if the reply is the whole metadata.
    fn get_base_version(&self) -> Option<u64>;
}

impl MetadataRequest for GetMetadataRequest {
    fn get_base_version(&self) -> Option<u64> {
        None
    }
}

impl MetadataRequest for GetMetadataDeltaRequest {
    fn get_base_version(&self) -> Option<u64> {
        Some(self.base_version)
    }
}

/// The calls get the lock in the order of their arrival.
#[derive(Default)]
pub(super) struct MetadataReplies(Mutex<ReplyState>);

#[derive(Default)]
struct ReplyState {
    visible_metadata: VisibleMetadata,
    /// The metadata of the last reply and its encoding: first with the access lists, then without.
    encodings: [Option<(Arc<ClusterMetadata>, Bytes)>; 2],
    /// The bytes of the replies since the last yield.
    turn_bytes: usize,
}

impl MetadataReplies {
    /// Waits for the call's turn, and returns its message: the changes since `base_version`, or else the whole metadata.
    pub async fn create_reply(
        &self,
        cache: &MetadataCache,
        connection: &ConnectionInfo,
        base_version: Option<u64>,
    ) -> Result<Bytes, Error> {
        let mut state = self.0.lock().await;
        if state.turn_bytes >= TURN_BYTES {
            tokio::task::yield_now().await;
            state.turn_bytes = 0;
        }
        let message = state.encode_reply(cache, connection, base_version)?;
        state.turn_bytes += message.len().max(MIN_REPLY_BYTES);
        Ok(message)
    }
}

impl ReplyState {
    fn encode_reply(
        &mut self,
        cache: &MetadataCache,
        connection: &ConnectionInfo,
        base_version: Option<u64>,
    ) -> Result<Bytes, Error> {
        let metadata = cache.get_usable()?;
        let replacement = self.visible_metadata.find_replacement(connection, &metadata);
        let encoding = &mut self.encodings[usize::from(replacement.is_some())];
        let (metadata, checksum) =
            replacement.map_or((metadata, None), |(visible, checksum)| (visible, Some(checksum)));
        if let Some(base_version) = base_version {
            let checksum = checksum.unwrap_or_else(|| cache.get_checksum(&metadata));
            return Ok(encode_with_prefix(&metadata.create_delta(base_version, checksum)).into());
        }
        encoding.take_if(|(encoded_metadata, _)| !Arc::ptr_eq(encoded_metadata, &metadata));
        Ok(encoding.get_or_insert_with(|| (metadata.clone(), encode_with_prefix(&*metadata).into())).1.clone())
    }
}
