//! Signals and resource limits of a server process.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::NetError;

/// Installs handlers for SIGTERM and SIGINT, and returns a future that completes at the first of them.
pub fn listen_for_termination() -> Result<impl Future<Output = ()> + Send + use<>, NetError> {
    let mut terminate = signal(SignalKind::terminate()).map_err(NetError::Signal)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(NetError::Signal)?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Raises the soft limit on open files to the hard limit, and returns the limit that is then in effect.
pub fn raise_open_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
