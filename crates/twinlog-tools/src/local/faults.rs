//! Injects and undoes faults.
//!
//! Each change edits the list of active faults, and then brings every process into the state that the list
//! implies. So faults can overlap in any order.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use twinlog_net::fault::FaultFile;

use super::{
    ActiveFault, ClusterFile, LocalCluster, ProcessEntry,
    cluster_file::ignore_missing,
    fault_files::build_fault_file,
    process::{ProcessHandle, spawn_process},
};
use crate::{
    wait::wait_until,
    workload::{Fault, FaultKind},
};

/// How long a process may take to react to a signal or to start, on a busy machine.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(120);
/// The interval at which `drive_fault` checks whether another command has undone its fault.
const DRIVER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Changes that take effect together.
#[derive(Debug, Default)]
pub struct FaultChanges {
    pub injected: Vec<Injection>,
    /// The IDs of the faults to undo.
    pub undone_ids: Vec<u64>,
    /// The IDs of the flapping faults that switch between active and suspended.
    pub toggled_ids: Vec<u64>,
    /// Also starts the processes that have exited without a fault.
    pub restarts_all: bool,
}

/// A fault to inject.
#[derive(Debug)]
pub struct Injection {
    pub fault: Fault,
    /// For a rollback, the result of [`LocalCluster::copy_data`].
    pub data_copy: Option<PathBuf>,
}

impl LocalCluster {
    /// Injects a fault other than a rollback, and returns its ID once it is in effect.
    pub async fn inject_fault(&self, fault: Fault) -> Result<u64> {
        let injected = vec![Injection { fault, data_copy: None }];
        Ok(self.change_faults(FaultChanges { injected, ..FaultChanges::default() }).await?[0])
    }

    /// Undoes one fault.
    pub async fn undo_fault(&self, id: u64) -> Result<()> {
        self.change_faults(FaultChanges { undone_ids: vec![id], ..FaultChanges::default() }).await.map(drop)
    }

    /// Flaps the fault `id` as its `flap_ms` says, and undoes it after its `duration_s`. Returns once it is undone.
    pub async fn drive_fault(&self, id: u64) -> Result<()> {
        let find_spec = || Ok::<_, anyhow::Error>(self.read_state()?.faults.into_iter().find(|active| active.id == id));
        let Some(ActiveFault { fault: Fault { spec, .. }, .. }) = find_spec()? else { return Ok(()) };
        let start = Instant::now();
        let end_time = spec.duration_s.map(|duration_s| start + Duration::from_secs_f64(duration_s));
        let flap_period = spec.flap_ms.map(|flap_ms| Duration::from_secs_f64(flap_ms / 1e3));
        let mut toggle_time = flap_period.map(|period| start + period);
        while find_spec()?.is_some() {
            let now = Instant::now();
            if end_time.is_some_and(|time| time <= now) {
                return self.undo_fault(id).await;
            }
            if toggle_time.is_some_and(|time| time <= now) {
                self.change_faults(FaultChanges { toggled_ids: vec![id], ..FaultChanges::default() }).await?;
                toggle_time = flap_period.map(|period| now + period);
            }
            let wake_time =
                [end_time, toggle_time].into_iter().flatten().fold(now + DRIVER_POLL_INTERVAL, Instant::min);
            tokio::time::sleep_until(wake_time.into()).await;
        }
        Ok(())
    }

    /// Undoes every fault, and starts every process that does not run. Returns the number of faults.
    pub async fn heal_faults(&self) -> Result<usize> {
        let undone_ids: Vec<_> = self.read_state()?.faults.iter().map(|active| active.id).collect();
        let fault_count = undone_ids.len();
        self.change_faults(FaultChanges { undone_ids, restarts_all: true, ..FaultChanges::default() })
            .await
            .map(|_| fault_count)
    }

    /// Applies `changes`, and returns the IDs of the injected faults once every running process has confirmed them.
    pub async fn change_faults(&self, changes: FaultChanges) -> Result<Vec<u64>> {
        let (_lock, mut state) = self.lock_state().await?;
        state.faults.retain(|active| !changes.undone_ids.contains(&active.id));
        for active in state.faults.iter_mut().filter(|active| changes.toggled_ids.contains(&active.id)) {
            active.is_suspended = !active.is_suspended;
        }
        for entry in &mut state.processes {
            // A lower count cancels a failure that has not happened yet.
            if !has_fault(&state.faults, entry, |kind| kind == FaultKind::FlushError) {
                entry.failed_flush_count = 0;
            }
        }
        let mut ids = Vec::new();
        for injection in changes.injected {
            affect_targets(&mut state, &injection).await?;
            ids.push(state.next_fault_id);
            state.faults.push(ActiveFault { id: state.next_fault_id, fault: injection.fault, is_suspended: false });
            state.next_fault_id += 1;
        }
        if changes.restarts_all {
            let has_exited = |entry: &&mut ProcessEntry| entry.pid.is_some() && entry.find_running_process().is_none();
            for entry in state.processes.iter_mut().filter(has_exited).filter(|entry| !entry.may_exit) {
                self.record_unexpected_exit(entry.describe_exit());
                entry.set_process(None);
            }
        }
        self.reconcile_processes(&mut state).await?;
        Ok(ids)
    }

    /// Copies the data directory of each target of a rollback. The process is paused meanwhile, so the copy is a
    /// state that the disk really had.
    pub async fn copy_data(&self, fault: &Fault) -> Result<PathBuf> {
        let (_lock, state) = self.lock_state().await?;
        let copy_directory = tempfile::tempdir_in(&self.directory)?.keep();
        for entry in fault.targets.iter().filter_map(|target| state.find_process(*target)) {
            let handle = entry.find_running_process().filter(|_| !entry.is_paused);
            pause_processes(handle.as_slice()).await?;
            let (source, destination) = (entry.data_dir.clone(), copy_directory.join(&entry.name));
            let result = tokio::task::spawn_blocking(move || copy_tree(&source, &destination)).await;
            handle.inspect(|handle| handle.send_signal(Signal::CONT));
            result?.with_context(|| format!("cannot copy {}", entry.data_dir.display()))?;
        }
        Ok(copy_directory)
    }

    /// Starts, pauses and resumes processes and updates their fault files, as `state.faults` implies.
    pub(super) async fn reconcile_processes(&self, state: &mut ClusterFile) -> Result<()> {
        let mut sequences = Vec::new();
        for entry in &state.processes {
            let saved_file = FaultFile::load(&entry.fault_file)?;
            let mut file = FaultFile { sequence: saved_file.sequence, ..build_fault_file(state, entry) };
            if file != saved_file {
                file.sequence += 1;
                file.save(&entry.fault_file)?;
            }
            sequences.push(file.sequence);
        }
        let is_applied = |entry: &ProcessEntry, sequence| {
            !entry.reads_fault_file() || FaultFile::load_applied_sequence(&entry.fault_file) == Some(sequence)
        };
        // The signals go out in a separate pass, so that a fault starts at nearly the same time in all processes.
        let outdated =
            state.processes.iter().zip(&sequences).filter(|(entry, sequence)| !is_applied(entry, **sequence));
        let handles: Vec<_> = outdated.filter_map(|(entry, _)| entry.find_running_process()).collect();
        handles.iter().for_each(|handle| handle.send_signal(Signal::USR1));
        let started_indexes = self.start_processes(state).await;
        state.write_to(&self.directory)?;
        let started_indexes = started_indexes?;
        let faults = &state.faults;
        let mut paused_handles = Vec::new();
        for (index, (entry, sequence)) in state.processes.iter_mut().zip(sequences).enumerate() {
            let Some(handle) = entry.find_running_process() else {
                ensure!(!started_indexes.contains(&index), "{}", entry.describe_exit());
                continue;
            };
            let must_pause = has_fault(faults, entry, |kind| kind == FaultKind::Pause);
            if entry.is_paused && !must_pause {
                handle.send_signal(Signal::CONT);
            }
            if !(entry.is_paused && must_pause) {
                let description = format!("{} to apply its faults", entry.name);
                wait_until(&description, PROCESS_TIMEOUT, async || is_applied(entry, sequence) || !handle.is_running())
                    .await?;
                ensure!(handle.is_running() || !started_indexes.contains(&index), "{}", entry.describe_exit());
                paused_handles.extend(must_pause.then_some(handle));
            }
            entry.is_paused = must_pause;
        }
        pause_processes(&paused_handles).await?;
        self.reap_children();
        state.write_to(&self.directory)
    }

    /// Starts each process that is new or that a past fault has ended, and returns their indexes.
    async fn start_processes(&self, state: &mut ClusterFile) -> Result<Vec<usize>> {
        let mut started_indexes = Vec::new();
        // The witness goes first, or thousands of nodes would retry their first poll meanwhile.
        let mut processes = Vec::from_iter(state.processes.iter_mut().enumerate());
        processes.rotate_left(state.endpoints.len());
        for (index, entry) in processes {
            // The checker relies on a pause: the process must not run during it, not even to exit or to restart.
            if has_fault(&state.faults, entry, FaultKind::halts_process) {
                continue;
            }
            match entry.find_running_process() {
                Some(handle) if entry.is_stopping => {
                    handle.send_signal(Signal::CONT);
                    wait_for_exits(&[handle]).await.with_context(|| format!("{} ignores SIGTERM", entry.name))?;
                }
                Some(_) => continue,
                None if entry.pid.is_some() && !entry.may_exit => continue,
                None => {}
            }
            fs::create_dir_all(&state.marker_dir).with_context(|| state.marker_dir.display().to_string())?;
            // The process creates this file once it can receive SIGUSR1.
            ignore_missing(fs::remove_file(entry.fault_file.with_added_extension("applied")))?;
            let child = spawn_process(&entry.command, &entry.log_file, self.owns_processes)?;
            entry.set_process(ProcessHandle::find_process(child.id()));
            self.add_child(child);
            started_indexes.push(index);
        }
        Ok(started_indexes)
    }
}

fn has_fault(faults: &[ActiveFault], entry: &ProcessEntry, is_selected: impl Fn(FaultKind) -> bool) -> bool {
    let mut faults = faults.iter().filter(|active| !active.is_suspended);
    faults.any(|active| is_selected(active.fault.spec.kind) && active.fault.targets.contains(&entry.endpoint))
}

/// Performs the steps that happen once, at the start of a fault.
async fn affect_targets(state: &mut ClusterFile, injection: &Injection) -> Result<()> {
    let spec = &injection.fault.spec;
    let mut targets: Vec<_> =
        state.processes.iter_mut().filter(|entry| injection.fault.targets.contains(&entry.endpoint)).collect();
    if spec.kind.ends_process() && spec.kind != FaultKind::Stop {
        let handles: Vec<_> = targets.iter().filter_map(|entry| entry.find_running_process()).collect();
        // A process that has already exited keeps its ID, so that its exit is reported.
        targets
            .iter_mut()
            .filter(|entry| entry.find_running_process().is_some())
            .for_each(|entry| entry.set_process(None));
        handles.iter().for_each(|handle| handle.send_signal(Signal::KILL));
        wait_for_exits(&handles).await?;
    }
    for entry in targets {
        if let Some(marker_file) = entry.marker_file.as_ref().filter(|_| spec.reboot) {
            ignore_missing(fs::remove_file(marker_file))?;
            ignore_missing(fs::remove_file(marker_file.with_added_extension("time")))?;
        }
        if spec.kind.destroys_storage() {
            let old_directory = tempfile::tempdir_in(entry.data_dir.parent().context("data_dir has no parent")?)?;
            ignore_missing(fs::rename(&entry.data_dir, old_directory.path().join("data")))?;
            tokio::task::spawn_blocking(|| drop(old_directory));
        }
        match (spec.kind, entry.find_running_process()) {
            (FaultKind::Rollback, _) => {
                let copy_directory = injection.data_copy.as_ref().context("a rollback needs a copy of the data")?;
                fs::rename(copy_directory.join(&entry.name), &entry.data_dir)?;
            }
            (FaultKind::Stop, Some(handle)) if !entry.is_stopping => {
                (entry.is_stopping, entry.may_exit) = (true, true);
                handle.send_signal(Signal::TERM);
            }
            (FaultKind::FlushError, Some(_)) => {
                entry.failed_flush_count += 1;
                entry.may_exit = true;
            }
            _ => {}
        }
    }
    Ok(injection.data_copy.as_ref().map_or(Ok(()), fs::remove_dir)?)
}

async fn pause_processes(handles: &[ProcessHandle]) -> Result<()> {
    handles.iter().for_each(|handle| handle.send_signal(Signal::STOP));
    wait_until("SIGSTOP to take effect", PROCESS_TIMEOUT, async || handles.iter().all(|handle| handle.is_stopped()))
        .await
}

async fn wait_for_exits(handles: &[ProcessHandle]) -> Result<()> {
    wait_until("processes to exit", PROCESS_TIMEOUT, async || !handles.iter().any(|handle| handle.is_running())).await
}

/// Copies the directory `source`. A missing one is copied as an empty one.
fn copy_tree(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source).into_iter().flatten() {
        let entry = entry?;
        let entry_destination = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_tree(&entry.path(), &entry_destination)?;
        } else {
            fs::copy(entry.path(), entry_destination)?;
        }
    }
    Ok(())
}
