//! Divides the clients of one machine among processes, so that each stays within its limit on open files.

use std::{
    io,
    os::{
        fd::{AsFd, OwnedFd},
        unix::net,
    },
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result};
use rustix::process::{Resource, getrlimit};
use tokio::net::UnixStream;
use twinlog_net::TlsOptions;

use crate::local::ChildProcesses;

/// The coordinator's status calls, samples, cursors, log reads, direct calls, subscribers and snapshots can each have a
/// connection to every node.
const AUXILIARY_CLIENT_COUNT: u64 = 7;
/// The descriptors of a client's runtime and timer.
const THREAD_DESCRIPTOR_COUNT: u64 = 8;

/// Returns how many clients one process can connect to each of `node_count` nodes, at least 1.
pub fn count_clients_per_process(node_count: usize) -> u32 {
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let client_count = file_limit / (node_count as u64 + THREAD_DESCRIPTOR_COUNT);
    client_count.saturating_sub(AUXILIARY_CLIENT_COUNT).clamp(1, u32::MAX.into()) as u32
}

/// What a further load process runs.
#[derive(Clone, Debug)]
pub struct LoadProgram {
    /// The `twinlog` binary.
    pub path: PathBuf,
    pub tls: TlsOptions,
}

impl LoadProgram {
    /// Adds a load process to `children`, and returns the connection to it.
    pub fn start_process(&self, children: &mut ChildProcesses) -> Result<UnixStream> {
        let (socket, child_socket) = net::UnixStream::pair()?;
        let mut command = Command::new(&self.path);
        command.args(["bench", "--join-parent"]).stdin(OwnedFd::from(child_socket)).stdout(Stdio::null());
        command.args(crate::local::list_tls_arguments(&self.tls));
        children.start_command(command)?;
        Ok(register_socket(socket)?)
    }
}

/// Returns the other end of the connection from [`LoadProgram::start_process`].
pub fn connect_to_parent() -> Result<UnixStream> {
    let socket = net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    socket.local_addr().context("--join-parent needs a Unix socket as its standard input")?;
    Ok(register_socket(socket)?)
}

fn register_socket(socket: net::UnixStream) -> io::Result<UnixStream> {
    socket.set_nonblocking(true)?;
    UnixStream::from_std(socket)
}
