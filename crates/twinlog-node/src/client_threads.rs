//! Optional threads for the gRPC services, which take HTTP/2, TLS and protobuf off the shard's thread.

use std::io;

use tokio::runtime::Handle;
use twinlog_net::BackgroundRuntime;

/// The runtime of the client connections. Dropping it closes them.
pub(crate) struct ClientThreads(Option<BackgroundRuntime>);

impl ClientThreads {
    /// Starts `thread_count` threads. With 0, clients are served on the caller's runtime.
    pub fn start(thread_count: usize) -> io::Result<Self> {
        (thread_count > 0).then(|| BackgroundRuntime::start("client", thread_count)).transpose().map(Self)
    }

    pub fn get_handle(&self) -> Handle {
        self.0.as_ref().map_or_else(Handle::current, |runtime| runtime.get_handle().clone())
    }
}
