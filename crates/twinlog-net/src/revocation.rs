//! Ends the open connections whose remote certificate a new CA file no longer accepts.

use std::{
    collections::HashMap,
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak},
    task::{Context, Poll},
};

use futures::task::AtomicWaker;
use rustls::pki_types::UnixTime;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{
    connection::ByteStream,
    trust::{PresentedChain, TrustStore},
};

/// The remote ends of all open TLS connections of a process, incoming and outgoing.
#[derive(Default)]
pub(crate) struct RemoteEnds(Mutex<Vec<Weak<RemoteEnd>>>);

pub(crate) struct RemoteEnd {
    chain: PresentedChain,
    /// The chain is verified as of this time, so that its expiry ends no connection.
    handshake_time: UnixTime,
    rejection: OnceLock<rustls::Error>,
    reader: AtomicWaker,
}

impl RemoteEnds {
    /// Lists the remote end of a new connection until it is dropped.
    pub fn add_remote_end(&self, chain: PresentedChain) -> Arc<RemoteEnd> {
        let handshake_time = UnixTime::now();
        let remote_end =
            Arc::new(RemoteEnd { chain, handshake_time, rejection: OnceLock::new(), reader: AtomicWaker::new() });
        let mut remote_ends = self.lock_list();
        if remote_ends.len() == remote_ends.capacity() {
            remote_ends.retain(|remote_end| remote_end.strong_count() > 0);
            let open_count = remote_ends.len();
            remote_ends.reserve(open_count);
        }
        remote_ends.push(Arc::downgrade(&remote_end));
        remote_end
    }

    /// Ends each connection whose chain `trust` rejects.
    pub fn verify_chains(&self, trust: &TrustStore) {
        let remote_ends: Vec<_> = self.lock_list().iter().filter_map(Weak::upgrade).collect();
        // Thousands of connections share a few certificates.
        let mut results = HashMap::new();
        let mut connection_count = 0;
        for remote_end in &remote_ends {
            let result = results.entry(&remote_end.chain).or_insert_with(|| remote_end.verify_chain(trust));
            if let Err(error) = result
                && remote_end.rejection.set(error.clone()).is_ok()
            {
                remote_end.reader.wake();
                connection_count += 1;
            }
        }
        if connection_count > 0 {
            tracing::warn!(connection_count, "closed the connections whose certificates the new CA file rejects");
        }
    }

    fn lock_list(&self) -> MutexGuard<'_, Vec<Weak<RemoteEnd>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl RemoteEnd {
    pub fn verify_chain(&self, trust: &TrustStore) -> Result<(), rustls::Error> {
        trust.verify_chain(&self.chain, self.handshake_time)
    }

    /// Returns a stream whose reads and writes fail once this end's chain is rejected.
    pub fn guard_stream(self: Arc<Self>, stream: impl ByteStream + 'static) -> Box<dyn ByteStream> {
        Box::new(RevocableStream { stream, remote_end: self })
    }
}

struct RevocableStream<S> {
    stream: S,
    remote_end: Arc<RemoteEnd>,
}

impl<S: ByteStream> RevocableStream<S> {
    fn get_stream(&mut self) -> io::Result<Pin<&mut S>> {
        match self.remote_end.rejection.get() {
            None => Ok(Pin::new(&mut self.stream)),
            Some(error) => Err(io::Error::new(io::ErrorKind::ConnectionAborted, error.clone())),
        }
    }
}

impl<S: ByteStream> AsyncRead for RevocableStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.remote_end.reader.register(context.waker());
        self.get_stream()?.poll_read(context, buffer)
    }
}

impl<S: ByteStream> AsyncWrite for RevocableStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
