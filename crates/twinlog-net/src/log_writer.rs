//! Writes log lines without blocking the caller on a reader that has stopped.
//!
//! A line is written directly while the output has capacity, so that a crash loses none. Otherwise it waits in a bounded
//! queue for a thread.

use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{fs::File, mem, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

const MAX_QUEUED_BYTES: usize = 4 << 20;
/// A writable pipe or socket accepts this much without blocking (`PIPE_BUF`).
const MAX_DIRECT_WRITE_BYTES: usize = 4096;

pub(crate) struct LogWriter {
    output: File,
    state: Mutex<QueueState>,
    state_changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    queued_lines: Vec<u8>,
    is_thread_writing: bool,
    dropped_line_count: u64,
}

impl QueueState {
    fn has_backlog(&self) -> bool {
        self.is_thread_writing || !self.queued_lines.is_empty()
    }
}

impl LogWriter {
    pub fn start(output: impl AsFd) -> io::Result<Arc<Self>> {
        let output = output.as_fd().try_clone_to_owned()?.into();
        let writer = Arc::new(Self { output, state: Mutex::default(), state_changed: Condvar::new() });
        let thread_writer = writer.clone();
        thread::Builder::new().name("log".into()).spawn(move || thread_writer.write_queued_lines())?;
        Ok(writer)
    }

    /// Waits up to `timeout` until every queued line is written.
    pub fn wait_until_written(&self, timeout: Duration) {
        drop(self.state_changed.wait_timeout_while(self.lock_state(), timeout, |state| state.has_backlog()));
    }

    fn write_queued_lines(&self) {
        loop {
            let result = self.state_changed.wait_while(self.lock_state(), |state| state.queued_lines.is_empty());
            let mut state = result.unwrap_or_else(PoisonError::into_inner);
            let taken = mem::replace(&mut *state, QueueState { is_thread_writing: true, ..QueueState::default() });
            drop(state);
            if taken.dropped_line_count > 0 {
                tracing::error!(
                    count = taken.dropped_line_count,
                    "dropped log lines, because standard error was blocked"
                );
            }
            let _unwritable = (&self.output).write_all(&taken.queued_lines);
            self.lock_state().is_thread_writing = false;
            self.state_changed.notify_all();
        }
    }

    /// Returns whether a short write returns at once, which it also does with an error. A writable terminal
    /// can have space for only one byte.
    fn is_output_ready(&self) -> bool {
        !self.output.is_terminal()
            && poll(&mut [PollFd::new(&self.output, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1)
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Each write is one whole line. An unwritable output is no error, because it must not stop the process.
impl Write for &LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.lock_state();
        if !state.has_backlog() && line.len() <= MAX_DIRECT_WRITE_BYTES && self.is_output_ready() {
            let _unwritable = (&self.output).write_all(line);
        } else if state.queued_lines.len() < MAX_QUEUED_BYTES {
            state.queued_lines.extend_from_slice(line);
            self.state_changed.notify_all();
        } else {
            state.dropped_line_count += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn unread_pipe_blocks_no_write_and_later_delivers_a_bounded_backlog_in_order() {
        const LINE_BYTES: usize = 100;
        let (reader, output) = io::pipe().unwrap();
        let writer = LogWriter::start(output).unwrap();
        let queued_line_count = MAX_QUEUED_BYTES / LINE_BYTES;
        for number in 0..4 * queued_line_count {
            (&*writer).write_all(format!("{number:0width$}\n", width = LINE_BYTES - 1).as_bytes()).unwrap();
        }
        let reader_thread = thread::spawn(|| {
            BufReader::new(reader).lines().map_while(|line| line.unwrap().parse().ok()).collect::<Vec<usize>>()
        });
        writer.wait_until_written(Duration::from_secs(120));
        (&*writer).write_all(b"end\n").unwrap();
        let numbers = reader_thread.join().unwrap();
        assert!(numbers[..queued_line_count].iter().copied().eq(0..queued_line_count));
        assert!(numbers.is_sorted() && numbers.len() < 3 * queued_line_count);
    }
}
