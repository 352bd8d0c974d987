//! Optional threads for the gRPC services, which take HTTP/2, TLS and protobuf off the shard's thread.

use std::{io, num::NonZero};

use tokio::runtime::{Builder, Handle, Runtime};

/// The runtime of the client connections. Dropping it closes them.
pub(crate) struct ClientThreads(Option<Runtime>);

impl ClientThreads {
    /// Starts `thread_count` threads. With 0, clients are served on the caller's runtime.
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let runtime = NonZero::new(thread_count).map(|thread_count| {
            Builder::new_multi_thread().worker_threads(thread_count.get()).thread_name("client").enable_all().build()
        });
        runtime.transpose().map(Self)
    }

    pub fn get_handle(&self) -> Handle {
        self.0.as_ref().map_or_else(Handle::current, |runtime| runtime.handle().clone())
    }
}

impl Drop for ClientThreads {
    fn drop(&mut self) {
        // A plain drop blocks, which Tokio forbids within another runtime.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
