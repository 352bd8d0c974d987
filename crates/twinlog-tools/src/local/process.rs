//! Starts, signals and inspects the processes of a local cluster, which need not be our children.

use std::{
    env,
    fs::{self, File},
    io,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
    sync::{LazyLock, mpsc},
    thread,
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

/// Holds the process ID of the parent with which a process must exit.
const PARENT_VARIABLE: &str = "TWINLOG_EXIT_WITH_PARENT";
/// The indexes of fields of /proc/PID/stat, counted after the command name.
const STATE_FIELD: usize = 0;
const THREAD_COUNT_FIELD: usize = 17;
const START_TIME_FIELD: usize = 19;

/// Identifies a process even after its process ID is reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessHandle {
    pub pid: u32,
    /// The start time in clock ticks since the boot.
    pub start_ticks: u64,
}

/// Makes the kernel kill this process when its parent exits, if a local cluster started it with that request.
/// So a test or benchmark that is killed leaves no process behind.
pub fn exit_with_parent_if_requested() {
    let Some(parent_pid) = env::var(PARENT_VARIABLE).ok().and_then(|text| Pid::from_raw(text.parse().ok()?)) else {
        return;
    };
    if set_parent_process_death_signal(Some(Signal::KILL)).is_ok() && getppid() != Some(parent_pid) {
        std::process::exit(1);
    }
}

/// Starts `command_line` in its own process group, with its output appended to `log_path`.
pub fn spawn_process(command_line: &[String], log_path: &Path, exits_with_parent: bool) -> Result<Child> {
    let (program, arguments) = command_line.split_first().context("the command line is empty")?;
    let log = File::options().create(true).append(true).open(log_path).context(log_path.display().to_string())?;
    let mut command = Command::new(program);
    command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    spawn_command(command, exits_with_parent)
}

fn spawn_command(mut command: Command, exits_with_parent: bool) -> Result<Child> {
    type SpawnRequest = (Command, mpsc::SyncSender<io::Result<Child>>);
    // The kernel sends the parent death signal when the spawning thread ends, so that thread must never end.
    static SPAWNER: LazyLock<mpsc::SyncSender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::sync_channel::<SpawnRequest>(0);
        thread::spawn(move || requests.into_iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn()))));
        sender
    });
    let program = command.process_group(0).get_program().display().to_string();
    // The caller's settings for other clusters must not override this cluster's.
    for (name, _) in env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("TWINLOG_")) {
        command.env_remove(name);
    }
    if exits_with_parent {
        command.env(PARENT_VARIABLE, std::process::id().to_string());
    }
    let (reply, result) = mpsc::sync_channel(1);
    SPAWNER.send((command, reply)).ok().context("the thread that starts processes has ended")?;
    result.recv()?.with_context(|| format!("cannot start {program}"))
}

/// Child processes that are killed when this value is dropped.
#[derive(Default)]
pub struct ChildProcesses(Vec<Child>);

impl ChildProcesses {
    /// Starts `command_line`, with its output appended to `log_path`.
    pub fn start_process(&mut self, command_line: &[String], log_path: &Path) -> Result<()> {
        spawn_process(command_line, log_path, true).map(|child| self.0.push(child))
    }

    pub fn start_command(&mut self, command: Command) -> Result<()> {
        spawn_command(command, true).map(|child| self.0.push(child))
    }

    /// Returns false if a process has exited.
    pub fn are_all_running(&mut self) -> Result<bool> {
        self.0.iter_mut().try_fold(true, |are_running, child| Ok(are_running && child.try_wait()?.is_none()))
    }
}

impl Drop for ChildProcesses {
    fn drop(&mut self) {
        // Both calls fail only for a child that has already been reaped.
        self.0.iter_mut().for_each(|child| drop(child.kill()));
        self.0.iter_mut().for_each(|child| drop(child.wait()));
    }
}

fn read_stat_fields(path: impl AsRef<Path>) -> Option<Vec<String>> {
    let text = fs::read_to_string(path).ok()?;
    let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').map(str::to_owned).collect();
    (fields.len() > START_TIME_FIELD).then_some(fields)
}

/// Returns every process with its arguments.
pub fn list_processes() -> Vec<(ProcessHandle, Vec<String>)> {
    let read_process = |entry: fs::DirEntry| {
        let handle = ProcessHandle::find_process(entry.file_name().to_str()?.parse().ok()?)?;
        let text = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        Some((handle, text.split_terminator('\0').map(str::to_owned).collect()))
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(read_process).collect()
}

impl ProcessHandle {
    /// Returns the handle of the process that now has the ID `pid`.
    pub fn find_process(pid: u32) -> Option<Self> {
        Some(Self { pid, start_ticks: read_stat_fields(format!("/proc/{pid}/stat"))?[START_TIME_FIELD].parse().ok()? })
    }

    /// Returns false once every thread has exited, so that the process holds no lock and no port.
    pub fn is_running(self) -> bool {
        read_stat_fields(format!("/proc/{}/stat", self.pid)).is_some_and(|fields| {
            let has_exited = ["Z", "X"].contains(&fields[STATE_FIELD].as_str()) && fields[THREAD_COUNT_FIELD] == "1";
            fields[START_TIME_FIELD].parse() == Ok(self.start_ticks) && !has_exited
        })
    }

    /// Returns true once no thread can run.
    pub fn is_stopped(self) -> bool {
        let mut threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
        threads.all(|thread| {
            read_stat_fields(thread.path().join("stat"))
                .is_none_or(|fields| ["T", "Z", "X"].contains(&fields[STATE_FIELD].as_str()))
        })
    }

    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.is_running()) {
            // The only expected error is that the process has exited since the test above.
            let _ = kill_process(pid, signal);
        }
    }
}
