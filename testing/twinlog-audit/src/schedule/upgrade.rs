//! Restarts the processes with another release between two scenarios.

use std::path::Path;

use rand::prelude::*;

use super::Driver;
use crate::local_cluster::Process;

impl Driver<'_> {
    /// Successive values of `step_index` give `new_program` to rack-a only, to rack-b only, and to random nodes. So
    /// each release catches up from the other. The witness processes always get a random one.
    pub async fn mix_releases(
        &mut self,
        step_index: usize,
        old_program: &Path,
        new_program: &Path,
    ) -> anyhow::Result<()> {
        let upgraded_rack = [Some("rack-a"), Some("rack-b"), None][step_index % 3];
        for (process_index, process) in self.cluster.read_layout()?.processes.iter().enumerate() {
            let is_upgraded = match upgraded_rack {
                Some(rack) if process.name.starts_with("node-") => process.rack == rack,
                _ => self.rng.random(),
            };
            self.restart_with_program(process_index, process, if is_upgraded { new_program } else { old_program })
                .await?;
        }
        Ok(())
    }

    pub async fn finalize_upgrade(&self, new_program: &Path) -> anyhow::Result<()> {
        for (process_index, process) in self.cluster.read_layout()?.processes.iter().enumerate() {
            self.restart_with_program(process_index, process, new_program).await?;
        }
        self.cluster.run_command("cluster finalize-upgrade").await.map(drop)
    }

    async fn restart_with_program(
        &self,
        process_index: usize,
        process: &Process,
        program: &Path,
    ) -> anyhow::Result<()> {
        let program = program.canonicalize()?;
        if Path::new(&process.command[0]) == program {
            return Ok(());
        }
        self.cluster.set_process_program(process_index, &program)?;
        self.inject_fault(&format!("stop --target {}", process.name.replace('-', ":"))).await?;
        self.heal_faults().await?;
        self.wait_until_paired(self.recovery_timeout).await
    }
}
