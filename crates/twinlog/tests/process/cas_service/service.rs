//! Three `twinlog witness` processes, with control over their directories and restart markers.

use std::{fs, path::PathBuf, process::Child, time::Duration};

use rustix::process::Signal;
use tempfile::TempDir;
use tokio::time::timeout;
use twinlog_cas_server::{PROCESS_COUNT, ServerConfig};
use twinlog_net::Network;
use twinlog_tools::{
    local::{PortReservation, ProcessHandle, create_temporary_directory, spawn_process},
    wait::wait_until,
};
use twinlog_witness::{ProcessStatus, get_cas_process_status};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_twinlog");
pub const CONDITION_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Service {
    addresses: Vec<String>,
    children: [Option<Child>; PROCESS_COUNT],
    directory: TempDir,
    ports: PortReservation,
}

impl Service {
    /// Starts no process.
    pub fn new() -> Self {
        let ports = PortReservation::reserve_ports(2 * PROCESS_COUNT).unwrap();
        let addresses = ports.ports[..PROCESS_COUNT].iter().map(|port| format!("127.0.0.1:{port}")).collect();
        Self { addresses, children: Default::default(), directory: create_temporary_directory().unwrap(), ports }
    }

    pub fn get_addresses(&self) -> Vec<String> {
        self.addresses.clone()
    }

    pub fn get_metrics_address(&self, index: usize) -> String {
        format!("127.0.0.1:{}", self.ports.ports[PROCESS_COUNT + index])
    }

    pub fn get_config(&self, index: usize) -> ServerConfig {
        ServerConfig {
            index,
            addresses: self.get_addresses(),
            data_directory: self.directory.path().join(index.to_string()),
            marker_directory: self.directory.path().join("markers"),
        }
    }

    fn get_log_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("{index}.log"))
    }

    pub fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_log_path(index)).unwrap_or_default()
    }

    /// Starts the process `index` from the binary `program`, unless it runs.
    pub fn start_process(&mut self, index: usize, program: &str) {
        self.start_process_with_flags(index, program, &[]);
    }

    /// Restarts the process `index` with `--trust-directory` if it needs that beside a lost directory.
    pub async fn attest_process(&mut self, index: usize) {
        let problem = self.get_status(index).await.problem;
        if let Some((_, state_id)) =
            problem.split_once("--trust-directory ").filter(|_| problem.contains("cannot prove"))
        {
            self.kill_process(index);
            self.start_process_with_flags(index, PROGRAM, &[format!("--trust-directory={state_id}")]);
        }
    }

    fn start_process_with_flags(&mut self, index: usize, program: &str, flags: &[String]) {
        if self.children[index].is_some() {
            return;
        }
        let config = self.get_config(index);
        let command = [
            program.into(),
            "witness".into(),
            format!("--index={index}"),
            format!("--addresses={}", self.addresses.join(",")),
            format!("--data-dir={}", config.data_directory.display()),
            format!("--marker-dir={}", config.marker_directory.display()),
            format!("--metrics-address={}", self.get_metrics_address(index)),
        ];
        self.children[index] =
            Some(spawn_process(&[&command, flags].concat(), &self.get_log_path(index), true).unwrap());
    }

    pub fn kill_process(&mut self, index: usize) {
        let Some(mut child) = self.children[index].take() else { return };
        assert_eq!(child.try_wait().unwrap(), None, "process {index} has exited by itself");
        child.kill().unwrap();
        child.wait().unwrap();
    }

    fn get_handle(&self, index: usize) -> ProcessHandle {
        ProcessHandle::find_process(self.children[index].as_ref().unwrap().id()).unwrap()
    }

    pub async fn pause_process(&self, index: usize) {
        let handle = self.get_handle(index);
        handle.send_signal(Signal::STOP);
        wait_until("the process to pause", CONDITION_TIMEOUT, async || handle.is_stopped()).await.unwrap();
    }

    pub fn resume_process(&self, index: usize) {
        self.get_handle(index).send_signal(Signal::CONT);
    }

    /// Returns the files of a process that is paused or has ended.
    pub fn read_database(&self, index: usize) -> DatabaseFiles {
        let paths = fs::read_dir(self.get_config(index).data_directory).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (fs::read(&path).unwrap(), path)).collect()
    }

    /// Replaces the directory of a process that has ended by one with `database`, or by an empty one.
    pub fn replace_directory(&self, index: usize, database: Option<&DatabaseFiles>) {
        let directory = self.get_config(index).data_directory;
        fs::remove_dir_all(&directory).unwrap();
        fs::create_dir(&directory).unwrap();
        database.into_iter().flatten().for_each(|(contents, path)| fs::write(path, contents).unwrap());
    }

    /// Has the effect of a reboot on a process that has ended.
    pub fn delete_marker(&self, index: usize) {
        let path = self.get_config(index).get_marker_path();
        if path.exists() {
            fs::remove_file(path).unwrap();
        }
    }

    /// Returns the default status for a process that does not answer.
    pub async fn get_status(&self, index: usize) -> ProcessStatus {
        let network = Network::default();
        let status = timeout(Duration::from_secs(2), get_cas_process_status(&network, &self.addresses[index])).await;
        status.ok().and_then(Result::ok).unwrap_or_default()
    }

    pub async fn wait_until_ready(&self) {
        for index in 0..PROCESS_COUNT {
            let is_ready = async || self.get_status(index).await.is_ready;
            wait_until(&format!("process {index} to be ready"), CONDITION_TIMEOUT, is_ready).await.unwrap();
        }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        for mut child in self.children.iter_mut().filter_map(Option::take) {
            let _has_exited = child.kill().and_then(|()| child.wait());
        }
        for index in (0..PROCESS_COUNT).filter(|_| std::thread::panicking()) {
            let log = self.read_log(index);
            let lines: Vec<_> = log.lines().collect();
            eprintln!("The log of process {index} ends with:\n{}", lines[lines.len().saturating_sub(20)..].join("\n"));
        }
    }
}

/// The contents and the path of each file of a data directory.
pub type DatabaseFiles = Vec<(Vec<u8>, std::path::PathBuf)>;
