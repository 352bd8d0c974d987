//! Closes a connection once its remote certificate has expired, or the CA file no longer verifies it.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll},
};

use futures::task::AtomicWaker;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;
use tokio_util::sync::CancellationToken;

use crate::{connection::ByteStream, trust::TrustedAuthorities, validity::read_validity};

/// The chain that the remote end of an open connection has presented.
pub(crate) struct RemoteCertificate {
    chain: Vec<CertificateDer<'static>>,
    /// `None` if the remote end is the client.
    server_name: Option<ServerName<'static>>,
    remote_address: SocketAddr,
    handshake_time: UnixTime,
    /// The CAs that have last verified `chain`.
    authorities: Arc<TrustedAuthorities>,
    /// The times after the last verification at which a certificate of `chain` or of `authorities` expires.
    expiry_times: Vec<UnixTime>,
    state: Weak<GuardState>,
}

#[derive(Default)]
struct GuardState {
    /// Cancelled one check before `is_closed` is set.
    closing: CancellationToken,
    is_closed: AtomicBool,
    read_waker: AtomicWaker,
    write_waker: AtomicWaker,
}

/// A TLS stream that fails once its [`RemoteCertificate`] is invalid.
pub(crate) struct GuardedStream {
    stream: TlsStream<Box<dyn ByteStream>>,
    state: Arc<GuardState>,
    /// Their thread runs the checks.
    _credentials: Arc<dyn Send + Sync>,
}

impl RemoteCertificate {
    /// Announces the end of the connection if the chain is invalid, and closes it at the next call. Returns whether the
    /// connection is still open.
    pub fn check_connection(&mut self, authorities: &Arc<TrustedAuthorities>) -> bool {
        let Some(state) = self.state.upgrade() else { return false };
        if state.closing.is_cancelled() {
            state.is_closed.store(true, SeqCst);
            state.read_waker.wake();
            state.write_waker.wake();
            return false;
        }
        if let Err(error) = self.verify_chain(authorities) {
            tracing::info!(remote = %self.remote_address, %error, "closing a connection whose certificate is no longer valid");
            state.closing.cancel();
        }
        true
    }

    /// Verifies the chain if the CAs have changed or a certificate has expired. It may not need that one.
    fn verify_chain(&mut self, authorities: &Arc<TrustedAuthorities>) -> Result<(), rustls::Error> {
        let (now, certificate_count) = (UnixTime::now().max(self.handshake_time), self.expiry_times.len());
        self.expiry_times.retain(|time| *time >= now);
        if self.expiry_times.len() == certificate_count && Arc::ptr_eq(&self.authorities, authorities) {
            return Ok(());
        }
        self.authorities = authorities.clone();
        self.expiry_times = list_expiry_times(&self.chain, authorities);
        self.expiry_times.retain(|time| *time >= now);
        authorities.verify_chain(&self.chain, self.server_name.as_ref(), now)
    }
}

fn list_expiry_times(chain: &[CertificateDer<'_>], authorities: &TrustedAuthorities) -> Vec<UnixTime> {
    let chain_times = chain.iter().filter_map(|certificate| Some(read_validity(certificate).ok()?.end));
    chain_times.chain(authorities.verifier.revocations.iterate_expiry_times()).collect()
}

impl GuardedStream {
    /// Returns the stream, and the certificate whose checks close it.
    pub fn new(
        credentials: Arc<dyn Send + Sync>,
        authorities: &Arc<TrustedAuthorities>,
        stream: TlsStream<Box<dyn ByteStream>>,
        server_name: Option<ServerName<'static>>,
        remote_address: SocketAddr,
    ) -> io::Result<(Self, RemoteCertificate)> {
        let chain = stream.get_ref().1.peer_certificates().ok_or_else(|| io::Error::other("no remote certificate"))?;
        let state = Arc::<GuardState>::default();
        let mut certificate = RemoteCertificate {
            chain: chain.to_vec(),
            server_name,
            remote_address,
            handshake_time: UnixTime::now(),
            authorities: authorities.clone(),
            expiry_times: list_expiry_times(chain, authorities),
            state: Arc::downgrade(&state),
        };
        certificate.verify_chain(authorities).map_err(io::Error::other)?;
        Ok((Self { stream, state, _credentials: credentials }, certificate))
    }

    /// Returns a token that is cancelled about a second before the stream fails.
    pub fn get_closing_token(&self) -> CancellationToken {
        self.state.closing.clone()
    }

    fn poll_unless_closed<T>(
        &mut self,
        context: &mut Context<'_>,
        get_waker: fn(&GuardState) -> &AtomicWaker,
        poll_stream: impl FnOnce(Pin<&mut dyn ByteStream>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        get_waker(&self.state).register(context.waker());
        if self.state.is_closed.load(SeqCst) {
            let message = "the remote certificate has expired, or its CA has been removed or has revoked it";
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::ConnectionAborted, message)));
        }
        poll_stream(Pin::new(&mut self.stream), context)
    }
}

impl AsyncRead for GuardedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_unless_closed(context, |state| &state.read_waker, |stream, context| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for GuardedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_unless_closed(
            context,
            |state| &state.write_waker,
            |stream, context| stream.poll_write_vectored(context, slices),
        )
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_unless_closed(context, |state| &state.write_waker, |stream, context| stream.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_unless_closed(context, |state| &state.write_waker, |stream, context| stream.poll_shutdown(context))
    }
}
