//! The calls of the copier.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::future::BoxFuture;
use twinlog_client::Client;
use twinlog_core::ClusterVersion;
use twinlog_proto::v1::call_reply::Result as CallResult;
use twinlog_proto::v1::{ClusterMetadata, Error, ReadEntriesReply, ReadEntriesRequest, call::Request};

/// An unavailable group delays the file of its partition by this time.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The cluster that is copied. The simulator has its own implementation.
pub trait Cluster: Send + Sync {
    /// Executes `request` at its group's leader.
    fn execute_call(&self, request: Request, timeout: Duration) -> BoxFuture<'_, CallResult>;

    /// Returns metadata that is at least as new as that of one node now.
    fn fetch_metadata(&self) -> BoxFuture<'_, Result<Arc<ClusterMetadata>, Error>>;

    /// Returns the newest metadata that a reply or [`Self::fetch_metadata`] has led to.
    fn get_cached_metadata(&self) -> Arc<ClusterMetadata>;

    /// Reads the copier's own clock.
    fn read_unix_ms(&self) -> u64;
}

impl Cluster for Client {
    fn execute_call(&self, request: Request, timeout: Duration) -> BoxFuture<'_, CallResult> {
        Box::pin(self.execute(request, timeout))
    }

    fn fetch_metadata(&self) -> BoxFuture<'_, Result<Arc<ClusterMetadata>, Error>> {
        Box::pin(self.refresh_metadata())
    }

    fn get_cached_metadata(&self) -> Arc<ClusterMetadata> {
        self.get_metadata()
    }

    fn read_unix_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }
}

#[derive(Clone)]
pub(super) struct GroupClient {
    pub cluster: Arc<dyn Cluster>,
    pub group: u32,
    pub page_bytes: u32,
}

impl GroupClient {
    pub async fn send_request<T: TryFrom<CallResult, Error = Error>>(
        &self,
        request: impl Into<Request>,
    ) -> Result<T, Error> {
        self.cluster.execute_call(request.into(), CALL_TIMEOUT).await.try_into()
    }

    /// Sends `request` for this group.
    async fn read_entries(&self, request: ReadEntriesRequest) -> Result<ReadEntriesReply, Error> {
        let max_format_version = ClusterVersion::NEWEST.get_number();
        self.send_request(ReadEntriesRequest { group: self.group, max_format_version, ..request }).await
    }

    /// Returns a page without entries.
    pub async fn read_status(&self, after_index: u64) -> Result<ReadEntriesReply, Error> {
        self.read_entries(ReadEntriesRequest { after_index, ..Default::default() }).await
    }

    pub async fn read_page(&self, after_index: u64, allow_lost_keys: bool) -> Result<ReadEntriesReply, Error> {
        let max_bytes = self.page_bytes;
        self.read_entries(ReadEntriesRequest { after_index, max_bytes, allow_lost_keys, ..Default::default() }).await
    }

    pub async fn read_state_page(&self, position: usize) -> Result<ReadEntriesReply, Error> {
        self.read_entries(ReadEntriesRequest { state_position: Some(position as u64), ..Default::default() }).await
    }
}

pub(super) fn get_generation(page: &ReadEntriesReply) -> u64 {
    page.header.unwrap_or_default().generation
}
