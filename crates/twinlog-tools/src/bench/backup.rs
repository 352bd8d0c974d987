//! Runs `twinlog backup run` beside the load, and collects its lag.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

use crate::load_processes::LoadProgram;
use crate::local::{ChildProcesses, list_tls_arguments};
use crate::report::BackupReport;

/// A line that the process prints once a second.
#[derive(serde::Deserialize)]
struct StatusLine {
    lag_s: f64,
    file_count: u64,
    byte_count: u64,
}

/// Dropping it kills the process.
pub(super) struct BackupProcess {
    children: ChildProcesses,
    output: NamedTempFile,
}

impl BackupProcess {
    pub fn start(program: &LoadProgram, endpoints: &[String], url: &str) -> Result<Self> {
        let (mut children, output) = (ChildProcesses::default(), NamedTempFile::new()?);
        let mut command = Command::new(&program.path);
        command.args(["backup", "run", "--json", "--to", url, "--endpoints", &endpoints.join(",")]);
        command.args(list_tls_arguments(&program.tls)).stdout(output.reopen()?);
        children.start_command(command)?;
        Ok(Self { children, output })
    }

    /// Stops the process, and reports about its last `duration_s` seconds.
    pub fn finish_backup(mut self, duration_s: f64) -> Result<BackupReport> {
        ensure!(self.children.are_all_running()?, "the backup process has exited during the run");
        let text = fs::read_to_string(&self.output)?;
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(serde_json::from_str);
        let lines: Vec<StatusLine> = lines.collect::<Result<_, _>>()?;
        let StatusLine { file_count, byte_count, .. } =
            *lines.last().context("the backup process has printed no status")?;
        let first_index = lines.len().saturating_sub(duration_s.ceil() as usize);
        let lags_s = Vec::from_iter(lines[first_index..].iter().map(|line| line.lag_s));
        Ok(BackupReport { max_lag_s: lags_s.iter().copied().fold(0.0, f64::max), lags_s, file_count, byte_count })
    }
}
