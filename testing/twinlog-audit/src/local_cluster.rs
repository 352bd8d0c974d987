//! Runs the `twinlog` command line against a local cluster.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::Deserialize;
use tonic::transport::{Certificate, ClientTlsConfig, Identity};

use crate::history::{Event, Recorder};

/// The part of `cluster.json` that the audit uses.
#[derive(Deserialize)]
pub struct Layout {
    pub processes: Vec<Process>,
    tls: TlsFiles,
}

/// The operator's credentials, if the cluster has TLS.
#[derive(Deserialize)]
struct TlsFiles {
    ca: Option<PathBuf>,
    cert: Option<PathBuf>,
    key: Option<PathBuf>,
}

#[derive(Deserialize)]
pub struct Process {
    pub name: String,
    pub rack: String,
    pub address: String,
    pub pid: Option<u32>,
    pub data_dir: PathBuf,
    pub log_file: PathBuf,
    /// The program and its arguments.
    pub command: Vec<String>,
}

impl Layout {
    pub fn read_tls_config(&self) -> anyhow::Result<Option<ClientTlsConfig>> {
        let TlsFiles { ca: Some(ca), cert: Some(cert), key: Some(key) } = &self.tls else { return Ok(None) };
        let authority = Certificate::from_pem(std::fs::read(ca)?);
        let identity = Identity::from_pem(std::fs::read(cert)?, std::fs::read(key)?);
        Ok(Some(
            ClientTlsConfig::new().domain_name("node.twinlog.internal").ca_certificate(authority).identity(identity),
        ))
    }

    pub fn get_node(&self, node_id: u32) -> anyhow::Result<&Process> {
        let name = format!("node-{node_id}");
        self.processes.iter().find(|process| process.name == name).with_context(|| format!("cluster.json lacks {name}"))
    }

    pub fn list_node_addresses(&self) -> Vec<String> {
        let nodes = self.processes.iter().filter(|process| process.name.starts_with("node-"));
        nodes.map(|process| process.address.clone()).collect()
    }
}

impl Process {
    /// Returns false if the process has exited. A zombie has an empty command line.
    pub fn is_running(&self) -> bool {
        self.pid.is_some_and(|pid| std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|bytes| !bytes.is_empty()))
    }
}

/// The directory of a local cluster. Dropping it stops the cluster's processes.
pub struct LocalCluster {
    program: PathBuf,
    directory: PathBuf,
    recorder: Arc<Recorder>,
}

impl LocalCluster {
    pub fn new(program: &Path, directory: &Path, recorder: Arc<Recorder>) -> Self {
        Self { program: program.to_owned(), directory: directory.to_owned(), recorder }
    }

    /// Runs the program with the space-separated `arguments` and `--dir`, and returns its standard output.
    pub async fn run_command(&self, arguments: &str) -> anyhow::Result<String> {
        self.run_command_of(&self.program, arguments).await
    }

    /// Like [`run_command`](Self::run_command), with the binary `program`.
    pub async fn run_command_of(&self, program: &Path, arguments: &str) -> anyhow::Result<String> {
        self.run_program(program, arguments, "--dir", &self.directory).await
    }

    /// Makes the process at `process_index` of the layout run `program` from its next start.
    pub fn set_process_program(&self, process_index: usize, program: &Path) -> anyhow::Result<()> {
        let path = self.directory.join("cluster.json");
        let mut layout: serde_json::Value = serde_json::from_slice(&std::fs::read(&path)?)?;
        layout["processes"][process_index]["command"][0] = serde_json::to_value(program)?;
        Ok(std::fs::write(&path, layout.to_string())?)
    }

    async fn run_program(
        &self,
        program: &Path,
        arguments: &str,
        path_flag: &str,
        path: &Path,
    ) -> anyhow::Result<String> {
        self.recorder.record_event(Event::Command { at_us: self.recorder.get_time_us(), arguments: arguments.into() });
        let mut command = tokio::process::Command::new(program);
        command.args(arguments.split_whitespace()).arg(path_flag).arg(path).kill_on_drop(true);
        let output = command.output().await.with_context(|| format!("cannot run {program:?}"))?;
        let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(output.status.success(), "`twinlog {arguments}` failed ({}): {stderr}{stdout}", output.status);
        Ok(stdout.into_owned())
    }

    pub fn read_layout(&self) -> anyhow::Result<Layout> {
        let path = self.directory.join("cluster.json");
        let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
        serde_json::from_str(&text).with_context(|| format!("cannot parse {path:?}"))
    }

    /// Returns the lines of `twinlog dump` for the replica of `group` on a stopped node, with their log indexes.
    pub async fn dump_replica(&self, node_id: u32, group: u32, flags: &str) -> anyhow::Result<Vec<(u64, String)>> {
        #[derive(Deserialize)]
        struct Entry {
            index: u64,
        }
        let layout = self.read_layout()?;
        let arguments = format!("dump --json --group {group} {flags}");
        let output =
            self.run_program(&self.program, &arguments, "--data-dir", &layout.get_node(node_id)?.data_dir).await?;
        output.lines().map(|line| Ok((serde_json::from_str::<Entry>(line)?.index, line.to_owned()))).collect()
    }

    /// Records an incident for each process whose log reports a panic, or an exit that no failed flush explains.
    pub fn record_crashes(&self) -> anyhow::Result<()> {
        for process in self.read_layout()?.processes {
            let log = String::from_utf8_lossy(&std::fs::read(&process.log_file)?).into_owned();
            let is_crash = |line: &str| {
                line.contains("panicked at")
                    || (line.starts_with("error:") && !line.contains("a flush of the WAL failed"))
            };
            let report: Vec<_> = log.lines().skip_while(|line| !is_crash(line)).take(3).collect();
            if !report.is_empty() {
                self.recorder.record_incident(format!("{} {}", process.name, report.join(" ")));
            }
        }
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // The command fails only if there is no cluster to stop.
        let _ =
            std::process::Command::new(&self.program).args(["local", "down", "--dir"]).arg(&self.directory).output();
    }
}
