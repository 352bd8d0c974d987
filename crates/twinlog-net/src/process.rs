//! Signals and resource limits of a server process.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::NetError;

/// Covers the connections and files of a node with the default limits. Each takes 8 bytes of kernel memory.
const RESERVED_DESCRIPTOR_COUNT: u64 = 32_768;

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

/// Like [`listen_for_termination`], and survives the signals that hooks for log rotation and certificate renewal send.
pub fn listen_for_server_signals() -> Result<impl Future<Output = ()> + Send + use<>, NetError> {
    for kind in [SignalKind::user_defined1(), SignalKind::user_defined2()] {
        // Tokio never removes a handler.
        drop(signal(kind).map_err(NetError::Signal)?);
    }
    let mut hangup = signal(SignalKind::hangup()).map_err(NetError::Signal)?;
    tokio::spawn(async move {
        while hangup.recv().await.is_some() {
            tracing::info!("ignoring SIGHUP: changed TLS files are reloaded without it, and settings need a restart");
        }
    });
    listen_for_termination()
}

/// Raises the soft limit on open files to the hard limit, and returns the limit that is then in effect. Call it
/// before the first thread starts.
pub fn raise_open_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    reserve_descriptors(limit.min(RESERVED_DESCRIPTOR_COUNT) as i32);
    limit
}

/// Grows the kernel's descriptor table now. Linux doubles it on demand, and in a process with threads each doubling blocks
/// every call that opens a file or a socket for an RCU grace period of 25 to 50 ms (`journal/node/front-end.md`).
fn reserve_descriptors(descriptor_count: i32) {
    if let Err(error) = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), descriptor_count - 1) {
        tracing::debug!(%error, descriptor_count, "cannot grow the descriptor table");
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn descriptor_table_has_its_final_size_from_the_start() {
        let limit = super::raise_open_file_limit();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let table_size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(table_size.trim().parse::<u64>().unwrap() >= limit.min(20_000), "{table_size}");
    }
}
