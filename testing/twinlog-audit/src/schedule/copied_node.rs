//! The scenario that runs a copy of a node beside the original.

use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::prelude::*;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use super::directory_copy::DirectoryCopy;
use super::{DETECTABLE_AGE, Driver, RACK_CUT};
use crate::history::Expectation::{InactiveProcess, Progress, SingleCopy};
use crate::local_cluster::Process;

/// The routes name a copy by the sum of this number and its port.
const FIRST_COPY_NODE_ID: u32 = 1_000_000;

/// Starts the command of `original` on `copy` and on unused ports, without its faults. Returns the client address too.
fn start_copy(
    original: &Process,
    copy: &DirectoryCopy,
    marker_directory: &Path,
) -> anyhow::Result<(Child, SocketAddr)> {
    let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
    let (client_address, peer_address) = (listeners[0].local_addr()?, listeners[1].local_addr()?);
    drop(listeners);
    let [program, subcommand, flags @ ..] = &original.command[..] else {
        anyhow::bail!("the command of {} has no subcommand: {:?}", original.name, original.command);
    };
    let kept_flags = flags.chunks(2).filter(|pair| ["--config", "--node-id", "--rack"].contains(&pair[0].as_str()));
    let mut command = Command::new(program);
    command.arg(subcommand).args(kept_flags.flatten()).arg("--data-dir").arg(copy.get_path());
    command.args(["--client-address", &client_address.to_string(), "--peer-address", &peer_address.to_string()]);
    command.arg("--marker-file").arg(marker_directory.join("marker"));
    let log_file = std::fs::File::create(original.log_file.with_extension("copy.log"))?;
    command.stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file).kill_on_drop(true);
    Ok((command.spawn()?, client_address))
}

impl Driver<'_> {
    /// The copy must serve nothing, and the original must go on.
    pub(super) async fn run_node_copy(&mut self, node_id: u32) -> anyhow::Result<()> {
        if self.rng.random_bool(0.7) {
            self.inject_fault(RACK_CUT).await?;
            self.hold_faults(&[SingleCopy, Progress], None).await;
        }
        let layout = self.cluster.read_layout()?;
        let original = layout.get_node(node_id)?;
        let copies = self.copy_directories(&format!("node:{node_id}"), |process| process.name == original.name).await?;
        let marker_directory = tempfile::tempdir_in("/dev/shm").context("cannot create a directory in /dev/shm")?;
        let (mut child, address) = start_copy(original, &copies[0], marker_directory.path())?;
        let deadline = Instant::now() + self.recovery_timeout;
        while tokio::net::TcpStream::connect(address).await.is_err() {
            let is_starting = child.try_wait()?.is_none() && Instant::now() < deadline;
            ensure!(is_starting, "the copy of {} does not listen at {address}", original.name);
            sleep(Duration::from_millis(20)).await;
        }
        let copy_node_id = FIRST_COPY_NODE_ID + u32::from(address.port());
        self.load.client.add_connection(copy_node_id, &address.to_string())?;
        self.load.set_unlisted_node(Some(copy_node_id));
        self.hold_faults_for(DETECTABLE_AGE, &[], None).await;
        self.hold_faults(&[InactiveProcess { node_id: copy_node_id }, Progress], None).await;
        self.load.set_unlisted_node(None);
        Ok(child.kill().await?)
    }
}
